package shell_test

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"

	"decoysplice/internal/decoy/emulator/shell/probe"
	"decoysplice/internal/decoy/emulator/shell/sftpserver"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
	"decoysplice/internal/protocol/ssh/wire"
)

const (
	sftpOpen = iota + 3
	sftpClose
	sftpRead
	sftpWrite
	sftpLstat
	sftpFstat
	sftpSetstat
	sftpFsetstat
	sftpOpendir
	sftpReaddir
	sftpRemove
	sftpMkdir
	sftpRmdir
	sftpRealpath
	sftpStat
	sftpRename
	sftpReadlink
	sftpExtended = 200

	firstHandle, secondHandle                = "\x00\x00\x00\x00", "\x00\x00\x00\x01"
	readFlags, createFlags, exclusiveFlags   = 0x01, 0x1a, 0x2a
	sizeAttribute, modeAttribute, timesBlock = 1, 4, 8
)

func encodeRequest(packetType byte, elements ...any) []byte {
	body := wire.Buffer{packetType}.AppendUint32(7)
	for _, element := range elements {
		switch element := element.(type) {
		case string:
			body = body.AppendText(element)
		case int:
			body = body.AppendUint32(uint32(element))
		case int64:
			body = binary.BigEndian.AppendUint64(body, uint64(element))
		}
	}
	return wire.Buffer{}.AppendBytes(body)
}

var sftpRequests = [][]byte{
	[]byte(sftpserver.InitRequest), []byte(sftpserver.LimitsRequest),
	encodeRequest(sftpRealpath, "."), encodeRequest(sftpRealpath, "/bin/../missing"), encodeRequest(sftpRealpath, "/missing/a"),
	encodeRequest(sftpMkdir, "/tmp/d", modeAttribute, 0o777), encodeRequest(sftpMkdir, "/tmp/d", 0), encodeRequest(sftpStat, "/tmp/d"),
	encodeRequest(sftpOpen, "/tmp/d/a", createFlags, modeAttribute, 0o664), encodeRequest(sftpOpen, "/tmp/d/a", exclusiveFlags, 0),
	encodeRequest(sftpWrite, firstHandle, int64(0), "0123456789"), encodeRequest(sftpWrite, firstHandle, int64(8), "abcd"),
	encodeRequest(sftpRead, firstHandle, int64(0), 4), encodeRequest(sftpFsetstat, firstHandle, sizeAttribute|modeAttribute, int64(11), 0o755),
	encodeRequest(sftpFstat, firstHandle), encodeRequest(sftpExtended, "fsync@openssh.com", firstHandle),
	encodeRequest(sftpOpen, "/tmp/d/a", readFlags, 0), encodeRequest(sftpRead, secondHandle, int64(2), 100), encodeRequest(sftpRead, secondHandle, int64(11), 100),
	encodeRequest(sftpWrite, secondHandle, int64(0), "x"), encodeRequest(sftpClose, firstHandle), encodeRequest(sftpClose, firstHandle),
	encodeRequest(sftpFstat, firstHandle), encodeRequest(sftpRead, firstHandle, int64(0), 1), encodeRequest(sftpReaddir, secondHandle),
	encodeRequest(sftpMkdir, "/tmp/d/z", 0), encodeRequest(sftpMkdir, "/tmp/d/m", 0), encodeRequest(sftpSetstat, "/tmp/d/a", timesBlock, 1500000000, 1600000000),
	encodeRequest(sftpOpendir, "/tmp/d"), encodeRequest(sftpReaddir, firstHandle), encodeRequest(sftpReaddir, firstHandle), encodeRequest(sftpOpendir, "/tmp/d/a"),
	encodeRequest(sftpExtended, "users-groups-by-id@openssh.com", firstHandle+secondHandle, firstHandle),
	encodeRequest(sftpRename, "/tmp/d/a", "/tmp/d/z"), encodeRequest(sftpRename, "/tmp/d/a", "/tmp/d/b"), encodeRequest(sftpLstat, "/tmp/d/a"),
	encodeRequest(sftpExtended, "posix-rename@openssh.com", "/tmp/d/m", "/tmp/d/z"), encodeRequest(sftpReadlink, "/bin"), encodeRequest(sftpReadlink, "/tmp"),
	encodeRequest(sftpRmdir, "/tmp/d"), encodeRequest(sftpRmdir, "/tmp/d/b"), encodeRequest(sftpRemove, "/tmp/d/z"), encodeRequest(sftpRmdir, "/tmp/d/z"),
	encodeRequest(sftpOpen, "/root/a", createFlags, 0), encodeRequest(sftpOpen, "/tmp", createFlags, 0),
	encodeRequest(sftpStat, "/tmp"), encodeRequest(sftpStat, "/var/tmp"), encodeRequest(sftpStat, "."), encodeRequest(sftpStat, "/etc/issue"),
}

