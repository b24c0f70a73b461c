package sandbox

import (
	"context"
	"errors"
	"net"
	"sync/atomic"

	"decoysplice/internal/decoy"
	"decoysplice/internal/decoy/sandbox/control"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

// stateConn is the result of AddState. A state check becomes a barrier, whose reply Read replaces with the verdict.
type stateConn struct {
	protocol.Conn
	state  sessionState
	cancel context.CancelCauseFunc

	// These fields are owned by Write.
	needsBaseline    bool
	sentBarrierCount int64
	// hasExpectation is set before the guest first keeps something for the session.
	hasExpectation atomic.Bool
	// checkNumber is the number of the barrier for which Write waits.
	checkNumber atomic.Int64
	// verdicts passes the verdict from Write to Read, which receives once that barrier is answered.
	barrierAnswered chan struct{}
	verdicts        chan protocol.Message
	// answeredBarrierCount is owned by Read.
	answeredBarrierCount int64
}

// AddState makes conn, a shell session of s that answers barriers, handle deltas and state checks.
// Its Read must run while a state check is written. addAccount is told each account that a delta creates.
//
// The first session of a new sandbox is told all changes in it, so each one that it does not expect is a difference.
func (s *Sandbox) AddState(conn protocol.Conn, binding protocol.Binding, addAccount func(user string)) protocol.Conn {
	batch := s.newDeltaBatch(binding)
	c := &stateConn{Conn: conn, needsBaseline: batch.SessionNumber == 1 && !s.isRestored, barrierAnswered: make(chan struct{}, 1), verdicts: make(chan protocol.Message, 1)}
	c.state = sessionState{sandbox: s, addAccount: addAccount, directories: map[uint32]string{}, batch: batch}
	c.state.ctx, c.cancel = context.WithCancelCause(context.Background())
	return c
}

// newDeltaBatch numbers a new session.
func (s *Sandbox) newDeltaBatch(binding protocol.Binding) control.TakeDeltas {
	return control.TakeDeltas{SessionNumber: int(s.sessionCount.Add(1)), Host: binding.Source.Addr().Unmap().String()}
}

func (c *stateConn) Write(inputs ...protocol.Message) error {
	start := 0
	for index, input := range inputs {
		if !input.IsStateMessage() && !c.needsPreparation(input) {
			c.observeInput(input)
			continue
		}
		if start < index {
			if err := c.Conn.Write(inputs[start:index]...); err != nil {
				return err
			}
		}
		var err error
		if start = index; input.IsStateMessage() {
			start, err = index+1, c.handleStateMessage(input)
		} else {
			err = c.prepareInput(input)
		}
		if err != nil {
			return c.fail(err)
		}
	}
	if err := c.state.sendAppliedDeltas(); err != nil {
		return c.fail(err)
	}
	if start == len(inputs) {
		return nil
	}
	return c.Conn.Write(inputs[start:]...)
}

// fail makes Read return cause.
func (c *stateConn) fail(cause error) error {
	cause = errors.New(cause.Error()) // not wrapped, because io.EOF means an orderly close
	c.cancel(cause)
	c.Conn.Close()
	return cause
}

func isCommand(input protocol.Message) bool {
	return input.Has(protocol.Submit) || shell.StartsProgram(input.Kind)
}

func (c *stateConn) needsPreparation(input protocol.Message) bool {
	hasBatch := len(c.state.deltas) > 0
	return hasBatch && !c.state.batch.IsExpected || isCommand(input) && (c.needsBaseline || hasBatch && !c.state.mayDeferBatch(input))
}

func (c *stateConn) prepareInput(input protocol.Message) error {
	c.observeInput(input)
	if err := c.state.sendBatch(); err != nil || !isCommand(input) {
		return err
	}
	return c.ensureBaseline()
}

func (c *stateConn) ensureBaseline() error {
	if !c.needsBaseline {
		return nil
	}
	c.needsBaseline = false
	c.hasExpectation.Store(true)
	return c.state.postStep(control.RecordBaseline)
}

func (c *stateConn) observeInput(input protocol.Message) {
	switch input.Kind {
	case protocol.KindBarrier:
		c.sentBarrierCount++
	case shell.KindShell, shell.KindExec:
		c.state.openChannel(input.Channel)
	case shell.KindClose:
		c.state.closeChannel(input.Channel)
	}
}

func (c *stateConn) handleStateMessage(input protocol.Message) error {
	c.hasExpectation.Store(true)
	if input.Kind == protocol.KindStateCheck {
		if err := c.waitForPrograms(); err != nil {
			return err
		}
		if err := c.ensureBaseline(); err != nil { // Another session's replay may write before this one's first command.
			return err
		}
	}
	verdicts, err := decoy.HandleStateMessage(&c.state, input)
	for _, verdict := range verdicts {
		c.verdicts <- verdict // Read has taken the previous one, since it has answered a later barrier
	}
	return err
}

func (c *stateConn) waitForPrograms() error {
	if err := c.state.sendAppliedDeltas(); err != nil {
		return err
	}
	c.sentBarrierCount++
	c.checkNumber.Store(c.sentBarrierCount)
	if err := c.Conn.Write(protocol.NewBarrier()); err != nil {
		return err
	}
	select {
	case <-c.barrierAnswered:
		return nil
	case <-c.state.ctx.Done():
		return context.Cause(c.state.ctx)
	}
}

func (c *stateConn) Read() (protocol.Message, error) {
	output, err := c.Conn.Read()
	switch {
	case err != nil:
		c.cancel(err)
		return output, context.Cause(c.state.ctx)
	case output.Kind == shell.KindClose:
		c.state.closeChannel(output.Channel)
	case output.Kind == protocol.KindBarrier:
		if c.answeredBarrierCount++; c.answeredBarrierCount == c.checkNumber.Load() {
			return c.waitForVerdict()
		}
	}
	return output, nil
}

func (c *stateConn) waitForVerdict() (protocol.Message, error) {
	c.barrierAnswered <- struct{}{}
	select {
	case verdict := <-c.verdicts:
		return verdict, nil
	case <-c.state.ctx.Done():
		return protocol.Message{}, context.Cause(c.state.ctx)
	}
}

func (c *stateConn) Close() error {
	c.cancel(net.ErrClosed)
	if c.hasExpectation.Swap(false) {
		_ = c.state.postStep(control.ForgetExpectation) // fails only if the guest has exited or been reset
	}
	return c.Conn.Close()
}
