package memorydelta_test

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/decoy"
	"decoysplice/internal/decoy/emulator/emulators"
	"decoysplice/internal/decoy/full"
	"decoysplice/internal/persona"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/adapters"
	"decoysplice/internal/protocol/modbus"
	"decoysplice/internal/protocol/s7comm"
)

// deviceProtocol generates requests near the end of each area, so that they overlap and some exceed it.
type deviceProtocol struct {
	name      string
	handshake []protocol.Message
	generate  func(random *rand.Rand) protocol.Message
	// write stores 0x5a, and difference describes a device that has missed it.
	write, read protocol.Message
	difference  string
}

func generateBytes(random *rand.Rand, count int) []byte {
	data := make([]byte, count)
	for index := range data {
		data[index] = byte(random.Uint32())
	}
	return data
}

func generateModbusRequest(random *rand.Rand) protocol.Message {
	function, quantity := []byte{1, 3, 5, 6, 15, 16}[random.IntN(6)], 1+random.IntN(12)
	pdu := binary.BigEndian.AppendUint16([]byte{function}, uint16(970+random.IntN(32)))
	switch function {
	case 5:
		pdu = append(pdu, 0xff*byte(random.IntN(2)), 0)
	case 6:
		pdu = append(pdu, generateBytes(random, 2)...)
	default:
		pdu = append(pdu, 0, byte(quantity))
	}
	if size := map[byte]int{15: (quantity + 7) / 8, 16: 2 * quantity}[function]; size > 0 {
		pdu = append(append(pdu, byte(size)), generateBytes(random, size)...)
	}
	return modbus.NewRequest(uint16(random.Uint32()), 1, pdu)
}

// newS7Request reads count bytes if contents is nil.
func newS7Request(area string, address, count int, contents []byte) protocol.Message {
	pdu := s7comm.PDU{Type: s7comm.Job, Parameters: slices.Concat([]byte{4, 1, 0x12, 0x0a, 0x10, 2, 0, byte(count)}, []byte(area), []byte{0, byte(address >> 5), byte(address << 3)})}
	if contents != nil {
		pdu.Parameters[0], pdu.Data = 5, append([]byte{0, 4, 0, byte(8 * count)}, contents...)
	}
	return s7comm.NewRequest(pdu.EncodeTPDU())
}

func generateS7Request(random *rand.Rand) protocol.Message {
	index, count := random.IntN(4), 1+random.IntN(12)
	var contents []byte
	if random.IntN(2) == 0 {
		contents = generateBytes(random, count)
	}
	return newS7Request([]string{"\x00\x00\x81", "\x00\x00\x82", "\x00\x00\x83", "\x00\x01\x84"}[index], []int{256, 256, 8192, 1024}[index]-1-random.IntN(30), count, contents)
}

var deviceProtocols = []deviceProtocol{{
	name: modbus.Name, generate: generateModbusRequest, difference: "holding_registers: byte 15 is 0x00, expected 0x5a",
	write: modbus.NewRequest(1, 1, []byte{6, 0, 7, 0, 0x5a}), read: modbus.NewRequest(1, 1, []byte{3, 0, 7, 0, 1}),
}, {
	name: s7comm.Name, generate: generateS7Request, difference: "db1: byte 7 is 0x00, expected 0x5a",
	write: newS7Request("\x00\x01\x84", 7, 1, []byte{0x5a}), read: newS7Request("\x00\x01\x84", 7, 1, nil),
	handshake: []protocol.Message{
		s7comm.NewRequest([]byte{6, s7comm.TypeConnectionRequest, 0, 0, 0, 1, 0}),
		s7comm.NewRequest(s7comm.PDU{Type: s7comm.Job, Parameters: []byte{0xf0, 0, 0, 1, 0, 1, 1, 0xe0}}.EncodeTPDU()),
	},
}}

// testbed has the emulator and the full machine of one protocol.
type testbed struct {
	deviceProtocol
	t        *testing.T
	machine  *full.Machine
	emulator decoy.Emulator
}

