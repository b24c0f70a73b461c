package decoy

import (
	"cmp"
	"io"
	"net"
	"sync"

	"decoysplice/internal/decoy/emulator/scheduler"
	"decoysplice/internal/protocol"
)

// Responder is an emulated session that computes its output synchronously. One that has deltas also implements State.
type Responder interface {
	// Respond returns the output for input. If done is true, the connection
	// closes after that output.
	Respond(input protocol.Message) (output []protocol.Message, done bool)
}

// responderConn runs a Responder in the goroutine that calls Write.
type responderConn struct {
	*scheduler.Task
	responder Responder
	replies   chan []protocol.Message // closed by Write when the responder is done
	unread    []protocol.Message      // owned by Read
	done      bool                    // owned by Write
	// finalError, if not nil, replaces io.EOF. It is set before replies is closed.
	finalError error
	closed     chan struct{}
	closeOnce  sync.Once
}

// NewConn returns a connection that sends greeting and then passes each input
// to responder. It closes at a KindCloseWrite input.
func NewConn(responder Responder, greeting ...protocol.Message) protocol.Conn {
	const queuedReplyLimit = 16
	return &responderConn{
		Task:      scheduler.NewTask(),
		responder: responder,
		replies:   make(chan []protocol.Message, queuedReplyLimit),
		unread:    greeting,
		closed:    make(chan struct{}),
	}
}

// NewClosingConn returns a connection that sends greeting and then closes.
func NewClosingConn(greeting ...protocol.Message) protocol.Conn {
	replies := make(chan []protocol.Message)
	close(replies)
	return &responderConn{Task: scheduler.NewTask(), replies: replies, unread: greeting, done: true, closed: make(chan struct{})}
}

func (c *responderConn) Read() (protocol.Message, error) {
	for len(c.unread) == 0 {
		select {
		case reply, ok := <-c.replies:
			if !ok {
				return protocol.Message{}, cmp.Or(c.finalError, io.EOF)
			}
			c.unread = reply
		case <-c.closed:
			return protocol.Message{}, net.ErrClosed
		}
	}
	message := c.unread[0]
	c.unread = c.unread[1:]
	if message.Has(protocol.End) {
		message.Flags |= protocol.Immediate
	}
	return message, nil
}

func (c *responderConn) Write(inputs ...protocol.Message) error {
	for _, input := range inputs {
		if c.done {
			return nil
		}
		select {
		case <-c.closed:
			return net.ErrClosed
		default:
		}
		var reply []protocol.Message
		if c.done = input.Kind == protocol.KindCloseWrite; !c.done {
			c.RunWork(func() { reply, c.done = c.respond(input) })
		}
		if len(reply) > 0 {
			select {
			case c.replies <- reply:
			case <-c.closed:
				return net.ErrClosed
			}
		}
		if c.done {
			close(c.replies)
		}
	}
	return nil
}

func (c *responderConn) respond(input protocol.Message) (output []protocol.Message, done bool) {
	if input.Kind == protocol.KindBarrier {
		return []protocol.Message{input}, false
	}
	if !input.IsStateMessage() {
		return c.responder.Respond(input)
	}
	state, hasState := c.responder.(State)
	if !hasState {
		state = NoState{}
	}
	output, err := HandleStateMessage(state, input)
	if err != nil {
		c.finalError = err
	}
	return output, err != nil
}

func (c *responderConn) Close() error {
	c.closeOnce.Do(func() { close(c.closed) })
	return nil
}
