package shell

import (
	"decoysplice/internal/decoy/emulator/shell/kernel"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

// withheldSizeLimit is the output without a credit from which a channel's programs block.
const withheldSizeLimit = 256 << 10

type messageQueue struct {
	messages []protocol.Message
	size     int
}

func (q *messageQueue) pushMessage(message protocol.Message) {
	q.messages, q.size = append(q.messages, message), q.size+message.Size()
}

func (q *messageQueue) popMessage() protocol.Message {
	message := q.messages[0]
	if q.messages[0], q.size = (protocol.Message{}), q.size-message.Size(); len(q.messages) == 1 {
		q.messages = q.messages[:0]
	} else {
		q.messages = q.messages[1:]
	}
	return message
}

// takeOutput moves the oldest output to ready, or else to withheld.
func (s *session) takeOutput() {
	wasFull, message := s.isOutputFull(), s.output[0]
	s.output[0] = protocol.Message{}
	s.output, s.outputSize, s.readCount = s.output[1:], s.outputSize-message.Size(), s.readCount+1
	if s.withheld[message.Channel] == nil && !s.credits.HasCredit(message.Channel) {
		s.withheld[message.Channel] = &messageQueue{}
	}
	if queue := s.withheld[message.Channel]; queue != nil {
		queue.pushMessage(message)
	} else {
		s.releaseOutput(message)
	}
	if wasFull && !s.isOutputFull() {
		s.advance(nil)
	}
}

func (s *session) releaseOutput(message protocol.Message) {
	if s.credits.ChargeOutput(message) {
		s.ready.pushMessage(protocol.NewCredit(message.Channel))
	}
	s.ready.pushMessage(message)
}

// releaseWithheldOutput releases one message, if any has a credit by now.
func (s *session) releaseWithheldOutput() (isReleased bool) {
	for number, queue := range s.withheld {
		if !s.credits.HasCredit(number) {
			continue
		}
		c := s.channels[number]
		wasFull := c != nil && c.isOutputFull()
		if s.releaseOutput(queue.popMessage()); len(queue.messages) == 0 {
			delete(s.withheld, number)
		}
		if wasFull && !c.isOutputFull() {
			c.resumePrograms()
		}
		return true
	}
	return false
}

func (c *channel) getWithheldSize() int {
	if queue := c.session.withheld[c.number]; queue != nil {
		return queue.size
	}
	return 0
}

func (c *channel) isOutputFull() bool { return c.getWithheldSize() >= withheldSizeLimit }

// deferInput queues input if sftp-server would not read it yet.
func (c *channel) deferInput(input protocol.Message) (isDeferred bool) {
	if c.sftp == nil || !c.isOutputFull() && c.deferred.size == 0 || input.Kind != shell.KindSFTP && input.Kind != shell.KindEOF {
		return false
	}
	if s := c.session; input.Has(protocol.Submit) { // All decoys assign PIDs in the order of the inputs.
		s.system.RaiseLastPID(s.plan.Advance())
		input.Flags &^= protocol.Submit
	}
	c.deferred.pushMessage(input)
	c.reportPause()
	return true
}

func (c *channel) resumePrograms() {
	s := c.session
	s.advance(nil)
	for c.deferred.size > 0 && !c.isOutputFull() {
		input := c.deferred.popMessage()
		s.advance(&input)
		// Only a withheld reply counts towards isOutputFull.
		for range len(s.output) + len(s.stateOutputs) {
			if !s.takeStateOutput() && len(s.output) > 0 {
				s.takeOutput()
			}
		}
	}
}

// getUnreadInputSize includes the echo that waits for a credit, since no process blocks on that.
func (c *channel) getUnreadInputSize() int {
	const maxProgramOutputSize = withheldSizeLimit + 2*outputSizeLimit
	return c.stdin.GetSize() + c.deferred.size + max(c.getWithheldSize()-maxProgramOutputSize, 0)
}

func (c *channel) reportPause() {
	if isFull := c.getUnreadInputSize() >= kernel.ValueSizeLimit; isFull != c.isInputPaused {
		c.isInputPaused = isFull
		c.session.ready.pushMessage(protocol.NewInputPause(c.number, isFull))
		c.session.changed.Broadcast()
	}
}

// waitForCapacity returns once the session can take input.
func (s *session) waitForCapacity(input protocol.Message) {
	for s.err == nil {
		switch c := s.channels[input.Channel]; {
		case c != nil && !isStateInput(input) && len(input.Data) > 0 && c.getUnreadInputSize() >= shell.MaxUnreadInputSize:
			restore := s.credits.WaiveCredits()
			s.changed.Broadcast()
			s.changed.Wait()
			restore()
		case s.isOutputFull():
			s.changed.Wait()
		default:
			return
		}
	}
}
