package shell_test

import (
	"errors"
	"io"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/decoy/emulator/shell/probe"
	"decoysplice/internal/learn"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

// recordingConn keeps the deltas that have been read from a decoy.
type recordingConn struct {
	protocol.Conn
	deltas []protocol.Message
	// lastRefusal is the zero value until the decoy has refused an input.
	lastRefusal protocol.Message
}

func (c *recordingConn) Read() (protocol.Message, error) {
	output, err := c.Conn.Read()
	if output.Kind == protocol.KindDelta {
		c.deltas = append(c.deltas, output)
	} else if output.IsRefusal() {
		c.lastRefusal = output
	}
	return output, err
}

// login is one connection of a visit.
type login struct {
	*probe.Client
	t    testing.TB
	conn *recordingConn
}

// openLogin opens a decoy that has applied the stored ones among deltas.
func openLogin(t testing.TB, open learn.Opener, binding protocol.Binding, deltas []protocol.Message) *login {
	t.Helper()
	l := &login{t: t}
	l.Client = openClient(t, func(binding protocol.Binding) (protocol.Conn, error) {
		conn, err := open(binding)
		l.conn = &recordingConn{Conn: conn}
		return l.conn, err
	}, binding)
	l.applyDeltas(deltas)
	return l
}

func openEmulatorLogin(t testing.TB, user string, deltas ...protocol.Message) *login {
	t.Helper()
	return openLogin(t, getFixture(t).emulator.Open, newBinding(user), deltas)
}

func (l *login) applyDeltas(deltas []protocol.Message) {
	l.t.Helper()
	for _, delta := range deltas {
		if !delta.IsTransientDelta() {
			testenv.RequireNoError(l.t, l.conn.Write(protocol.Message{Kind: protocol.KindDelta, Data: delta.Data}))
		}
	}
}

// request returns the Data of the reply to input, which has its Kind.
func (l *login) request(input protocol.Message) string {
	l.t.Helper()
	written := make(chan error, 1)
	go func() { written <- l.conn.Write(input) }()
	for {
		output, err := l.conn.Read()
		if testenv.RequireNoError(l.t, err); output.Kind == input.Kind {
			testenv.RequireNoError(l.t, <-written)
			return string(output.Data)
		}
	}
}

// checkState returns the verdict of a follower on deltas.
func (l *login) checkState(deltas []protocol.Message) string {
	l.t.Helper()
	for _, message := range deltas {
		delta, err := protocol.DecodeDelta(message.Data)
		testenv.RequireNoError(l.t, err)
		testenv.RequireNoError(l.t, l.conn.Write(protocol.NewExpectedDelta(delta.Operations)))
	}
	return l.request(protocol.NewStateCheck())
}

// hangUp ends the connection to an emulator, and returns all of its deltas.
func (l *login) hangUp() []protocol.Message {
	l.t.Helper()
	err := l.conn.Write(shell.NewHangUp())
	for err == nil {
		_, err = l.conn.Read()
	}
	if !errors.Is(err, io.EOF) {
		l.t.Fatalf("the hang-up ended with %v, expected EOF", err)
	}
	return l.conn.deltas
}

// expectOutput also fails if an emulator does not support command.
func (l *login) expectOutput(command, expected string) {
	l.t.Helper()
	reply := l.RunCommand(command)
	if actual := reply.GetText(shell.KindData) + reply.GetText(shell.KindStderr); actual != expected || reply.Has(protocol.Unsupported) {
		l.t.Errorf("%q printed %q (unsupported: %t), expected %q", command, actual, reply.Has(protocol.Unsupported), expected)
	}
}
