package full

import (
	"errors"
	"net/netip"
	"os"
	"sync/atomic"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

// failingNetwork fails each call of the method whose name failingMethod holds.
type failingNetwork struct{ failingMethod atomic.Value }

func (n *failingNetwork) getError(method string) error {
	if n.failingMethod.Load() == method {
		return errors.New("injected failure of " + method)
	}
	return nil
}

func (n *failingNetwork) Attach(*os.File) (Attachment, error)   { return n, n.getError("Attach") }
func (n *failingNetwork) Bind(protocol.Binding) error           { return n.getError("Bind") }
func (*failingNetwork) PrepareDestination(byte, netip.AddrPort) {}
func (*failingNetwork) AddInterface() error                     { return nil }
func (*failingNetwork) Close() error                            { return nil }

func TestMachineWithoutSandboxesRefusesSlotsUntilItRecovers(t *testing.T) {
	network, binding := &failingNetwork{}, newBinding("ssh", "root")
	machine := startMachine(t, Options{Network: network})
	for _, method := range []string{"Attach", "Bind"} {
		network.failingMethod.Store(method)
		for failureCount := 0; ; {
			slot, err := machine.AcquireSpeculative(t.Context(), binding)
			if err != nil {
				break
			}
			conn, err := slot.Open(t.Context(), binding)
			testenv.RequireNoError(t, err)
			if conn.Write(protocol.Message{Channel: 1, Kind: shell.KindExec, Data: []byte("true")}) != nil {
				failureCount++
			}
			testenv.RequireNoError(t, slot.Close())
			// Each refill that began before the fault can hide one failure.
			if failureCount > 1+minRefillConcurrency {
				t.Fatalf("Acquire returned %d unusable slots while %s failed", failureCount, method)
			}
		}
		network.failingMethod.Store("")
		logIn(t, machine, "root").expectOutput("echo recovered", "recovered\n")
	}
}
