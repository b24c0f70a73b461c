package agent

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"decoysplice/internal/base/sleep"
	"decoysplice/internal/protocol"
	"decoysplice/internal/visit"
)

// A third-party cheap decoy has the only usable copy of a visit's writes, and may lose it when it restarts.
// No ordinary protocol tells whether it has, so a port that was closed ends the visits that wrote before.

const (
	restartPollInterval = 200 * time.Millisecond
	// visitGenerationSize is the size of each generation of restartTracker.visits.
	visitGenerationSize = 1 << 15
)

var errRestarted = errors.New("the server has restarted since the visit wrote there")

// restartTracker belongs to one port of a host. Its zero value is ready.
type restartTracker struct {
	mutex sync.Mutex
	// refusalCount counts the probes that found the port closed.
	refusalCount uint64
	// visits has refusalCount at each visit's latest admitted connection, in a newer and an older generation.
	visits [2]map[visit.Key]uint64
}

// admitSession fails if binding needs writes from before a restart. A visit that it does not know is admitted.
func (t *restartTracker) admitSession(binding protocol.Binding) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	key := visit.NewKey(binding)
	count, isKnown := t.visits[0][key]
	if !isKnown {
		count, isKnown = t.visits[1][key]
	}
	if !isKnown || !binding.NeedsEarlierWrites {
		count = t.refusalCount
	}
	if t.visits[0] == nil || len(t.visits[0]) == visitGenerationSize {
		t.visits = [2]map[visit.Key]uint64{{}, t.visits[0]}
	}
	if t.visits[0][key] = count; count != t.refusalCount {
		return errRestarted
	}
	return nil
}

func (b *externalBackend) watchRestarts(ctx context.Context, port uint16, tracker *restartTracker) {
	for wasClosed := true; ctx.Err() == nil; {
		deadline := time.Now().Add(restartPollInterval)
		isClosed := b.isPortClosed(ctx, port, deadline)
		if isClosed {
			tracker.mutex.Lock()
			tracker.refusalCount++
			tracker.mutex.Unlock()
		}
		if isClosed && !wasClosed {
			slog.Warn("a third-party decoy has closed its port, which ends the visits that have written there", "host", b.host.Name, "port", port)
		}
		wasClosed = isClosed
		sleep.For(ctx, time.Until(deadline))
	}
}

// isPortClosed completes no handshake, since a server may log a connection without a login, or block its source.
func (b *externalBackend) isPortClosed(ctx context.Context, port uint16, deadline time.Time) bool {
	const flagsOffset, resetFlag = 13, 0x04
	onlyResets := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: flagsOffset},
		{Code: unix.BPF_JMP | unix.BPF_JSET, K: resetFlag, Jf: 1},
		{Code: unix.BPF_RET, K: ^uint32(0)},
		{Code: unix.BPF_RET},
	}
	dialer := net.Dialer{Deadline: deadline, Control: func(_, _ string, raw syscall.RawConn) (filterErr error) {
		err := raw.Control(func(fd uintptr) {
			filterErr = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(onlyResets)), Filter: &onlyResets[0]})
		})
		return errors.Join(err, filterErr)
	}}
	conn, err := b.dialer.dialHost(ctx, dialer, netip.AddrPortFrom(b.host.Address, port))
	if err == nil {
		conn.Close()
	}
	return errors.Is(err, syscall.ECONNREFUSED)
}
