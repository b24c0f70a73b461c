package decoyhost

import (
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/decoy"
	"decoysplice/internal/decoy/emulator/scheduler"
	"decoysplice/internal/decoy/standin"
	"decoysplice/internal/link"
	"decoysplice/internal/protocol"
)

type closingEmulator struct{}

func (closingEmulator) Open(protocol.Binding) (protocol.Conn, error) {
	return decoy.NewClosingConn(), nil
}

// A proxy admits connections by the latency of their first legs' opens.
func TestOnlyAFirstLegWaitsForSaturatedEmulators(t *testing.T) {
	h, err := New(&config.Deployment{}, config.DecoyHost{})
	testenv.RequireNoError(t, err)
	defer h.Close()
	h.members["cheap"] = &member{Decoy: standin.Decoy{Tier: protocol.Cheap}, emulators: map[string]decoy.Emulator{"modbus": closingEmulator{}}}
	synctest.Test(t, func(t *testing.T) {
		const commandTime, roundCount = 100 * time.Microsecond, 10
		var commands sync.WaitGroup
		defer commands.Wait()
		for range roundCount * (runtime.GOMAXPROCS(0) + 1) {
			commands.Go(func() { scheduler.NewTask().RunWork(func() { time.Sleep(commandTime) }) })
		}
		synctest.Wait()
		for _, legIndex := range []int{1, 0} {
			startTime := time.Now()
			conn, err := (&agentHandler{host: h}).Open(t.Context(), link.OpenRequest{Decoy: "cheap", Binding: protocol.Binding{Protocol: "modbus", Leg: legIndex}})
			testenv.RequireNoError(t, err)
			conn.Close()
			if waitTime := time.Since(startTime); (waitTime > 0) != (legIndex == 0) {
				t.Errorf("leg %d waited for %s behind %d rounds of commands", legIndex, waitTime, roundCount)
			}
		}
	})
}
