package s7comm

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"decoysplice/internal/decoy"
	server "decoysplice/internal/decoy/full/server/s7comm"
	"decoysplice/internal/persona"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/protocoltest"
	"decoysplice/internal/protocol/s7comm"
)

func startServer(t testing.TB, binding protocol.Binding) protocoltest.Opener {
	return protocoltest.NewOpener(s7comm.Adapter{}, "tcp", protocoltest.Listen(t, server.New(binding).Serve))
}

// learnEmulator learns from a server whose identity differs from the sessions'.
func learnEmulator(t testing.TB) protocoltest.Opener {
	t.Helper()
	settings, err := Learn(t.Context(), startServer(t, protocol.Binding{Hostname: "another-station"}))
	if err != nil {
		t.Fatal(err)
	}
	created, err := New(&persona.Persona{Services: map[string]map[string]string{s7comm.Name: settings}})
	if err != nil {
		t.Fatal(err)
	}
	return created.Open
}

func newJob(parameters []byte, data string) protocol.Message {
	return s7comm.NewRequest(s7comm.PDU{Type: s7comm.Job, Reference: 7, Parameters: parameters, Data: []byte(data)}.EncodeTPDU())
}

func newUserData(function, data string) protocol.Message {
	return s7comm.NewRequest(s7comm.PDU{Type: s7comm.UserData, Parameters: []byte("\x00\x01\x12\x04\x11" + function + "\x00"), Data: []byte(data)}.EncodeTPDU())
}

// listSupportedRequests covers everything that the emulator answers.
func listSupportedRequests() []protocol.Message {
	requests, block := listSetupRequests(), areaID{0, 1, 0x84}
	for _, selector := range probedStatusLists {
		requests = append(requests, newStatusRequest(selector))
	}
	return append(requests,
		newJob(encodeByteRange(functionWrite, block, 1021, 3), "\x00\x04\x00\x18\xab\xcd\xef"),
		newJob(encodeByteRange(functionRead, block, 1020, 4), ""),
		newJob(encodeByteRange(functionRead, block, 1021, 4), ""))
}

func joinRequests(requests []protocol.Message) (stream []byte) {
	for _, request := range requests {
		stream = append(stream, request.Data...)
	}
	return stream
}

func TestEmulatorEqualsServer(t *testing.T) {
	requests := listSupportedRequests()
	if count := protocoltest.CompareDecoys(t, s7comm.Adapter{}, learnEmulator(t), server.New(protocoltest.Binding).Serve, joinRequests(requests)); count != len(requests) {
		t.Errorf("%d replies were compared, expected %d", count, len(requests))
	}
}

func FuzzEmulatorEqualsServer(f *testing.F) {
	f.Add(joinRequests(listSupportedRequests()))
	open := learnEmulator(f)
	f.Fuzz(func(t *testing.T, stream []byte) {
		protocoltest.CompareDecoys(t, s7comm.Adapter{}, open, server.New(protocoltest.Binding).Serve, stream)
	})
}

func TestNmapIdentifiesTheController(t *testing.T) {
	host, port, _ := net.SplitHostPort(protocoltest.StartRelay(t, s7comm.Adapter{}, &protocoltest.Host{}, learnEmulator(t)))
	output := protocoltest.RunClient(t, "nmap", "-n", "-Pn", "-sT", "--script", "+s7-info", "-p", port, host)
	for _, expected := range []string{"Module: 6ES7 414-3EM06-0AB0", "Version: 6.0.3", "System Name: web01", "Serial Number: SVP90000000"} {
		if !strings.Contains(output, expected) {
			t.Errorf("the output lacks %q:\n%s", expected, output)
		}
	}
}

func TestTsharkDissectsServerReplies(t *testing.T) {
	const bitItem, wordItem = "\x12\x0a\x10\x01\x00\x01\x00\x00\x83\x00\x00\x0b", "\x12\x0a\x10\x04\x00\x01\x00\x00\x83\x00\x00\x00"
	requests := append(listSupportedRequests(),
		newJob([]byte("\x05\x01"+bitItem), "\x00\x03\x00\x01\x01"),
		newJob([]byte("\x04\x02"+bitItem+wordItem), ""),
		newJob([]byte("\x29\x00\x00\x00\x00\x00\x09P_PROGRAM"), ""),
		newStatusRequest(0x0424_0000),
		newUserData("\x43\x01", "\x0a\x00\x00\x00"), newUserData("\x43\x02", "\xff\x09\x00\x0208"),
		newUserData("\x47\x02", "\xff\x09\x00\x0a\x00\x20\x31\x05\x17\x08\x00\x00\x00\x07"), newUserData("\x47\x01", "\x0a\x00\x00\x00"))
	replies, err := decoy.RunProbe(t.Context(), startServer(t, protocoltest.Binding), protocoltest.Binding, requests...)
	if err != nil {
		t.Fatal(err)
	}
	var dump []byte
	for index, request := range requests {
		dump = fmt.Appendf(dump, "I 000000 % x\nO 000000 % x\n", request.Data, replies[index+1])
	}
	dumpPath, capturePath := filepath.Join(t.TempDir(), "dump"), filepath.Join(t.TempDir(), "capture")
	if err := os.WriteFile(dumpPath, dump, 0o600); err != nil {
		t.Fatal(err)
	}
	protocoltest.RunClient(t, "text2pcap", "-D", "-T", "50000,102", dumpPath, capturePath)
	output := protocoltest.RunClient(t, "tshark", "-n", "-r", capturePath, "-O", "cotp,s7comm")
	if strings.Contains(output, "Malformed") || strings.Count(output, "Protocol Id: 0x32") != 2*(len(requests)-1) {
		t.Errorf("some packets were not dissected:\n%s", output)
	}
	if count := strings.Count(output, "May 17, 2031"); count != 4 {
		t.Errorf("the time that was set occurs %d times, expected twice in the request and twice in the next reply", count)
	}
	for _, expected := range []string{"CC Connect Confirm", "PDU length: 480", "6ES7 414-3EM06-0AB0", "Data: 00abcdef", "Invalid address", "Data: 0008", "RUN", "STOP",
		"Block count: 3", "Block number: 35"} {
		if !strings.Contains(output, expected) {
			t.Errorf("the dissection lacks %q", expected)
		}
	}
}
