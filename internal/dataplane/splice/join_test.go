package splice

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/google/nftables"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/dataplane/namespace"
	"decoysplice/internal/dataplane/nftrule"
	"decoysplice/internal/dataplane/rawtcp"
)

// inputLog is a Log that keeps only input, and is always durable.
type inputLog struct{ input []byte }

func (l *inputLog) AppendInput(data []byte)                 { l.input = append(l.input, data...) }
func (*inputLog) AppendOutput([]byte)                       {}
func (*inputLog) AppendSegment(rawtcp.Segment)              {}
func (*inputLog) EndInput()                                 {}
func (*inputLog) GetBarrier() uint64                        { return 0 }
func (*inputLog) WaitDurable(context.Context, uint64) error { return nil }
func (*inputLog) WaitCapacity(context.Context) error        { return nil }

// joinFixture holds the two connections of a splice, in a new network namespace.
type joinFixture struct {
	splicer                                      *Splicer
	attacker, attackerSocket, decoySocket, decoy *net.TCPConn
	// delayed gets the attacker's first segment with data or a FIN, after the splicer's input chain.
	delayed chan rawtcp.Verdict
}

func newJoinFixture(t *testing.T) *joinFixture {
	testenv.RequireRoot(t)
	file, err := namespace.Create()
	testenv.RequireNoError(t, err)
	defer file.Close()
	f := &joinFixture{delayed: make(chan rawtcp.Verdict, 1)}
	testenv.RequireNoError(t, namespace.Run(file, func() (err error) {
		if err := netlink.LinkSetUp(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Name: "lo"}}); err != nil {
			return err
		}
		if f.splicer, err = Open(rawtcp.Route{Mark: unix.RT_TABLE_MAIN}); err != nil {
			return err
		}
		t.Cleanup(func() { f.splicer.Close() })
		if f.attacker, f.attackerSocket, err = connectPair(t); err != nil {
			return err
		}
		if f.decoySocket, f.decoy, err = connectPair(t); err != nil {
			return err
		}
		return f.delayInput(t)
	}))
	return f
}

func connectPair(t *testing.T) (client, server *net.TCPConn, err error) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return nil, nil, err
	}
	defer listener.Close()
	if client, err = net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr)); err != nil {
		return nil, nil, err
	}
	if server, err = listener.AcceptTCP(); err != nil {
		return nil, nil, errors.Join(err, client.Close())
	}
	t.Cleanup(func() {
		client.Close()
		server.Close()
	})
	deadline := time.Now().Add(time.Minute)
	return client, server, errors.Join(client.SetDeadline(deadline), server.SetDeadline(deadline))
}

// delayInput also drops the retransmissions that the splicer has not diverted.
func (f *joinFixture) delayInput(t *testing.T) error {
	const delayQueueNumber = 1
	tuple, isFirst := rawtcp.GetTuple(f.attacker), true
	queue, err := rawtcp.OpenQueue(delayQueueNumber, 0xffff, func(segment rawtcp.Segment, verdict rawtcp.Verdict) {
		switch {
		case segment.Tuple != tuple || len(segment.Payload) == 0 && !segment.Has(rawtcp.FIN):
			verdict.Accept()
		case isFirst:
			isFirst = false
			f.delayed <- verdict
		default:
			verdict.Drop()
		}
	})
	if err != nil {
		return err
	}
	t.Cleanup(func() { queue.Close() })
	table, err := nftrule.OpenTable("delay")
	if err != nil {
		return err
	}
	defer table.Close()
	return table.ReplaceRules(func() {
		input := table.AddChain(nftables.Chain{Name: "input", Type: nftables.ChainTypeFilter, Hooknum: nftables.ChainHookInput, Priority: nftables.ChainPrioritySecurity})
		input.AddRule(nftrule.MatchTransport(unix.IPPROTO_TCP), rawtcp.Enqueue(delayQueueNumber))
	})
}

func TestSegmentThatReachesADivertedSocketIsForwarded(t *testing.T) {
	for name, input := range map[string]string{"data": "request", "FIN": ""} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, log := newJoinFixture(t), &inputLog{}
			sendStream(t, f.attacker, input)
			testenv.WaitUntil(t, "the segment is delayed", func() bool { return len(f.delayed) > 0 })
			joined, err := f.splicer.Join(f.attackerSocket, f.decoySocket, log, func() error {
				(<-f.delayed).Accept()
				diverted, _ := f.splicer.endpoints.Load(rawtcp.GetTuple(f.attacker))
				testenv.WaitUntil(t, "the socket has the segment", func() bool { return errors.Is(diverted.(*endpoint).checkQuiescence(), ErrBusy) })
				return nil
			})
			testenv.RequireNoError(t, err)
			testenv.RequireNoError(t, joined.setupErr)
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			var forwarder sync.WaitGroup
			forwarder.Go(func() { _ = joined.Forward(ctx) }) // A failure shows as an incomplete stream.
			requireStream(t, f.decoy, input)
			sendStream(t, f.decoy, "reply")
			requireStream(t, f.attacker, "reply")
			cancel()
			forwarder.Wait()
			if string(log.input) != input {
				t.Errorf("the log has the input %q, expected %q", log.input, input)
			}
		})
	}
}

func sendStream(t *testing.T, conn *net.TCPConn, content string) {
	t.Helper()
	_, err := io.WriteString(conn, content)
	testenv.RequireNoError(t, errors.Join(err, conn.CloseWrite()))
}

func requireStream(t *testing.T, conn *net.TCPConn, expected string) {
	t.Helper()
	if content, err := io.ReadAll(conn); string(content) != expected || err != nil {
		t.Fatalf("read %q and %v, expected %q and a FIN", content, err, expected)
	}
}
