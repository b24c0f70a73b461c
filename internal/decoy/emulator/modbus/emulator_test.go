package modbus

import (
	"encoding/binary"
	"encoding/hex"
	"math/rand/v2"
	"net"
	"strings"
	"testing"

	server "decoysplice/internal/decoy/full/server/modbus"
	"decoysplice/internal/persona"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/modbus"
	"decoysplice/internal/protocol/protocoltest"
)

func startServer(t testing.TB) protocoltest.Opener {
	return protocoltest.NewOpener(modbus.Adapter{}, "tcp", protocoltest.Listen(t, server.New(protocoltest.Binding).Serve))
}

func learnEmulator(t testing.TB, open protocoltest.Opener) protocoltest.Opener {
	t.Helper()
	settings, err := Learn(t.Context(), open)
	if err != nil {
		t.Fatal(err)
	}
	created, err := New(&persona.Persona{Services: map[string]map[string]string{modbus.Name: settings}})
	if err != nil {
		t.Fatal(err)
	}
	return created.Open
}

func listDecoys(t *testing.T) map[string]protocoltest.Opener {
	return map[string]protocoltest.Opener{"emulator": learnEmulator(t, startServer(t)), "server": startServer(t)}
}

// checkDialog runs steps of the form "request reply", in hexadecimal, in one session.
func checkDialog(t *testing.T, open protocoltest.Opener, steps ...string) {
	t.Helper()
	requests := make([][]byte, len(steps))
	for index, step := range steps {
		requests[index], _ = hex.DecodeString(strings.Fields(step)[0])
	}
	replies, err := device(open).sendRequests(t.Context(), requests...)
	if err != nil {
		t.Fatal(err)
	}
	for index, step := range steps {
		if hex.EncodeToString(replies[index]) != strings.Fields(step)[1] {
			t.Errorf("step %q has the reply %x", step, replies[index])
		}
	}
}

func TestFunctions(t *testing.T) {
	for name, open := range listDecoys(t) {
		t.Run(name, func(t *testing.T) {
			checkDialog(t, open,
				"0600091234 0600091234", "10000a000204aabbccdd 10000a0002", "0300090003 03061234aabbccdd", "0400090001 04020000",
				"0f0013000a02cd01 0f0013000a", "050014ff00 050014ff00", "010013000a 0102cf01", "020013000a 02020000",
				"0303e70001 03020000", "0303e70002 8302", "030000007e 8303", "0500001234 8503", "03 8303")
		})
	}
}

func TestUnknownFunctionIsLeftToTheDevice(t *testing.T) {
	decoys := listDecoys(t)
	checkDialog(t, decoys["server"], "41 c101", "160000ffff0001 160000ffff0001")
	checkDialog(t, decoys["emulator"], "41 c106", "160000ffff0001 9606")
}

func TestSessionsStartFromLearnedValues(t *testing.T) {
	open := startServer(t)
	checkDialog(t, open, "06012c0007 06012c0007", "050002ff00 050002ff00")
	emulated := learnEmulator(t, open)
	for range 2 {
		checkDialog(t, emulated, "03012c0001 03020007", "0100000003 010104", "06012c0000 06012c0000", "03012c0001 03020000")
	}
}

func TestIdentificationAnswersEveryUnit(t *testing.T) {
	for name, open := range listDecoys(t) {
		address := protocoltest.StartRelay(t, modbus.Adapter{}, &protocoltest.Host{}, open)
		for _, unit := range []byte{0, 1, 255} {
			request := modbus.NewRequest(0x100+uint16(unit), unit, []byte{0x2b, 0x0e, 1, 0})
			expected := modbus.NewReply(request, []byte("\x2b\x0e\x01\x81\x00\x00\x03\x00\x12Schneider Electric\x01\x0cBMX P34 2020\x02\x04v2.7"))
			if reply := protocoltest.SendAll(t, address, request.Data); string(reply) != string(expected.Data) || reply[6] != unit {
				t.Errorf("%s: unit %d has the reply %q", name, unit, reply)
			}
		}
	}
}

func TestMbpollWritesAndReads(t *testing.T) {
	// Each run is a new session, and only the server keeps state between them.
	expectedValues := map[string]string{"emulator": "[11]: \t0\n", "server": "[11]: \t22\n"}
	for name, open := range listDecoys(t) {
		host, port, _ := net.SplitHostPort(protocoltest.StartRelay(t, modbus.Adapter{}, &protocoltest.Host{}, open))
		output := protocoltest.RunClient(t, "mbpoll", "-1", "-o", "10", "-p", port, "-r", "10", host, "11", "22") +
			protocoltest.RunClient(t, "mbpoll", "-1", "-o", "10", "-p", port, "-r", "10", "-c", "2", host)
		if !strings.Contains(output, "Written 2 references") || !strings.Contains(output, expectedValues[name]) {
			t.Errorf("%s: unexpected output:\n%s", name, output)
		}
	}
}

func TestUnlearnedFunctionIsUnsupported(t *testing.T) {
	replies, _ := (&session{emulator: &emulator{}}).Respond(modbus.NewRequest(1, 1, []byte{0x08, 0, 0}))
	if !replies[0].Has(protocol.Unsupported) {
		t.Errorf("the reply is %+v, expected the Unsupported flag", replies[0])
	}
}

// generateStream returns reads and writes near the end of the tables.
func generateStream(seed uint64, requestCount int) []byte {
	random := rand.New(rand.NewPCG(seed, 0))
	var stream []byte
	for index := range requestCount {
		function, quantity := []byte{1, 2, 3, 4, 5, 6, 15, 16}[random.IntN(8)], []int{0, 1, 2, 9, 16, 126, 0xff00}[random.IntN(7)]
		pdu := encodeRead(tableID(function), 980+random.IntN(25), quantity)
		if size := 2 << random.IntN(2); function >= writeCoils {
			pdu = binary.BigEndian.AppendUint32(append(pdu, byte(size)), random.Uint32())[:requestSize+1+size]
		}
		stream = append(stream, modbus.NewRequest(uint16(index), 1, pdu).Data...)
	}
	return stream
}

func TestEmulatorEqualsServer(t *testing.T) {
	const requestCount = 10_000
	open := learnEmulator(t, startServer(t))
	if count := protocoltest.CompareDecoys(t, modbus.Adapter{}, open, server.New(protocoltest.Binding).Serve, generateStream(1, requestCount)); count != requestCount {
		t.Errorf("%d replies were compared, expected %d", count, requestCount)
	}
}

func FuzzEmulatorEqualsServer(f *testing.F) {
	f.Add(generateStream(2, 20))
	open := learnEmulator(f, startServer(f))
	f.Fuzz(func(t *testing.T, stream []byte) {
		protocoltest.CompareDecoys(t, modbus.Adapter{}, open, server.New(protocoltest.Binding).Serve, stream)
	})
}
