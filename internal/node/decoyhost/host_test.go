package decoyhost

import (
	"context"
	"encoding/hex"
	"errors"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/decoy"
	"decoysplice/internal/link"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/modbus"
	"decoysplice/internal/protocol/protocoltest"
	"decoysplice/internal/protocol/shell"
)

func TestSlotLivesUntilItsReleaseOrTheEndOfTheIncarnation(t *testing.T) {
	const writeRegister, readRegister = "000100000006010600091234", "000100000006010300090001"
	settings := config.DecoyHost{Decoys: []config.Decoy{{Name: "full", Tier: protocol.Full, Protocols: []string{"modbus"}}}}
	h, err := New(&config.Deployment{}, settings)
	if err != nil {
		t.Fatal(err)
	}
	defer h.Close()
	incarnation, cancel := context.WithCancel(t.Context())
	defer cancel()
	handler := &agentHandler{ctx: incarnation, host: h, workers: new(sync.WaitGroup)}
	expectRegister := func(slotID uint64, sessionID, frame, expected string) {
		t.Helper()
		address := protocoltest.StartRelay(t, h.adapters["modbus"], &protocoltest.Host{}, func(protocol.Binding) (protocol.Conn, error) {
			binding := protocol.Binding{SessionID: sessionID, Protocol: "modbus"}
			return handler.Open(incarnation, link.OpenRequest{Decoy: "full", Binding: binding, SlotID: slotID, Returning: sessionID == "returning"})
		})
		request, _ := hex.DecodeString(frame)
		if reply := hex.EncodeToString(protocoltest.SendAll(t, address, request)); !strings.HasSuffix(reply, expected) {
			t.Errorf("slot %d replied %s, expected the value %s", slotID, reply, expected)
		}
	}
	expectRegister(1, "first", writeRegister, "1234")
	expectRegister(2, "other", readRegister, "0000")
	expectRegister(1, "returning", readRegister, "1234")
	h.queueEvent("full", event.Egress{SessionID: "first"})
	if attempt := <-h.events; attempt.SessionID != "returning" {
		t.Errorf("an event of slot 1 names session %q, expected its latest session", attempt.SessionID)
	}

	if err := handler.HandleFrame(link.Frame{Type: link.FrameRelease, Payload: []byte("1")}); err != nil {
		t.Fatal(err)
	}
	testenv.WaitUntil(t, "only slot 2 exists", func() bool { return handler.findSlot(1) == nil && handler.findSlot(2) != nil })
	cancel()
	handler.workers.Wait()
	if _, err := handler.Open(t.Context(), link.OpenRequest{Decoy: "full", SlotID: 2, Returning: true}); err == nil {
		t.Error("slot 2 outlived the incarnation")
	}
}

func TestReleaseEndsTheWaitForASlot(t *testing.T) {
	handler := &agentHandler{host: new(Host)}
	_, err := handler.acquireUntilRelease(t.Context(), link.OpenRequest{SlotID: 7}, func(ctx context.Context, _ protocol.Binding) (decoy.Slot, error) {
		testenv.RequireNoError(t, handler.HandleFrame(link.Frame{Type: link.FrameRelease, Payload: []byte("6")}))
		testenv.RequireNoError(t, ctx.Err())
		testenv.RequireNoError(t, handler.HandleFrame(link.Frame{Type: link.FrameRelease, Payload: []byte("7")}))
		return nil, ctx.Err()
	})
	if !errors.Is(err, context.Canceled) {
		t.Errorf("the acquisition ended with %v, expected %v", err, context.Canceled)
	}
}