func TestSFTPMatchesSandbox(t *testing.T) {
	for _, user := range []string{"root", "admin"} {
		pair := openPair(t, user)
		pair.expectExact("", (*probe.Client).StartSFTP)
		for _, request := range sftpRequests {
			pair.expectExact(string(request), func(c *probe.Client) probe.Reply { return c.RequestSFTP(request) })
		}
		pair.expectExact("", (*probe.Client).Finish)
		pair.expectExact(runCommand("ls -l /tmp/d; cat /tmp/d/b"))
	}
}

func TestSCPMatchesSandbox(t *testing.T) {
	pair := openPair(t, "root")
	for _, transfer := range [][2]string{
		{"scp -t /tmp/", "C0755 4 a\n\x00\x01\n\xff\x00"},
		{"scp -p -t /tmp/b", "T1600000000 0 1600000000 0\nC0666 2 other\nb\n\x00"},
		{"scp -r -t /tmp", "D0755 0 d\nC0644 0 empty\n\x00E\n"},
		{"scp -t /missing/a", "C0644 1 a\n"},
		{"scp -d -t /tmp/a", ""},
		{"scp -f /tmp/a /missing /tmp/d", "\x00\x00\x00"},
		{"scp -r -f /tmp/d", "\x00\x00\x00\x00\x00"},
		{"ls -l /tmp /tmp/d; sha256sum /tmp/a /tmp/b", ""},
	} {
		pair.expectExact(transfer[0], func(c *probe.Client) probe.Reply {
			c.Start(shell.KindExec, transfer[0])
			c.SendStdin(transfer[1])
			return c.Finish()
		})
	}
}

// uploadFile writes blockCount random blocks of 32 KiB and returns their SHA-256.
func uploadFile(client *probe.Client, path string, blockCount int) []byte {
	block, digest := make([]byte, 32<<10), sha256.New()
	client.StartSFTP()
	client.RequestSFTP(encodeRequest(sftpOpen, path, createFlags, 0))
	for index := range blockCount {
		binary.BigEndian.PutUint64(block, rand.Uint64())
		digest.Write(block)
		client.RequestSFTP(encodeRequest(sftpWrite, firstHandle, int64(index*len(block)), string(block)))
	}
	client.Finish()
	return digest.Sum(nil)
}

// Virtual time keeps a slow machine from reaching the kernel's runTimeLimit.
func TestUploadsBeyondTheMemoryLimitKeepSizeAndDigest(t *testing.T) {
	getFixture(t)
	synctest.Test(t, checkUploadsBeyondTheMemoryLimit)
}

func checkUploadsBeyondTheMemoryLimit(t *testing.T) {
	const sessionCount, blockCount, heapLimit = 12, 1526, 300 << 20 // 50 MB each
	var client *probe.Client
	for range sessionCount {
		client = openClient(t, getFixture(t).emulator.Open, newBinding("root"))
		expected := fmt.Sprintf("%x  g\n%d g\n", uploadFile(client, "f", blockCount), blockCount<<15)
		reply := client.RunCommand("mv f g; sha256sum g; wc -c g")
		if actual := reply.GetText(shell.KindData); actual != expected || reply.Has(protocol.Unsupported) {
			t.Fatalf("output %q (unsupported: %t), expected %q", actual, reply.Has(protocol.Unsupported), expected)
		}
	}
	if heapSize := measureHeap(); heapSize > heapLimit {
		t.Errorf("the heap has %d bytes, expected at most %d", heapSize, heapLimit)
	}
	if client.RunCommand("cp g h; head -c 100 h; sha256sum h").Has(protocol.Unsupported) || !client.RunCommand("cat g | wc -c").Has(protocol.Unsupported) {
		t.Error("expected only the read of discarded bytes to be unsupported")
	}
}
