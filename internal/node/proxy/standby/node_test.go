package standby

import (
	"bytes"
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/arbiter"
	"decoysplice/internal/cluster/commit"
	"decoysplice/internal/dataplane/steer"
)

// bufferedConn is an in-memory connection whose writes do not wait for the reader.
type bufferedConn struct {
	net.Conn
	output chan []byte
	// isCut discards the output.
	isCut *atomic.Bool
}

func (c bufferedConn) Write(data []byte) (int, error) {
	if !c.isCut.Load() {
		c.output <- slices.Clone(data)
	}
	return len(data), nil
}

func (c bufferedConn) forwardOutput(ctx context.Context) {
	defer c.Close()
	for {
		select {
		case <-ctx.Done():
			return
		case data := <-c.output:
			_, _ = c.Conn.Write(data) // Reads report a failure.
		}
	}
}

func connectPair(ctx context.Context, isCut *atomic.Bool) (client, server net.Conn) {
	first, second := net.Pipe()
	ends := [2]bufferedConn{{first, make(chan []byte, 4096), isCut}, {second, make(chan []byte, 4096), isCut}}
	for _, end := range ends {
		go end.forwardOutput(ctx)
	}
	return ends[0], ends[1]
}

// testSession is an Owner, and its Replica and Restored on the standby.
type testSession struct {
	mutex           sync.Mutex
	log, replicaLog []byte
	restoreErr      error
	adoption        Adoption
	events          []string
}

func (s *testSession) addEvent(name string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.events = append(s.events, name)
}

func (s *testSession) ReadLog(start, _ int64) ([]byte, int64, error) {
	return s.log[start : start+1], start + 1, nil
}
func (s *testSession) HandleLoss()           { s.addEvent("loss") }
func (s *testSession) HandleStandbyChange()  { s.addEvent("change") }
func (s *testSession) AppendLog(data []byte) { s.replicaLog = append(s.replicaLog, data...) }
func (s *testSession) GetFlow() steer.Flow   { return steer.Flow{} }
func (s *testSession) Start()                { s.addEvent("start") }
func (s *testSession) Discard()              { s.addEvent("discard") }
func (s *testSession) Restore(adoption Adoption) (Restored, error) {
	s.adoption = adoption
	return s, s.restoreErr
}

// testPair is an owner and its standby, which share one arbiter.
type testPair struct {
	t *testing.T
	testSession
	session    *Session
	isOwnerCut atomic.Bool
}

// startNodes returns the owner, whose session has the epoch 3.
func (p *testPair) startNodes(ctx context.Context, disablesTakeover bool, connectPeers func(context.Context) (client, server net.Conn)) *Node {
	server := arbiter.NewServer()
	dialArbiter := func(isCut *atomic.Bool) arbiter.DialFunc {
		return func(context.Context, string) (net.Conn, error) {
			client, accepted := connectPair(ctx, isCut)
			go func() { _ = server.Serve(accepted) }() // It ends with the connection.
			return client, nil
		}
	}
	standby := NewNode(ctx, Options{
		NewReplica: func(string) Replica { return &p.testSession }, GetAvailability: func() commit.Availability { return commit.AcceptsTransfers },
		RouteFlow: func(steer.Claim) { time.Sleep(100 * time.Millisecond); p.addEvent("route") }, DialArbiter: dialArbiter(new(atomic.Bool)),
	})
	owner := NewNode(ctx, Options{
		Hello: []byte("schema"), GetMark: func() uint64 { return 0 }, DialArbiter: dialArbiter(&p.isOwnerCut),
		DialPeer: func(context.Context, netip.AddrPort) (net.Conn, error) {
			client, accepted := connectPeers(ctx)
			go standby.ServePeer("owner", accepted)
			return client, nil
		},
		DialPayloads: func(context.Context, netip.AddrPort) (net.Conn, error) {
			client, accepted := connectPeers(ctx)
			go standby.ServePayloads(accepted)
			return client, nil
		},
	})
	owner.Configure(Settings{
		Peers: []Peer{{Name: "standby"}}, Arbiters: []commit.Candidate{{Name: "switch", IsSwitch: true}},
		Timeouts: commit.Timeouts{Release: 150 * time.Millisecond, Takeover: 400 * time.Millisecond}, DisableTakeover: disablesTakeover,
	})
	p.log, p.session = []byte("transcript"), owner.Open("id", 3, &p.testSession)
	return owner
}

func runWithPair(t *testing.T, disablesTakeover bool, test func(*testPair)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		p := &testPair{t: t}
		p.startNodes(ctx, disablesTakeover, func(ctx context.Context) (client, server net.Conn) { return connectPair(ctx, &p.isOwnerCut) })
		test(p)
		cancel()
		time.Sleep(time.Second)
	})
}

