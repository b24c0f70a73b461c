package sandbox

import (
	"decoysplice/internal/decoy"
	"decoysplice/internal/protocol"
)

// NewServerGreeting returns the greeting of a result of ApplyPIDPlan.
func NewServerGreeting() protocol.Message {
	return protocol.Message{Flags: protocol.End | protocol.Emulated}
}

// barrierConn is a connection to the sandbox's own sshd that answers protocol.NewBarrier, and says so in its greeting.
type barrierConn struct {
	*decoy.MergedConn
	sandbox    *Sandbox
	hasGreeted bool // owned by Read
}

func (c *barrierConn) Read() (protocol.Message, error) {
	output, err := c.MergedConn.Read()
	if !c.hasGreeted {
		c.hasGreeted, output.Flags = true, output.Flags|protocol.Emulated
	}
	return output, err
}

func (c *barrierConn) Write(inputs ...protocol.Message) error {
	isBarrier := func(input protocol.Message) bool { return input.Kind == protocol.KindBarrier }
	return c.WriteExcept(inputs, isBarrier, func(protocol.Message) error {
		go func() {
			c.sandbox.waitUntilBlocked(c.GetContext())
			c.AddOutputs(protocol.NewBarrier())
		}()
		return nil
	})
}
