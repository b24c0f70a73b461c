package decoyhost

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"decoysplice/internal/base/sleep"
	"decoysplice/internal/decoy"
	"decoysplice/internal/link"
	"decoysplice/internal/protocol"
)

const (
	// watchInterval is the unit in which silence is counted, so that a pause of
	// the whole host counts as one.
	watchInterval = time.Second
	// silenceTimeout is how long a session may owe output before its decoy is probed.
	silenceTimeout = 3 * time.Second
)

// probeTimeouts is far longer for a full machine, whose state no replay restores.
var probeTimeouts = map[protocol.Tier]time.Duration{protocol.Cheap: 2 * time.Second, protocol.Full: 10 * time.Second}

// errServerHung spares the slot, whose server has the visit's writes and may recover.
var errServerHung = errors.New("the slot's server is hung")

// watchdog ends the sessions of one host whose decoy is hung. A slow command is
// never a reason. The zero value is ready for concurrent use.
type watchdog struct {
	sessions sync.Map // *watchedConn to nil
}

// watchedConn records the progress of one session.
type watchedConn struct {
	protocol.Conn
	watchdog *watchdog
	tier     protocol.Tier
	// prober may be nil. An emulator without one computes each reply within
	// Write, and so is hung if that does not return.
	prober decoy.Prober
	// scheduled may be nil.
	scheduled decoy.Scheduled
	abort     func(cause error)

	isReading, isWriting atomic.Bool
	// owesOutput is set by an input and cleared by the end of a reply.
	owesOutput atomic.Bool
	// hasProgressed is set by each output, completed Write of an emulator and answered probe.
	hasProgressed atomic.Bool
	// isProbingServer is set from the slot's answer to a probe until that of its server.
	isProbingServer atomic.Bool
	// silence is owned by the watchdog's goroutine.
	silence time.Duration
}

// watchSession calls abort, in a new goroutine, if the result hangs. subject is
// the slot or the emulator's session behind conn.
func (w *watchdog) watchSession(conn protocol.Conn, tier protocol.Tier, subject any, abort func(error)) protocol.Conn {
	prober, _ := subject.(decoy.Prober)
	watched := &watchedConn{Conn: conn, watchdog: w, tier: tier, prober: prober, abort: abort}
	watched.scheduled, _ = subject.(decoy.Scheduled)
	w.sessions.Store(watched, nil)
	return watched
}

func (w *watchdog) checkSessions(ctx context.Context) {
	for sleep.For(ctx, watchInterval) {
		for key := range w.sessions.Range {
			watched := key.(*watchedConn)
			if err := watched.checkProgress(ctx); err != nil {
				w.sessions.Delete(watched)
				go watched.abort(err)
			}
		}
	}
}

func (a *agentHandler) abortHungSession(ctx context.Context, request link.OpenRequest, cause error) {
	slog.Warn("ending a hung session", "decoy", request.Decoy, "session", request.Binding.SessionID, "cause", cause)
	link.AbortLeg(ctx, cause)
	if slot := a.findSlot(request.SlotID); slot != nil && !errors.Is(cause, errServerHung) {
		slot.release()
	}
}

// checkProgress does not count time in which nobody reads, as under backpressure.
func (c *watchedConn) checkProgress(ctx context.Context) error {
	c.silence += watchInterval
	hasProgressed := c.hasProgressed.Swap(false) || c.scheduled != nil && c.scheduled.IsWaiting()
	isAwaited := c.isWriting.Load() || c.prober != nil && c.owesOutput.Load()
	switch {
	case hasProgressed || !isAwaited || !c.isReading.Load():
		c.silence = 0
	case c.silence < silenceTimeout:
	case c.prober == nil && c.tier == protocol.Cheap:
		return fmt.Errorf("the emulator is hung: it has taken no input for %s", c.silence)
	case c.prober == nil:
	case c.silence == silenceTimeout:
		go c.probeDecoy(ctx)
	case c.silence < silenceTimeout+probeTimeouts[c.tier]:
	case c.isProbingServer.Load():
		return errServerHung
	default:
		return fmt.Errorf("the decoy is hung: it has answered no probe for %s", probeTimeouts[c.tier])
	}
	return nil
}

func (c *watchedConn) probeDecoy(ctx context.Context) {
	c.isProbingServer.Store(false)
	err := c.prober.Probe(ctx)
	if server, ok := c.prober.(decoy.ServerProber); ok && err == nil {
		c.isProbingServer.Store(true)
		err = server.ProbeServer(ctx)
	}
	if err == nil {
		c.hasProgressed.Store(true)
	}
}

func (c *watchedConn) Read() (protocol.Message, error) {
	c.isReading.Store(true)
	defer c.isReading.Store(false)
	output, err := c.Conn.Read()
	c.hasProgressed.Store(true)
	c.owesOutput.Store(!output.Has(protocol.End))
	return output, err
}

func (c *watchedConn) Write(inputs ...protocol.Message) error {
	c.owesOutput.Store(true)
	c.isWriting.Store(true)
	defer c.isWriting.Store(false)
	err := c.Conn.Write(inputs...)
	// A hung slot's pipes still accept input.
	if c.tier == protocol.Cheap {
		c.hasProgressed.Store(true)
	}
	return err
}

func (c *watchedConn) Close() error {
	c.watchdog.sessions.Delete(c)
	return c.Conn.Close()
}
