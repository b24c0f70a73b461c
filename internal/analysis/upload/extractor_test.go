package upload

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"decoysplice/internal/capture/record"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/shell"
	"decoysplice/internal/protocol/smtp"
	"decoysplice/internal/protocol/ssh/wire"
)

// extractFiles describes each file of a session. A message with the End flag is an output.
func extractFiles(t *testing.T, protocolName string, messages []protocol.Message) (descriptions []string) {
	contents := map[int]*bytes.Buffer{}
	extractor := Extractor{
		OpenContent: func(number int) io.Writer {
			contents[number] = &bytes.Buffer{}
			return contents[number]
		},
		ReportFile: func(file File) {
			data := contents[file.Number].Bytes()
			if file.SHA256 != fmt.Sprintf("%x", sha256.Sum256(data)) || file.Size != int64(len(data)) {
				t.Errorf("%+v does not describe %q", file, data)
			}
			descriptions = append(descriptions, fmt.Sprintf("%s %s partial=%t %s", file.Method, file.Name, file.Partial, data))
		},
	}
	connect, _ := record.EncodeEvent(event.Connect{Protocol: protocolName})
	extractor.AddRecord(record.Record{Type: record.Event, Payload: connect})
	for _, message := range messages {
		entry := record.Record{Type: record.Input, Payload: protocol.AppendMessage(nil, message)}
		if message.Has(protocol.End) {
			entry.Type = record.Output
		}
		extractor.AddRecord(entry)
		clear(entry.Payload)
	}
	if extractor.Finish(); extractor.reorderedBytes != 0 || len(descriptions) != len(contents) {
		t.Errorf("%d of %d files were reported, and %d bytes remain", len(descriptions), len(contents), extractor.reorderedBytes)
	}
	return descriptions
}

// splitStreams cuts each Stream message at random offsets.
func splitStreams(random *rand.Rand, messages []protocol.Message) (pieces []protocol.Message) {
	for _, message := range messages {
		for message.Has(protocol.Stream) && len(message.Data) > 1 && random.IntN(8) > 0 {
			size := 1 + random.IntN(len(message.Data)-1)
			pieces = append(pieces, protocol.Message{Kind: message.Kind, Flags: message.Flags &^ protocol.Submit, Data: message.Data[:size]})
			message.Data = message.Data[size:]
		}
		pieces = append(pieces, message)
	}
	return pieces
}

func newCommand(kind protocol.Kind, command string) protocol.Message {
	return protocol.Message{Kind: kind, Flags: protocol.Submit, Command: command}
}

func newScriptLine(line string) protocol.Message {
	return protocol.Message{Kind: shell.KindData, Flags: protocol.Submit | protocol.Script, Data: []byte(line), Command: strings.TrimSuffix(line, "\n")}
}

func newStdin(data string) protocol.Message {
	return protocol.Message{Kind: shell.KindData, Flags: protocol.Stream | protocol.Opaque, Data: []byte(data)}
}

func newBody(data string) protocol.Message {
	return protocol.Message{Kind: smtp.KindBody, Flags: protocol.Stream | protocol.Opaque | protocol.Submit, Data: []byte(data)}
}

const sftpOpen, sftpClose, sftpWrite, sftpHandle = 3, 4, 6, 102

// newSFTP returns a packet with a path or handle. The zeros of an unused offset
// serve as the flags and attributes of an open request.
func newSFTP(packetType byte, name string, offset uint32, data string) protocol.Message {
	body := wire.Buffer{packetType}.AppendUint32(7).AppendText(name).AppendUint32(0).AppendUint32(offset).AppendText(data)
	message := protocol.Message{Kind: shell.KindSFTP, Data: wire.Buffer{}.AppendBytes(body)}
	if packetType == sftpHandle {
		message.Flags = protocol.End
	}
	return message
}

var (
	startSFTP  = protocol.Message{Kind: shell.KindSubsystem}
	startShell = protocol.Message{Kind: shell.KindShell}
	endOfFile  = protocol.Message{Kind: shell.KindEOF}
	openFile   = newSFTP(sftpOpen, "/tmp/a", 0, "")
	fileOpened = newSFTP(sftpHandle, "h", 0, "")
	closeFile  = newSFTP(sftpClose, "h", 0, "")
)