func TestOnlyRepeatedInputsCauseReplayEgress(t *testing.T) {
	h, err := New(&config.Deployment{}, config.DecoyHost{Decoys: []config.Decoy{{Name: "full", Tier: protocol.Full, Protocols: []string{"modbus"}}}})
	testenv.RequireNoError(t, err)
	defer h.Close()
	handler := &agentHandler{ctx: t.Context(), host: h, workers: new(sync.WaitGroup)}
	conn, err := handler.Open(t.Context(), link.OpenRequest{Decoy: "full", Binding: protocol.Binding{SessionID: "session", Protocol: "modbus"}})
	testenv.RequireNoError(t, err)
	defer conn.Close()
	for _, flags := range []protocol.Flags{protocol.Repeated, 0} {
		input := modbus.NewRequest(1, 1, []byte{3, 0, 0, 0, 1})
		input.Flags |= flags
		testenv.RequireNoError(t, conn.Write(input))
		h.queueEvent("full", event.Egress{SessionID: "session"})
		if attempt := <-h.events; attempt.Replay != input.Has(protocol.Repeated) {
			t.Errorf("Replay is %t after an input with flags %#x", attempt.Replay, input.Flags)
		}
	}
}

// The job of a replayed input can send after any later input, so only its leg tells two followers' attempts apart.
func TestEgressNamesTheLegOfItsSlot(t *testing.T) {
	h, err := New(&config.Deployment{}, config.DecoyHost{Decoys: []config.Decoy{{Name: "full", Tier: protocol.Full, Protocols: []string{"modbus"}}}})
	testenv.RequireNoError(t, err)
	defer h.Close()
	handler := &agentHandler{ctx: t.Context(), host: h, workers: new(sync.WaitGroup)}
	causes := []event.Cause{{Leg: 1, Input: 1}, {Leg: 2, Input: 2}}
	for _, cause := range causes {
		binding := protocol.Binding{SessionID: "session", Protocol: "modbus", Leg: cause.Leg}
		conn, err := handler.Open(t.Context(), link.OpenRequest{Decoy: "full", SlotID: uint64(cause.Leg), Binding: binding})
		testenv.RequireNoError(t, err)
		defer conn.Close()
		for range cause.Input {
			testenv.RequireNoError(t, conn.Write(modbus.NewRequest(1, 1, []byte{3, 0, 0, 0, 1})))
		}
	}
	for _, expected := range causes {
		h.queueEvent("full", event.Egress{SessionID: "session", Cause: event.Cause{Leg: expected.Leg}})
		if attempt := <-h.events; attempt.Cause != expected {
			t.Errorf("the cause is %+v, expected %+v", attempt.Cause, expected)
		}
	}
}

func TestSpeculativeSlotYieldsUntilItsClaim(t *testing.T) {
	own, err := unix.SchedGetAttr(0, 0)
	testenv.RequireNoError(t, err)
	testenv.Require(t, own.Runtime != 0, "the test needs Linux 6.12")
	h, err := New(&config.Deployment{}, config.DecoyHost{Decoys: []config.Decoy{{Name: "full", Tier: protocol.Full, Protocols: []string{"ssh"}}}})
	testenv.RequireNoError(t, err)
	defer h.Close()
	handler := &agentHandler{ctx: t.Context(), host: h, workers: new(sync.WaitGroup)}
	t.Cleanup(handler.workers.Wait)
	binding := protocol.Binding{Protocol: "ssh", Login: protocol.Login{User: "root"}}
	conn, err := handler.Open(t.Context(), link.OpenRequest{Decoy: "full", Binding: binding, Speculative: true})
	testenv.RequireNoError(t, err)
	for index, expected := range []bool{true, false} {
		channel := uint32(index + 1)
		testenv.RequireNoError(t, conn.Write(protocol.Message{Channel: channel, Kind: shell.KindSetup},
			protocol.Message{Channel: channel, Kind: shell.KindExec, Data: []byte("grep se.slice /proc/self/sched")}))
		var output protocol.Message
		for output.Channel != channel {
			output, err = conn.Read()
			testenv.RequireNoError(t, err)
		}
		if strings.HasSuffix(string(output.Data), " 100000000\n") != expected {
			t.Errorf("command %d printed %q, expected a long slice: %t", index, output.Data, expected)
		}
		conn.(link.LeasedConn).Claim()
	}
}
