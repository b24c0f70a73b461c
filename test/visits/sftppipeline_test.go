package visits

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
	"decoysplice/internal/protocol/ssh/wire"
)

// encodeSFTPUpload returns the requests that write /tmp/f one byte at a time, with a server's first handle.
func encodeSFTPUpload(size uint32) wire.Buffer {
	const initType, openType, writeType, version, writeAndCreate = 1, 3, 6, 3, 0x0a
	requests := wire.Buffer{}.AppendBytes(wire.Buffer{initType}.AppendUint32(version)).
		AppendBytes(wire.Buffer{openType}.AppendUint32(size).AppendText("/tmp/f").AppendUint32(writeAndCreate).AppendUint32(0))
	for offset := range size {
		requests = requests.AppendBytes(wire.Buffer{writeType}.AppendUint32(offset).AppendBytes(make([]byte, 4)).AppendUint32(0).AppendUint32(offset).AppendText("x"))
	}
	return requests
}

func TestPipelinedSFTPWritesPrecedeTheEndOfInput(t *testing.T) {
	t.Parallel()
	const writeCount = 150
	first := startCluster(t, lab.Options{AgentCount: 1, ProxyCount: 1, FullCount: 1, CheapCounts: map[string]int{"ssh": 3}}).newVisitor(t, "ssh")
	for tierIndex, tier := range []string{"cheap", "full"} {
		for endIndex, end := range []string{"FIN", "EOF"} {
			t.Run(tier+" "+end, func(t *testing.T) {
				v := first.withSource(2*tierIndex + endIndex)
				v.t = t
				connection := v.openMultiplexer()
				if tier == "full" {
					connection.runCommand(trigger)
				}
				stream, _, err := connection.client.OpenChannel("session", nil)
				testenv.RequireNoError(t, err)
				_, err = stream.SendRequest("subsystem", true, wire.Buffer{}.AppendText("sftp"))
				testenv.RequireNoError(t, err)
				_, err = stream.Write(encodeSFTPUpload(writeCount))
				testenv.RequireNoError(t, err)
				testenv.RequireNoError(t, map[string]func() error{"FIN": connection.socket.CloseWrite, "EOF": stream.CloseWrite}[end]())
				replies, err := io.ReadAll(stream)
				testenv.RequireNoError(t, err)
				if count := bytes.Count(replies, []byte("Success")); end == "EOF" && count != writeCount { // sshd sends nothing after a FIN.
					t.Errorf("%d writes are confirmed, expected %d", count, writeCount)
				}
				connection.client.Close()
				v.expectOnce("wc -c < /tmp/f", fmt.Sprint(writeCount))
			})
		}
	}
}

func TestSFTPCannotRemoveADirectoryByItsDotEntry(t *testing.T) {
	t.Parallel()
	v := startCluster(t, lab.Options{AgentCount: 1, ProxyCount: 1, FullCount: 1, CheapCounts: map[string]int{"ssh": 3}}).newVisitor(t, "ssh")
	output := runCommand(v.newSSHCommand("sftp", "-oBatchMode=no", "-b-", "target"), "mkdir /tmp/d\n-rmdir /tmp/d/.\n-rmdir /tmp/d/./\n")
	expectContains(t, output, "Bad message")
	v.expectOnce("ls -d /tmp/d", "/tmp/d")
}

func TestIgnoredSFTPRequestDelaysNoEOF(t *testing.T) {
	t.Parallel()
	const unknownType, writeCount = 23, 3
	unknown := wire.Buffer{}.AppendBytes(wire.Buffer{unknownType}.AppendUint32(7).AppendText("."))
	upload := encodeSFTPUpload(writeCount)
	const initSize = 9
	first := startCluster(t, lab.Options{AgentCount: 1, ProxyCount: 1, FullCount: 1, CheapCounts: map[string]int{"ssh": 3}}).newVisitor(t, "ssh")
	for index, prelude := range []string{"true", trigger} {
		v := first.withSource(index)
		connection := v.openMultiplexer()
		connection.runCommand(prelude)
		testenv.RequireNoError(t, connection.socket.SetDeadline(time.Now().Add(time.Minute)))
		stream, _, err := connection.client.OpenChannel("session", nil)
		testenv.RequireNoError(t, err)
		_, err = stream.SendRequest("subsystem", true, wire.Buffer{}.AppendText("sftp"))
		testenv.RequireNoError(t, err)
		_, err = stream.Write(slices.Concat(upload[:initSize], unknown, upload[initSize:], unknown))
		testenv.RequireNoError(t, errors.Join(err, stream.CloseWrite()))
		replies, _ := io.ReadAll(stream) // The next command fails if the connection has ended.
		if count := bytes.Count(replies, []byte("Success")); count != writeCount || bytes.Contains(replies, []byte("Failure")) {
			t.Errorf("the replies after %q are %q, expected %d successes", prelude, replies, writeCount)
		}
		expectEqual(t, connection.runCommand(trigger), triggerReply)
		expectEqual(t, connection.runCommand("cat /tmp/f"), "xxx")
	}
}
