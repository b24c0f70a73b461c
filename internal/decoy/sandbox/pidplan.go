package sandbox

import (
	"decoysplice/internal/decoy"
	"decoysplice/internal/decoy/sandbox/control"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

// ApplyPIDPlan wraps a connection to the sandbox's own sshd, so that its programs get the PIDs of
// shell.PIDPlan and the session's temporary names. The result also answers barriers.
func (s *Sandbox) ApplyPIDPlan(conn protocol.Conn, binding protocol.Binding) protocol.Conn {
	s.interceptor.Bind(binding)
	return &barrierConn{MergedConn: decoy.NewMergedConn(plannedConn{Conn: conn, sandbox: s, plan: shell.NewPIDPlan(binding)}), sandbox: s}
}

type plannedConn struct {
	protocol.Conn
	sandbox *Sandbox
	plan    *shell.PIDPlan
}

func (c plannedConn) Write(inputs ...protocol.Message) error {
	for _, input := range inputs {
		if shell.StartsProgram(input.Kind) || input.Has(protocol.Submit) {
			if _, err := c.sandbox.call(c.sandbox.ctx, &control.RaiseLastPID{PID: c.plan.Advance()}, 0); err != nil {
				return err
			}
		}
		if err := c.Conn.Write(input); err != nil {
			return err
		}
	}
	return nil
}