// commitState precedes the first connection, so the standby needs a copy of the log.
func (p *testPair) commitState() {
	testenv.RequireNoError(p.t, p.session.Wait(p.t.Context(), p.session.Commit(Commit{State: []byte("state"), Log: p.log, LogEnd: int64(len(p.log))})))
	time.Sleep(time.Second)
}

func (p *testPair) requireEvents(expected ...string) {
	p.t.Helper()
	synctest.Wait()
	if !slices.Equal(p.events, expected) {
		p.t.Fatalf("the events are %q, expected %q", p.events, expected)
	}
}

func (p *testPair) requireAdoption(cause Cause) {
	p.t.Helper()
	if a := p.adoption; string(a.State) != "state" || a.Epoch != 4 || a.FormerOwner != "owner" || string(a.Hello) != "schema" || a.Cause != cause || !bytes.Equal(p.replicaLog, p.log) {
		p.t.Errorf("the adoption is %+v with the log %q, expected the committed session with epoch 4 and cause %s", a, p.replicaLog, cause)
	}
}

func TestPartitionedOwnerGetsNoConfirmationAndLearnsOfItsLoss(t *testing.T) {
	runWithPair(t, false, func(p *testPair) {
		p.commitState()
		p.isOwnerCut.Store(true)
		number := p.session.Commit(Commit{State: []byte("unconfirmed"), LogStart: int64(len(p.log)), LogEnd: int64(len(p.log))})
		time.Sleep(600 * time.Millisecond)
		p.requireEvents("route", "start")
		p.requireAdoption(CauseTakeover)
		p.isOwnerCut.Store(false)
		if err := p.session.Wait(p.t.Context(), number); !errors.Is(err, ErrLost) {
			p.t.Errorf("the wait ends with %v, expected %v", err, ErrLost)
		}
		p.requireEvents("route", "start", "loss")
	})
}

func TestOwnerDropsATransferredSessionOnlyOnceItsFlowIsRouted(t *testing.T) {
	runWithPair(t, true, func(p *testPair) {
		if p.session.NeedsState() || p.session.PrepareTransfer() || !p.session.NeedsState() {
			p.t.Fatal("expected PrepareTransfer to fail, and to start the replication")
		}
		p.commitState()
		testenv.RequireNoError(p.t, p.session.Transfer())
		p.requireEvents("change", "route", "start", "loss")
		p.requireAdoption(CauseDrain)
	})
}

func TestSessionThatItsStandbyCannotRestoreStays(t *testing.T) {
	runWithPair(t, false, func(p *testPair) {
		p.restoreErr = errors.New("no room")
		p.commitState()
		if err := p.session.Transfer(); !errors.Is(err, ErrRefused) {
			p.t.Fatalf("the transfer ends with %v, expected %v", err, ErrRefused)
		}
		testenv.RequireNoError(p.t, p.session.Wait(p.t.Context(), p.session.Close()))
		p.requireEvents("discard")
	})
}

func TestQueuedCommitWaitsForASendOrATick(t *testing.T) {
	runWithPair(t, false, func(p *testPair) {
		p.commitState()
		for cause, trigger := range map[string]func(){"send": p.session.node.SendCommits, "tick": func() { time.Sleep(commit.TickInterval) }} {
			synctest.Wait()
			number := p.session.QueueCommit(Commit{State: []byte(cause), LogStart: int64(len(p.log)), LogEnd: int64(len(p.log))})
			if synctest.Wait(); p.session.IsConfirmed(number) {
				p.t.Errorf("the commit is confirmed before a %s", cause)
			}
			trigger()
			if synctest.Wait(); !p.session.IsConfirmed(number) {
				p.t.Errorf("the commit is not confirmed after a %s", cause)
			}
		}
	})
}

func TestLargeCommitReachesAStandbyInChunks(t *testing.T) {
	runWithPair(t, false, func(p *testPair) {
		p.commitState()
		synctest.Wait()
		start := len(p.log)
		p.log = append(p.log, bytes.Repeat([]byte("upload "), 1<<20)...)
		number := p.session.Commit(Commit{State: []byte("state"), Log: p.log[start:], LogStart: int64(start), LogEnd: int64(len(p.log))})
		testenv.RequireNoError(p.t, errors.Join(p.session.Wait(p.t.Context(), number), p.session.Transfer()))
		p.requireEvents("route", "start", "loss")
		p.requireAdoption(CauseDrain)
	})
}
