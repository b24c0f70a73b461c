package full

import (
	"encoding/json"
	"net/netip"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/decoy"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

var testBootTime = time.Now().Add(-34 * 24 * time.Hour).Truncate(time.Second)

func newBinding(protocolName, user string) protocol.Binding {
	return protocol.Binding{
		Protocol:  protocolName,
		Source:    netip.MustParseAddrPort("198.51.100.7:40123"),
		Target:    netip.MustParseAddrPort("203.0.113.9:22"),
		Hostname:  "web-07",
		BootTime:  testBootTime,
		StartTime: testBootTime.Add(time.Minute), // keeps PIDs below any pid_max
		Login:     protocol.Login{User: user},
		Seed:      7,
	}
}

func startMachine(t testing.TB, options Options) *Machine {
	t.Helper()
	if options.Protocols == nil {
		options.Protocols = []string{"ssh"}
	}
	options.WarmSlotCount = max(options.WarmSlotCount, 1)
	machine, err := New(options)
	testenv.RequireNoError(t, err)
	t.Cleanup(func() { machine.Close() })
	return machine
}

func acquireSlot(t testing.TB, machine *Machine, binding protocol.Binding) decoy.Slot {
	t.Helper()
	slot, err := machine.Acquire(t.Context(), binding)
	testenv.RequireNoError(t, err)
	t.Cleanup(func() { slot.Close() })
	return slot
}

func acquireSpeculativeSlot(t testing.TB, machine *Machine, binding protocol.Binding) *speculativeSlot {
	t.Helper()
	slot, err := machine.AcquireSpeculative(t.Context(), binding)
	testenv.RequireNoError(t, err)
	t.Cleanup(func() { slot.Close() })
	return slot.(*speculativeSlot)
}

// openFollower returns a speculative session whose inputs have the flag Emulated.
func openFollower(t testing.TB, machine *Machine, binding protocol.Binding) (*speculativeSlot, *shellClient) {
	t.Helper()
	slot := acquireSpeculativeSlot(t, machine, binding)
	client := openShell(t, slot, binding)
	client.flags = protocol.Emulated
	return slot, client
}

// shellClient drives one channel at a time.
type shellClient struct {
	t       testing.TB
	conn    protocol.Conn
	channel uint32
	// flags are added to each input.
	flags protocol.Flags
}

// reply holds the concatenated output of an exchange by kind.
type reply map[protocol.Kind]string

func openShell(t testing.TB, slot decoy.Slot, binding protocol.Binding) *shellClient {
	t.Helper()
	conn, err := slot.Open(t.Context(), binding)
	testenv.RequireNoError(t, err)
	t.Cleanup(func() { conn.Close() })
	client := &shellClient{t: t, conn: conn}
	client.readExchange()
	return client
}

func logIn(t testing.TB, machine *Machine, user string) *shellClient {
	t.Helper()
	binding := newBinding("ssh", user)
	return openShell(t, acquireSlot(t, machine, binding), binding)
}

func (c *shellClient) send(kind protocol.Kind, flags protocol.Flags, data string) {
	c.t.Helper()
	input := protocol.Message{Channel: c.channel, Kind: kind, Flags: c.flags | flags, Data: []byte(data)}
	if kind == shell.KindExec {
		input.Command = data
	}
	testenv.RequireNoError(c.t, c.conn.Write(input))
}

func (c *shellClient) sendJSON(kind protocol.Kind, value any) {
	c.t.Helper()
	data, err := json.Marshal(value)
	testenv.RequireNoError(c.t, err)
	c.send(kind, protocol.Continue, string(data))
}

func (c *shellClient) startChannel(setup shell.Setup, kind protocol.Kind, data string) {
	c.t.Helper()
	c.channel++
	c.sendJSON(shell.KindSetup, setup)
	c.send(kind, 0, data)
}

func (c *shellClient) readExchange() reply {
	c.t.Helper()
	output := reply{}
	for {
		message, err := c.conn.Read()
		testenv.RequireNoError(c.t, err)
		if message.Channel != c.channel {
			continue
		}
		output[message.Kind] += string(message.Data)
		if message.Has(protocol.End) {
			return output
		}
	}
}

// runCommand returns the stdout and then the stderr of an exec channel.
func (c *shellClient) runCommand(command string) string {
	c.t.Helper()
	c.startChannel(shell.Setup{}, shell.KindExec, command)
	output := c.readExchange()
	return output[shell.KindData] + output[shell.KindStderr]
}

func (c *shellClient) expectOutput(command, expected string) {
	c.t.Helper()
	if actual := c.runCommand(command); actual != expected {
		c.t.Errorf("%s: output %q, expected %q", command, actual, expected)
	}
}

// startTerminal returns the output up to the first prompt.
func (c *shellClient) startTerminal() string {
	c.t.Helper()
	c.startChannel(shell.Setup{Terminal: &shell.Terminal{Term: "dumb", Size: shell.Size{Columns: 120, Rows: 24}}}, shell.KindShell, "")
	return c.readExchange()[shell.KindData]
}

// typeLine returns the echo, the output and the next prompt.
func (c *shellClient) typeLine(line string) string {
	c.t.Helper()
	const flags = protocol.Interactive | protocol.Stream
	c.send(shell.KindData, flags, line)
	testenv.RequireNoError(c.t, c.conn.Write(protocol.Message{
		Channel: c.channel, Kind: shell.KindData, Flags: c.flags | flags | protocol.Submit, Data: []byte("\r"), Command: line,
	}))
	return c.readExchange()[shell.KindData]
}

// startCommand does not wait for the output.
func (c *shellClient) startCommand(command string) {
	c.t.Helper()
	c.startChannel(shell.Setup{}, shell.KindExec, command)
}

func (c *shellClient) sendData(data string) {
	c.t.Helper()
	c.send(shell.KindData, 0, data)
}