func runForEachProtocol(t *testing.T, test func(t *testing.T, bed *testbed)) {
	for _, device := range deviceProtocols {
		t.Run(device.name, func(t *testing.T) {
			machine, err := full.New(full.Options{Protocols: []string{device.name}, Adapters: adapters.New(nil)})
			testenv.RequireNoError(t, err)
			bed := &testbed{deviceProtocol: device, t: t, machine: machine}
			entry, _ := emulators.Find(device.name)
			slot := bed.acquireSlot()
			settings, err := entry.Learn(t.Context(), func(binding protocol.Binding) (protocol.Conn, error) { return slot.Open(t.Context(), binding) })
			testenv.RequireNoError(t, err)
			bed.emulator, err = entry.New(&persona.Persona{Services: map[string]map[string]string{device.name: settings}})
			testenv.RequireNoError(t, err)
			test(t, bed)
		})
	}
}

func (b *testbed) acquireSlot() decoy.Slot {
	slot, err := b.machine.Acquire(b.t.Context(), protocol.Binding{Protocol: b.name})
	testenv.RequireNoError(b.t, err)
	b.t.Cleanup(func() { slot.Close() })
	return slot
}

// client collects the deltas of its connection.
type client struct {
	protocol.Conn
	t      *testing.T
	deltas []protocol.Message
}

// connect opens a new slot or an emulator, and sends it deltas and the handshake.
func (b *testbed) connect(tier protocol.Tier, binding protocol.Binding, deltas ...protocol.Message) *client {
	c := &client{t: b.t}
	var err error
	if tier == protocol.Full {
		c.Conn, err = b.acquireSlot().Open(b.t.Context(), binding)
	} else {
		c.Conn, err = b.emulator.Open(binding)
	}
	testenv.RequireNoError(b.t, err)
	b.t.Cleanup(func() { c.Close() })
	c.readReply()
	testenv.RequireNoError(b.t, c.Write(deltas...))
	for _, request := range b.handshake {
		c.sendRequest(request)
	}
	return c
}

func (c *client) readReply() protocol.Message {
	for {
		output, err := c.Read()
		testenv.RequireNoError(c.t, err)
		if output.Kind != protocol.KindDelta {
			return output
		}
		c.deltas = append(c.deltas, output)
	}
}

func (c *client) sendRequest(request protocol.Message) protocol.Message {
	testenv.RequireNoError(c.t, c.Write(request))
	return c.readReply()
}

// checkState sends requests without waiting for their replies, and returns the verdict on the expected deltas.
func (c *client) checkState(requests, expected []protocol.Message) string {
	inputs := slices.Clone(requests)
	for _, message := range expected {
		delta, err := protocol.DecodeDelta(message.Data)
		testenv.RequireNoError(c.t, err)
		inputs = append(inputs, protocol.NewExpectedDelta(delta.Operations))
	}
	written := make(chan error, 1)
	go func() { written <- c.Write(append(inputs, protocol.NewStateCheck())...) }()
	var verdict string
	for range len(requests) + 1 {
		if output := c.readReply(); output.Kind == protocol.KindStateCheck {
			verdict = "verdict: " + string(output.Data)
		}
	}
	testenv.RequireNoError(c.t, <-written)
	return verdict
}

// TestDeltasReproduceTheServer spreads each visit over several emulators. One server gets all requests.
func TestDeltasReproduceTheServer(t *testing.T) {
	const seedCount, connectionCount, requestCount = 200, 4, 25
	runForEachProtocol(t, func(t *testing.T, bed *testbed) {
		for seed := range uint64(seedCount) {
			random, binding := rand.New(rand.NewPCG(seed, 0)), protocol.Binding{HasExternalMachines: seed%2 == 0}
			reference := bed.connect(protocol.Full, binding)
			compareReplies := func(actual *client) (requests []protocol.Message) {
				for range requestCount {
					request := bed.generate(random)
					reply, expected := actual.sendRequest(request), reference.sendRequest(request)
					if requests = append(requests, request); !bytes.Equal(reply.Data, expected.Data) {
						t.Fatalf("seed %d: the reply to %x is %x, expected %x", seed, request.Data, reply.Data, expected.Data)
					}
				}
				return requests
			}
			var log []protocol.Message
			var follower *client
			for range connectionCount {
				primary := bed.connect(protocol.Cheap, binding, log...)
				requests := compareReplies(primary)
				for _, tier := range []protocol.Tier{protocol.Cheap, protocol.Full} {
					follower = bed.connect(tier, binding, log...)
					if verdict := follower.checkState(requests, primary.deltas); verdict != "verdict: " {
						t.Fatalf("seed %d, tier %s: %s", seed, tier, verdict)
					}
					if tier == protocol.Cheap {
						follower.Close()
					}
				}
				log = append(log, primary.deltas...)
			}
			compareReplies(follower)
			follower.Close()
			reference.Close()
		}
	})
}