var extractionCases = map[string]struct {
	protocol string
	messages []protocol.Message
	expected []string
}{
	"SFTP writes out of order": {"ssh", []protocol.Message{
		startSFTP, openFile, fileOpened, newSFTP(sftpWrite, "h", 4, "ef"), newSFTP(sftpWrite, "h", 2, "cd"), newSFTP(sftpWrite, "h", 0, "ab"), closeFile,
		openFile, fileOpened, closeFile,
	}, []string{"sftp /tmp/a partial=false abcdef"}},
	"SFTP with a predicted handle and a hole": {"ssh", []protocol.Message{
		startSFTP, openFile, newSFTP(sftpWrite, "h", 0, "ab"), fileOpened, newSFTP(sftpWrite, "h", 1<<31, "yz"), closeFile,
	}, []string{"sftp /tmp/a partial=true abyz"}},
	"scp": {"ssh", []protocol.Message{
		newCommand(shell.KindExec, "scp -r -t -- /tmp"), newStdin("T1 0 1 0\nC0755 4 a b\nx\ny\n\x00C0644 0 empty\n\x00C0644 9 cut\n123"),
	}, []string{"scp /tmp/a b partial=false x\ny\n", "scp /tmp/cut partial=true 123"}},
	"standard input": {"ssh", []protocol.Message{
		newCommand(shell.KindExec, "cd /tmp 2>/dev/null; cat > '.x' && sh .x"), newStdin("\x7fELF"), endOfFile,
	}, []string{"stdin .x partial=false \x7fELF"}},
	"typed lines": {"ssh", []protocol.Message{
		startShell, newCommand(shell.KindData, "cat a > b"), newCommand(shell.KindData, "id | cat > b"),
		newCommand(shell.KindData, "cat <<'END' > c"), newCommand(shell.KindData, "one"), newCommand(shell.KindData, ""), newCommand(shell.KindData, "END"),
		newCommand(shell.KindData, "cd; cat >>d"), newCommand(shell.KindData, "two"), newStdin("\x04"), newCommand(shell.KindData, "id"),
	}, []string{"stdin c partial=false one\n\n", "stdin d partial=false two\n"}},
	"script with a split line and no last line ending": {"ssh", []protocol.Message{
		startShell, newScriptLine("cat > a <<-END\n"), newScriptLine("\tlong"), newScriptLine("END\n"), newScriptLine("\tEND\n"), newScriptLine("id\n"),
		newScriptLine("cat > b\n"), newScriptLine("\x7fELF"), endOfFile,
	}, []string{"stdin a partial=false longEND\n", "stdin b partial=false \x7fELF"}},
	"unfinished typed line": {"ssh", []protocol.Message{
		startShell, newCommand(shell.KindData, "cat > a"), newStdin("onx\x7fe\x04\x04id"),
	}, []string{"stdin a partial=false one"}},
	"standard input through a terminal": {"ssh", []protocol.Message{
		{Kind: shell.KindSetup, Data: []byte(`{"terminal": {}}`)}, newCommand(shell.KindExec, "cat > a; cat > b"), newStdin("one\rtwo\x04\x04next\n\x04"), endOfFile,
	}, []string{"stdin a partial=false one\ntwo", "stdin b partial=false next\n"}},
	"keystrokes of a shell that exec has started": {"ssh", []protocol.Message{
		{Kind: shell.KindSetup, Data: []byte(`{"terminal": {}}`)}, newCommand(shell.KindExec, "bash"), newStdin("id"), newCommand(shell.KindData, "id"),
	}, nil},
	"standard input through a raw terminal": {"ssh", []protocol.Message{
		{Kind: shell.KindSetup, Data: []byte(`{"terminal": {"modes": "JAAAAAAzAAAAAAA="}}`)}, newCommand(shell.KindExec, "cat > a"), newStdin("\r\n\x04x"), endOfFile,
	}, []string{"stdin a partial=false \r\n\x04x"}},
	"standard input after other redirections": {"ssh", []protocol.Message{
		newCommand(shell.KindExec, "mkdir -p d >/dev/null 2>&1; id | tee log; cat > a; cat > b"), newStdin("1"), endOfFile,
	}, []string{"stdin a partial=false 1"}},
	"standard input after shell options": {"ssh", []protocol.Message{
		newCommand(shell.KindExec, "set -e; umask 077; d=/tmp; [ -d x ] || mkdir x >/dev/null; cat > a"), newStdin("1"), endOfFile,
	}, []string{"stdin a partial=false 1"}},
	"copy of standard input": {"ssh", []protocol.Message{
		newCommand(shell.KindExec, "rm a >/dev/null; cp /dev/stdin a; sh a > log"), newStdin("1"), endOfFile,
	}, []string{"stdin a partial=false 1"}},
	"decoded standard input after another redirection": {"ssh", []protocol.Message{
		newCommand(shell.KindExec, "echo start > log && base64 -d | gunzip > a"), newStdin("1"), endOfFile,
	}, []string{"stdin a partial=false 1"}},
	"typed lines after another redirection": {"ssh", []protocol.Message{
		startShell, newCommand(shell.KindData, "echo start > log; cat > a"), newCommand(shell.KindData, "1"), newStdin("\x04"),
	}, []string{"stdin a partial=false 1\n"}},
	"standard input of an unknown reader": {"ssh", []protocol.Message{
		newCommand(shell.KindExec, "rm -f 'a;' &>/dev/null || echo > log; env cat > a; sh a |& tee log"), newStdin("1"), endOfFile,
	}, []string{"stdin a partial=false 1"}},
	"standard input of a substitution": {"ssh", []protocol.Message{
		newCommand(shell.KindExec, `echo "$(cat)" > a; cat > b`), newStdin("1"), endOfFile,
	}, []string{"stdin a partial=false 1"}},
	"command that only mentions transfer programs": {"ssh", []protocol.Message{
		newCommand(shell.KindExec, "cat > a; ps | egrep 'sshd|sftp-server|scp -t x'"), newStdin("#!/bin/sh"), endOfFile,
	}, []string{"stdin a partial=false #!/bin/sh"}},
	"scp of directories": {"ssh", []protocol.Message{
		newCommand(shell.KindExec, "scp -r -t /tmp"), newStdin("D0755 0 kit\nD0755 0 a\nC0644 1 a\nx\x00E\nC0644 1 b\ny\x00E\nC0644 1 c\nz\x00"),
	}, []string{"scp /tmp/kit/a/a partial=false x", "scp /tmp/kit/b partial=false y", "scp /tmp/c partial=false z"}},
	"scp with quotes and spaces": {"ssh", []protocol.Message{
		newCommand(shell.KindExec, `sh -c "scp  '-t' /tmp/a"`), newStdin("C0644 1 a\nx\x00"),
	}, []string{"scp /tmp/a partial=false x"}},
	"SFTP server as a command": {"ssh", []protocol.Message{
		newCommand(shell.KindExec, "sudo /usr/lib/openssh/sftp-server"), newStdin("\x00\x00\x00\x05\x01\x00\x00\x00\x03" + string(openFile.Data)), fileOpened,
		newStdin(string(newSFTP(sftpWrite, "h", 0, "ab").Data) + string(closeFile.Data)),
	}, []string{"sftp /tmp/a partial=false ab"}},
	"mail": {"smtp", []protocol.Message{
		smtp.NewCommand([]byte("DATA\r\n")), newBody("..a\r\n.\rb\r\nc.\r\n.\r\n"),
		smtp.NewCommand([]byte("BDAT 3\r\n")), newBody(".\r\n"), smtp.NewCommand([]byte("BDAT 2 LAST\r\n")), newBody("de"),
	}, []string{"mail message.eml partial=false .a\r\n\rb\r\nc.\r\n", "mail message.eml partial=false .\r\nde"}},
}

