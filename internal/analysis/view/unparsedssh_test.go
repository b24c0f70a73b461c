package view

import (
	"encoding/json"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/capture/capturetest"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/ssh/packet"
	sshwire "decoysplice/internal/protocol/ssh/wire"
)

func TestCompressedDataIsVisitedInBoundedPieces(t *testing.T) {
	const packetCount, dataSize = 200, 250_000
	keys := packet.Keys{Cipher: "aes128-gcm@openssh.com", HasCompression: true, Key: make([]byte, 16), IV: make([]byte, 12)}
	secret, err := json.Marshal(map[string]any{"version": 1, "input": keys})
	testenv.RequireNoError(t, err)
	client, wireBytes := packet.NewCleartextStream(), []byte("SSH-2.0-test\r\n")
	sendPayload := func(payload []byte) {
		wireBytes = append(wireBytes, client.SealPacket(append(make([]byte, packet.HeaderSize), payload...), 0)...)
	}
	sendPayload([]byte{sshwire.NewKeys})
	testenv.RequireNoError(t, client.ChangeKeys(keys, false))
	sendPayload([]byte{sshwire.Ignore})
	client.IsAuthenticated = true
	for range packetCount {
		sendPayload(sshwire.Buffer{sshwire.ChannelExtendedData}.AppendUint32(0).AppendUint32(1).AppendBytes(make([]byte, dataSize)))
	}

	cluster := capturetest.StartCluster(t, capturetest.Options{Machines: []string{"a", "b"}})
	w, id := cluster.NewWriter("proxy-1"), record.NewSessionID()
	stream := w.OpenStream(id)
	stream.AppendEvent(connect)
	stream.AppendEvent(event.Client{})
	stream.AppendEvent(event.Secret{Format: "ssh-keys", Data: secret})
	stream.AppendEvent(event.Secret{Format: "ssh-keys", Data: []byte(`{"version": 1, "login_packet_count": 1}`)})
	stream.AppendWire(wireBytes)
	stream.AppendEvent(event.Close{})
	testenv.RequireNoError(t, w.Flush(t.Context()))

	totalSize, largestSize := 0, 0
	testenv.RequireNoError(t, Session{Log: cluster.NewReader(), ID: id, Protocol: "ssh"}.ReadEntries(t.Context(), func(entry Entry) error {
		totalSize, largestSize = totalSize+len(entry.Unparsed), max(largestSize, len(entry.Unparsed))
		return nil
	}))
	if totalSize != packetCount*dataSize || largestSize > maxUnmatchedSize+dataSize {
		t.Errorf("%d bytes came in pieces of up to %d, expected %d in pieces of up to %d", totalSize, largestSize, packetCount*dataSize, maxUnmatchedSize+dataSize)
	}
}