func TestStateCheckFindsMissingAndUnexpectedWrites(t *testing.T) {
	runForEachProtocol(t, func(t *testing.T, bed *testbed) {
		primary := bed.connect(protocol.Cheap, protocol.Binding{})
		primary.sendRequest(bed.write)
		for _, tier := range []protocol.Tier{protocol.Cheap, protocol.Full} {
			if verdict := bed.connect(tier, protocol.Binding{}).checkState(nil, primary.deltas); verdict != "verdict: "+bed.difference {
				t.Errorf("tier %s, missing write: %s", tier, verdict)
			}
		}
		if verdict := bed.connect(protocol.Full, protocol.Binding{}).checkState([]protocol.Message{bed.write}, nil); !strings.HasSuffix(verdict, "is 0x5a, expected 0x00") {
			t.Errorf("unexpected write: %s", verdict)
		}
	})
}

// An emulator's unexpected write shows in its deltas instead.
func TestFormerPrimaryPassesTheStateCheck(t *testing.T) {
	runForEachProtocol(t, func(t *testing.T, bed *testbed) {
		primary := bed.connect(protocol.Cheap, protocol.Binding{})
		if verdict := primary.checkState([]protocol.Message{bed.write}, nil); verdict != "verdict: " || len(primary.deltas) != 1 {
			t.Errorf("after a write with %d deltas, %s", len(primary.deltas), verdict)
		}
	})
}

func TestWriteBeyondTheQuotaHasNoEffect(t *testing.T) {
	runForEachProtocol(t, func(t *testing.T, bed *testbed) {
		unlimited := bed.connect(protocol.Cheap, protocol.Binding{})
		unlimited.sendRequest(bed.write)
		size := uint64(len(unlimited.deltas[0].Data))
		limited := bed.connect(protocol.Cheap, protocol.Binding{}, protocol.NewQuota(size-1))
		if reply := limited.sendRequest(bed.write); !reply.IsRefusal() || len(limited.deltas) > 0 || bytes.HasSuffix(limited.sendRequest(bed.read).Data, []byte{0x5a}) {
			t.Errorf("a write beyond the quota has the reply %+v and %d deltas", reply, len(limited.deltas))
		}
		testenv.RequireNoError(t, limited.Write(protocol.NewQuota(size)))
		if first, second := limited.sendRequest(bed.write), limited.sendRequest(bed.write); first.IsRefusal() || !second.IsRefusal() {
			t.Errorf("with a quota for one write, the replies are %+v and %+v", first, second)
		}
	})
}

func TestMalformedDeltaFailsTheConnection(t *testing.T) {
	runForEachProtocol(t, func(t *testing.T, bed *testbed) {
		for _, operations := range []string{"", "\xff", "\x05coils\x00", "\x03db1\xff\xff\xff\xffx", "\x05coils\x00\x00\x07\xcfxy", "\x07unknown\x00\x00\x00\x00"} {
			for _, tier := range []protocol.Tier{protocol.Cheap, protocol.Full} {
				follower := bed.connect(tier, protocol.Binding{})
				_ = follower.Write(protocol.NewDelta(protocol.Delta{Operations: []byte(operations)})) // Read has the error too
				if _, err := follower.Read(); err == nil || !strings.Contains(err.Error(), "take a delta") {
					t.Errorf("tier %s, operations %q: the error is %v", tier, operations, err)
				}
			}
		}
	})
}