func TestFilesAreExtractedAtAnySplit(t *testing.T) {
	for name, testCase := range extractionCases {
		for seed := range uint64(200) {
			actual := extractFiles(t, testCase.protocol, splitStreams(rand.New(rand.NewPCG(seed, 0)), testCase.messages))
			if !slices.Equal(actual, testCase.expected) {
				t.Fatalf("%s, seed %d: files are %q, expected %q", name, seed, actual, testCase.expected)
			}
		}
	}
}

func TestResumedUploadKeepsItsOrder(t *testing.T) {
	const writeSize = 128 << 10
	messages, expected := []protocol.Message{startSFTP, openFile, fileOpened}, []byte("sftp /tmp/a partial=true ")
	for index := range uint32(2 * maxReorderedBytes / writeSize) {
		data := bytes.Repeat([]byte{byte(index)}, writeSize)
		messages, expected = append(messages, newSFTP(sftpWrite, "h", (1+index)*writeSize, string(data))), append(expected, data...)
	}
	if !slices.Equal(extractFiles(t, "ssh", append(messages, closeFile)), []string{string(expected)}) {
		t.Error("the file differs from the bytes that were sent")
	}
}

func FuzzExtractor(f *testing.F) {
	separator := []byte("\xff\xfe")
	for _, testCase := range extractionCases {
		var encoded []byte
		for _, message := range testCase.messages {
			encoded = append(protocol.AppendMessage(encoded, message), separator...)
		}
		f.Add(testCase.protocol, encoded)
	}
	f.Fuzz(func(t *testing.T, protocolName string, encoded []byte) {
		var messages []protocol.Message
		for piece := range bytes.SplitSeq(encoded, separator) {
			if message, err := protocol.DecodeMessage(piece); err == nil {
				messages = append(messages, message)
			}
		}
		extractFiles(t, protocolName, messages)
	})
}
