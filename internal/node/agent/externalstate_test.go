package agent

import (
	"bytes"
	"io"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	emulator "decoysplice/internal/decoy/emulator/modbus"
	server "decoysplice/internal/decoy/full/server/modbus"
	"decoysplice/internal/link"
	"decoysplice/internal/persona"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/modbus"
	"decoysplice/internal/protocol/protocoltest"
	"decoysplice/internal/protocol/shell"
)

// writeRegister returns the delta of an emulator with 2,000 registers.
func writeRegister(t *testing.T, binding protocol.Binding, address uint16) protocol.Message {
	created, err := emulator.New(&persona.Persona{Services: map[string]map[string]string{modbus.Name: {"holding_registers.size": "2000"}}})
	testenv.RequireNoError(t, err)
	conn, err := created.Open(binding)
	testenv.RequireNoError(t, err)
	defer conn.Close()
	testenv.RequireNoError(t, conn.Write(modbus.NewRequest(1, 1, []byte{6, byte(address >> 8), byte(address), 0xab, 0xcd})))
	return readOutput(t, conn, protocol.KindDelta)
}

func readOutput(t *testing.T, conn protocol.Conn, kind protocol.Kind) protocol.Message {
	for {
		output, err := conn.Read()
		if testenv.RequireNoError(t, err); output.Kind == kind {
			return output
		}
	}
}

func openExternalDevice(t *testing.T) protocol.Conn {
	port := netip.MustParseAddrPort(protocoltest.Listen(t, server.New(protocol.Binding{}).Serve)).Port()
	request := newRequest(1)
	request.Binding.Protocol = modbus.Name
	conn := waitForSession(t, startExternal(t, protocol.Full, modbus.Name, config.ExternalService{Port: port}, "true"), request)
	t.Cleanup(func() { conn.Close() })
	return conn
}

func TestExternalDeviceGetsDeltasAsRequests(t *testing.T) {
	conn, binding := openExternalDevice(t), protocol.Binding{HasExternalMachines: true}
	testenv.RequireNoError(t, conn.Write(protocol.NewQuota(1), writeRegister(t, binding, 7), writeRegister(t, binding, 9), protocol.NewStateCheck()))
	if verdict := readOutput(t, conn, protocol.KindStateCheck); len(verdict.Data) > 0 {
		t.Errorf("the verdict is %q", verdict.Data)
	}
	testenv.RequireNoError(t, conn.Write(writeRegister(t, binding, 8), modbus.NewRequest(2, 1, []byte{3, 0, 7, 0, 3})))
	if reply := readOutput(t, conn, modbus.KindFrame); !bytes.HasSuffix(reply.Data, bytes.Repeat([]byte{0xab, 0xcd}, 3)) {
		t.Errorf("the registers are %x", reply.Data)
	}
}

func TestExternalDeviceThatLacksADeltaAnswersNothing(t *testing.T) {
	for expected, delta := range map[string]protocol.Message{
		"the reply to":         writeRegister(t, protocol.Binding{HasExternalMachines: true}, 1500),
		errNoRendering.Error(): writeRegister(t, protocol.Binding{}, 7),
	} {
		if err := openExternalDevice(t).Write(delta, modbus.NewRequest(2, 1, []byte{3, 0, 7, 0, 1})); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %v, expected %q", err, expected)
		}
	}
}

func TestOnlyInterruptsAndOverlapsNeedACheckOfAnExternalMachine(t *testing.T) {
	newCommand := func(channel uint32) protocol.Message {
		return protocol.Message{Channel: channel, Kind: shell.KindExec, Flags: protocol.Submit}
	}
	for name, test := range map[string]struct {
		// messages holds inputs, and outputs with the flag End.
		messages   []protocol.Message
		needsCheck bool
	}{
		"consecutive commands": {messages: []protocol.Message{newCommand(1), protocol.EndMarker(1), newCommand(2)}},
		"a script":             {messages: []protocol.Message{newCommand(1), newCommand(1)}},
		"an overlap":           {[]protocol.Message{newCommand(1), protocol.EndMarker(3), newCommand(2)}, true},
		"Ctrl-C":               {[]protocol.Message{{Kind: shell.KindData, Flags: protocol.Interactive, Data: []byte("\x03")}}, true},
		"a signal":             {[]protocol.Message{{Kind: shell.KindSignal}}, true},
	} {
		var timing replayTiming
		for _, message := range test.messages {
			if message.Has(protocol.End) {
				timing.observeOutput(message)
			} else {
				timing.observeInput(message)
			}
		}
		if timing.canChangeFiles() != test.needsCheck {
			t.Errorf("%s: a check is expected: %t", name, test.needsCheck)
		}
	}
}

// timedConn records when each input has reached the machine.
type timedConn struct {
	protocol.Conn
	times []time.Time
}

func (c *timedConn) Write(inputs ...protocol.Message) error {
	c.times = append(c.times, slices.Repeat([]time.Time{time.Now()}, len(inputs))...)
	return nil
}

func TestInputWaitsForTheSilentWriteOfASlowExternalMachine(t *testing.T) {
	newCommand := func(channel uint32) protocol.Message {
		return protocol.Message{Channel: channel, Kind: shell.KindExec, Flags: protocol.Submit}
	}
	write := protocol.NewExpectedDelta(protocol.Rendering{Check: []byte("expect_file /f")}.Prepend(nil))
	for name, test := range map[string]struct {
		inputs              []protocol.Message
		writeTime, expected time.Duration
	}{
		"an overlap":       {[]protocol.Message{newCommand(1), write, newCommand(2)}, time.Second, time.Second},
		"a signal":         {[]protocol.Message{newCommand(1), write, {Channel: 1, Kind: shell.KindSignal}}, time.Second, time.Second},
		"no write":         {[]protocol.Message{newCommand(1), newCommand(2)}, time.Second, 0},
		"the same channel": {[]protocol.Message{newCommand(1), write, newCommand(1)}, time.Second, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			machine, startTime := &timedConn{}, time.Now()
			conn := new(externalBackend).addState(machine, link.OpenRequest{Binding: protocol.Binding{Protocol: "ssh"}}).(*externalState)
			conn.checkFiles = func() (string, error) {
				return map[bool]string{true: "/f is missing"}[time.Since(startTime) < test.writeTime], nil
			}
			testenv.RequireNoError(t, conn.Write(test.inputs...))
			if delay := machine.times[len(machine.times)-1].Sub(startTime); delay != test.expected {
				t.Errorf("%s: the last input was delayed by %v, expected %v", name, delay, test.expected)
			}
		})
	}
}

func TestInputDoesNotOvertakeAWriteThatAnExternalMachineHasNotShown(t *testing.T) {
	for _, checkErr := range []error{nil, io.ErrUnexpectedEOF} {
		synctest.Test(t, func(t *testing.T) {
			machine := &timedConn{}
			conn := new(externalBackend).addState(machine, link.OpenRequest{Binding: protocol.Binding{Protocol: "ssh"}}).(*externalState)
			conn.checkFiles = func() (string, error) { return "/f is missing", checkErr }
			err := conn.Write(protocol.Message{Channel: 1, Kind: shell.KindExec, Flags: protocol.Submit},
				protocol.NewExpectedDelta(protocol.Rendering{Check: []byte("expect_file /f")}.Prepend(nil)), protocol.Message{Channel: 2, Kind: shell.KindExec, Flags: protocol.Submit})
			if err == nil || len(machine.times) != 1 {
				t.Errorf("after the check's error %v, the machine has %d inputs and the error is %v", checkErr, len(machine.times), err)
			}
		})
	}
}
