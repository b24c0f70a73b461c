package shell

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"decoysplice/internal/protocol"
)

// encodeSFTP returns a packet with request id 1. Fields are ints and strings.
func encodeSFTP(packetType byte, fields ...any) []byte {
	packet := []byte{4: packetType, 8: 1}
	for _, field := range fields {
		if text, ok := field.(string); ok {
			packet = append(binary.BigEndian.AppendUint32(packet, uint32(len(text))), text...)
		} else {
			packet = binary.BigEndian.AppendUint32(packet, uint32(field.(int)))
		}
	}
	binary.BigEndian.PutUint32(packet, uint32(len(packet)-4))
	return packet
}

func newSFTPMessage(packetType byte, fields ...any) protocol.Message {
	return protocol.Message{Kind: KindSFTP, Data: encodeSFTP(packetType, fields...)}
}

func replaceTestValue(value protocol.Value) []byte {
	return []byte(strings.NewReplacer("old", "newer", "1000", "2000", "6161", "626262").Replace(string(value.Data)))
}

func TestRewrite(t *testing.T) {
	const enter, translated = protocol.Interactive | protocol.Submit, protocol.Submit | protocol.Translated
	newMessage := func(kind protocol.Kind, flags protocol.Flags, data, command string) protocol.Message {
		return protocol.Message{Kind: kind, Flags: flags, Data: []byte(data), Command: command}
	}
	for name, pair := range map[string][2]protocol.Message{
		"exec":        {newMessage(KindExec, protocol.Submit, "rm old", "rm old"), newMessage(KindExec, translated, "rm newer", "rm newer")},
		"script line": {newMessage(KindData, protocol.Submit, "old\n", "old"), newMessage(KindData, translated, "newer\n", "newer")},
		"Enter":       {newMessage(KindData, enter, "\r", "old"), newMessage(KindData, enter|translated, "\r", "newer")},
		"unchanged":   {newMessage(KindData, enter, "\r", "id"), newMessage(KindData, enter, "\r", "id")},
		"stderr":      {newMessage(KindStderr, 0, "old", ""), newMessage(KindStderr, 0, "newer", "")},
		"opaque":      {newMessage(KindData, protocol.Opaque, "old", ""), newMessage(KindData, protocol.Opaque, "old", "")},
		"rename":      {newSFTPMessage(sftpExtended, "posix-rename@openssh.com", "old", "old/x"), newSFTPMessage(sftpExtended, "posix-rename@openssh.com", "newer", "newer/x")},
		"write":       {newSFTPMessage(sftpWrite, "aa", 0, 1000, "old"), newSFTPMessage(sftpWrite, "bbb", 0, 1000, "old")},
		"file data":   {newSFTPMessage(sftpData, "old"), newSFTPMessage(sftpData, "old")},
		"listing":     {newSFTPMessage(sftpName, 1, "old", "-rw old", 9, 0, 1000, 1000, 7), newSFTPMessage(sftpName, 1, "newer", "-rw newer", 9, 0, 1000, 2000, 7)},
		"truncated":   {newSFTPMessage(sftpRename, "old"), newSFTPMessage(sftpRename, "old")},
	} {
		if diff := cmp.Diff(pair[1], Codec{}.Rewrite(protocol.Input, pair[0], replaceTestValue)); diff != "" {
			t.Errorf("%s (-expected +actual):\n%s", name, diff)
		}
	}
}

func TestSFTPCommands(t *testing.T) {
	var tracker SFTPTracker
	for _, step := range []struct {
		packet  []byte
		flags   protocol.Flags
		command string
	}{
		{encodeSFTP(sftpOpen, "/a", 1, 0), protocol.Submit, "sftp get /a"},
		{encodeSFTP(sftpOpen, "/b", 0x1a, 4, 0o644), protocol.Submit, "sftp put /b"},
		{encodeSFTP(sftpWrite, "h", 0, 0, "data"), protocol.Opaque, ""},
		{encodeSFTP(sftpFsetstat, "h", 4, 0o100755), protocol.Submit, "sftp chmod 755 /b"},
		{encodeSFTP(sftpClose, "h"), 0, ""},
		{encodeSFTP(sftpRename, "/b", "/c"), protocol.Submit, "sftp rename /b /c"},
		{encodeSFTP(sftpStat, "/c"), 0, ""},
	} {
		if request := tracker.NewRequest(1, step.packet); request.Flags != step.flags || request.Command != step.command {
			t.Errorf("flags %d and command %q, expected %d and %q", request.Flags, request.Command, step.flags, step.command)
		}
		tracker.ObserveReply(encodeSFTP(sftpHandle, "h"))
	}
}

func FuzzSFTP(f *testing.F) {
	for chunkSize := range uint8(8) {
		f.Add(slices.Concat(encodeSFTP(sftpOpen, "old", 2, 12, 0o644, 1000, 1000), encodeSFTP(sftpHandle, "aa"),
			encodeSFTP(sftpName, 1, "old", "old", 1<<31, 1, "name", "value"), encodeSFTP(sftpExtended, "copy-data", "aa", 0, 0, 0, 0, "aa")), chunkSize)
	}
	f.Fuzz(func(t *testing.T, stream []byte, chunkSize uint8) {
		packets := cutPackets(stream, len(stream)+1)
		if diff := cmp.Diff(packets, cutPackets(stream, 1+int(chunkSize))); diff != "" {
			t.Fatalf("packets depend on the split:\n%s", diff)
		}
		var tracker SFTPTracker
		for _, packet := range packets {
			original := bytes.Clone(packet)
			tracker.ObserveReply(NewSFTPReply(1, packet).Data)
			rewritten := Codec{}.Rewrite(protocol.Input, tracker.NewRequest(1, packet), replaceTestValue)
			before, wasValid := parseSFTP(packet)
			after, isValid := parseSFTP(rewritten.Data)
			if !bytes.Equal(packet, original) || wasValid != isValid || len(before.values) != len(after.values) {
				t.Fatalf("packet %x became %x and was rewritten to %x", original, packet, rewritten.Data)
			}
		}
	})
}

func cutPackets(stream []byte, chunkSize int) (packets [][]byte) {
	var framer SFTPFramer
	for chunk := range slices.Chunk(stream, chunkSize) {
		for len(chunk) > 0 {
			packet, rest, err := framer.CutPacket(chunk)
			if err != nil {
				return packets
			}
			if chunk = rest; packet != nil {
				packets = append(packets, packet)
			}
		}
	}
	return packets
}
