package proxy

import (
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/flowtable"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

type testBufferUser struct {
	sourceIndex byte
	sizeMiB     int
	idleTime    time.Duration
	isClosed    bool
}

func (u *testBufferUser) getSourceKey() netip.Addr {
	return netip.AddrFrom4([4]byte{198, 18, 0, u.sourceIndex})
}
func (u *testBufferUser) measureIdleTime() time.Duration { return u.idleTime }
func (u *testBufferUser) measureBuffers() bufferSizes    { return bufferSizes{totalSize: u.sizeMiB << 20} }
func (u *testBufferUser) closeForBuffers()               { u.isClosed = true }

func TestFullBuffersCloseTheHeaviestAndStalledSessions(t *testing.T) {
	for limitMiB, expectedIndexes := range map[int][]int{20: nil, 19: {1}, 14: {1, 4}, 9: {1, 3, 4}} {
		var users []bufferUser
		for _, user := range []testBufferUser{
			{sourceIndex: 1, idleTime: time.Hour},
			{sourceIndex: 2, sizeMiB: 5, idleTime: time.Minute},
			{sourceIndex: 3, sizeMiB: 6},
			{sourceIndex: 4, sizeMiB: 4},
			{sourceIndex: 4, sizeMiB: 5},
		} {
			users = append(users, &user)
		}
		new(bufferMonitor).reviewBuffers(users, limitMiB<<20)
		var closedIndexes []int
		for index, user := range users {
			if user.(*testBufferUser).isClosed {
				closedIndexes = append(closedIndexes, index)
			}
		}
		if !slices.Equal(closedIndexes, expectedIndexes) {
			t.Errorf("a limit of %d MiB closes the sessions %v, expected %v", limitMiB, closedIndexes, expectedIndexes)
		}
	}
}

func TestUploadOfABusyProxyIsReadOnlyAsItIsAnswered(t *testing.T) {
	const writeCount, writeSize = 64, 32 << 10
	p := startTestProxy(t)
	p.buffers.limitsUploads.Store(true)
	a := p.startWrappedSession(func(a *testAttacker) protocol.Conn { return windowedAttacker{a} })
	a.runCommand("id", "1")
	p.host.turn.Lock()
	var sentCount atomic.Int64
	var sender sync.WaitGroup
	sender.Go(func() {
		for range writeCount {
			a.inputs <- protocol.Message{Kind: shell.KindData, Flags: protocol.Opaque, Data: make([]byte, writeSize)}
			sentCount.Add(1)
		}
	})
	r := a.socket.committer.Load()
	testenv.WaitUntil(t, "the reader waits or has read everything", func() bool {
		return sentCount.Load() == writeCount || sentCount.Load()*writeSize > reducedUploadLimit && !r.commits.isReaderActive.Load()
	})
	if count := sentCount.Load(); count > writeCount/2 {
		t.Errorf("%d writes were read before the first reply, expected at most %d", count, writeCount/2)
	}
	p.host.turn.Unlock()
	for index := range writeCount {
		a.expectReply(fmt.Sprint(index + 2))
	}
	sender.Wait()
	a.endSession()
}

func TestProxyThatIsOnlySlowerThanItsPeersKeepsItsSessions(t *testing.T) {
	for status, expected := range map[flowtable.Status]bool{
		{LoadPercent: 60, LogLatency: 4 * time.Millisecond}:  false,
		{LoadPercent: 95, LogLatency: 4 * time.Millisecond}:  true,
		{LoadPercent: 10, LogLatency: 40 * time.Millisecond}: true,
	} {
		if actual := delaysSessions(status); actual != expected {
			t.Errorf("delaysSessions(%+v) is %t, expected %t", status, actual, expected)
		}
	}
}
