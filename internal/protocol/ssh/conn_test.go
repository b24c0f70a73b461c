package ssh

import (
	"bytes"
	"errors"
	"net"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"decoysplice/internal/base/snapshot"
	"decoysplice/internal/base/testenv"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/shell"
	"decoysplice/internal/protocol/ssh/packet"
	"decoysplice/internal/protocol/ssh/sshtest"
	"decoysplice/internal/protocol/ssh/wire"
)

const scriptLine = protocol.Continue | protocol.Submit | protocol.Script

func TestScriptIsSplitIntoLinesAtAnySplit(t *testing.T) {
	for packetSize := 1; packetSize < 12; packetSize++ {
		s := startSession(t)
		s.startProgram(0, 0, "exec", "/bin/bash -s")
		for chunk := range slices.Chunk([]byte("id\n\nuname -a"), packetSize) {
			s.sendPackets(encode(wire.ChannelData, 0, chunk))
		}
		s.sendPackets(encode(wire.ChannelEOF, 0))
		s.expectInputs(newMessage(shell.KindData, scriptLine, "id\n", "id"), newMessage(shell.KindData, scriptLine, "\n", ""),
			newMessage(shell.KindData, scriptLine, "uname -a", "uname -a"), newMessage(shell.KindEOF, protocol.Continue|protocol.Script, "", ""))
	}
}

func TestShellCommandPattern(t *testing.T) {
	for command, expected := range map[string]bool{
		"sh": true, "/usr/bin/env bash -l": true, "sudo bash -s -- a": true, "/bin/busybox ash": true,
		"cd /tmp && bash": true, "bash 2>&1": true, "LANG=C bash -s": true, "umask 077; cd /; sh >/dev/null 2>&1": true, "cat > f && bash": false, "bash < f": false,
		"sh file": false, "bash -c cat": false, "ssh": false, "cat > sh": false, "scp -t /tmp": false,
	} {
		if actual := shell.IsShellCommand(command); actual != expected {
			t.Errorf("%q is a shell: %t, expected %t", command, actual, expected)
		}
	}
}

func TestTerminalInputs(t *testing.T) {
	s := startSession(t)
	s.sendPackets(encodeOpen(0, 0), encodeRequest(0, "pty-req", "xterm", 80, 24, 0, 0, ""), encodeRequest(0, "env", "LANG", "C"),
		encodeRequest(0, "env", "PATH", "/tmp"), encodeRequest(0, "shell"), encode(wire.ChannelData, 0, "lx\x7fs\rw"),
		encodeRequest(0, "window-change", 120, 40, 0, 0), encodeRequest(0, "signal", "INT"), encode(wire.ChannelClose, 0))
	s.expectInputs(
		newMessage(shell.KindSetup, protocol.Continue, `{"environment":["LANG=C"],"terminal":{"term":"xterm","size":{"columns":80,"rows":24}}}`, ""),
		newMessage(shell.KindShell, 0, "", ""),
		newMessage(shell.KindData, protocol.Interactive|protocol.Opaque, "lx\x7fs", ""),
		newMessage(shell.KindData, protocol.Interactive|protocol.Submit, "\r", "ls"),
		newMessage(shell.KindData, protocol.Interactive|protocol.Opaque, "w", ""),
		newMessage(shell.KindResize, protocol.Continue, `{"columns":120,"rows":40}`, ""),
		newMessage(shell.KindSignal, protocol.Continue, "INT", ""),
		newMessage(shell.KindClose, protocol.Continue, "", ""))
}

func TestEOFBeforeProgram(t *testing.T) {
	s := startSession(t)
	s.sendPackets(encodeOpen(0, 0), encode(wire.ChannelEOF, 0), encodeRequest(0, "exec", "cat"))
	s.expectInputs(newMessage(shell.KindSetup, protocol.Continue, "{}", ""), newMessage(shell.KindExec, protocol.Submit, "cat", "cat"),
		newMessage(shell.KindEOF, protocol.Continue, "", ""))
}

func TestOnlyDirectForwardingReachesTheDecoy(t *testing.T) {
	s := startSession(t)
	s.sendPackets(encode(wire.GlobalRequest, "tcpip-forward", true, "", 80), encode(wire.ChannelOpen, "direct-tcpip", 1, 1, 1, "example.test", 25, "", 1),
		encodeOpen(0, 0), encodeRequest(1, "auth-agent-req@openssh.com"), encodeRequest(1, "x11-req"), encodeRequest(1, "unknown"),
		encodeRequest(1, "subsystem", "netconf"), encodeRequest(1, "shell"))
	setup := newMessage(shell.KindSetup, protocol.Continue, "{}", "")
	s.expectInputs(setup, newMessage(shell.KindForward, 0, "example.test:25", ""))
	setup.Channel++
	s.expectInputs(setup)
	expected := []event.Refusal{
		{Request: "tcpip-forward", Detail: ":80"}, {Request: "direct-tcpip", Detail: "example.test:25", Originator: ":1"},
		{Request: "auth-agent-req@openssh.com"}, {Request: "x11-req"}, {Request: "unknown"}, {Request: "subsystem", Detail: "netconf"},
	}
	if actual := sshtest.ListEvents[event.Refusal](s.host); !slices.Equal(actual, expected) {
		t.Errorf("refusals %v, expected %v", actual, expected)
	}
}

func TestBatchIsOneWriteAndEndsTheChannel(t *testing.T) {
	s := startSession(t)
	s.startProgram(0, 100, "exec", "id")
	socket := s.server.conn.(*recordingConn)
	socket.writeCount.Store(0)
	testenv.RequireNoError(t, s.server.Write(newMessage(shell.KindData, 0, "out", ""), newMessage(shell.KindEOF, 0, "", ""),
		newMessage(shell.KindExitStatus, 0, "0", ""), newMessage(shell.KindClose, protocol.End, "", "")))
	if count := socket.writeCount.Load(); count != 1 {
		t.Errorf("%d writes, expected 1", count)
	}
	s.receiveReply(wire.ChannelClose)
	s.sendPackets(encode(wire.ChannelClose, 0), encodeOpen(0, 0), encodeRequest(0, "shell"))
	if input := s.readInput(); input.Kind != shell.KindSetup || input.Channel != 2 {
		t.Errorf("input %+v, expected the setup of channel 2", input)
	}
}

func TestInputWindowFollowsConsume(t *testing.T) {
	s := startSession(t)
	s.startProgram(0, 0, "exec", "cat")
	const packetCount = inputWindowSize / maxChannelPacketSize
	payloads := slices.Repeat([][]byte{encode(wire.ChannelData, 0, make([]byte, maxChannelPacketSize))}, packetCount+1)
	result := runAsync(func() error { return s.client.SendPackets(append(payloads, encode(wire.ChannelEOF, 0))...) })
	var input protocol.Message
	for range packetCount {
		input = s.readInput()
	}
	s.expectInputs(newMessage(shell.KindEOF, protocol.Continue, "", "")) // The packet beyond the window is dropped.
	testenv.RequireNoError(t, <-result)
	s.receiveReply(wire.ChannelSuccess)
	s.server.Consume(input)
	s.server.Consume(input)
	if fields := s.receiveReply(wire.ChannelWindowAdjust); !bytes.Equal(fields, encode(0, 0, windowGrantSize)[1:]) {
		t.Errorf("window adjustment %x, expected %d bytes", fields, windowGrantSize)
	}
}

func TestStalledChannelDoesNotBlockOthers(t *testing.T) {
	const chunkSize, outputSize = 64 << 10, 32 << 20
	s := startSession(t)
	s.startProgram(0, 0, "exec", "yes")
	s.startProgram(1, 100, "exec", "id")
	runAsync(s.consumeInputs)
	for range outputSize / chunkSize {
		testenv.RequireNoError(t, s.server.Write(newMessage(shell.KindData, 0, strings.Repeat("y", chunkSize), "")))
	}
	testenv.RequireNoError(t, s.server.Write(newMessage(shell.KindExitStatus, 0, "0", ""), protocol.Message{Channel: 2, Kind: shell.KindData, Data: []byte("uid")}))
	if !s.server.HasBacklog(1) || s.server.HasBacklog(2) {
		t.Error("expected a backlog on channel 1 only")
	}
	if fields := s.receiveReply(wire.ChannelData); !bytes.HasSuffix(fields, []byte("uid")) {
		t.Errorf("data %.20q, expected that of the second channel", fields)
	}
	s.sendPackets(encode(wire.ChannelWindowAdjust, 0, outputSize))
	for receivedSize := 0; receivedSize < outputSize; {
		receivedSize += bytes.Count(s.receiveReply(wire.ChannelData), []byte("y"))
	}
	if fields := s.receiveReply(wire.ChannelRequest); !bytes.Equal(fields, encode(0, 0, "exit-status", false, 0)[1:]) {
		t.Errorf("request %q, expected exit status 0", fields)
	}
}

func TestTinyPacketsAreWrittenInBoundedBatches(t *testing.T) {
	const outputSize = 200_000
	s := startSession(t)
	s.sendPackets(encode(wire.ChannelOpen, "session", 0, outputSize, 1), encodeRequest(0, "shell"))
	s.readInput()
	socket := s.server.conn.(*recordingConn)
	socket.writeCount.Store(0)
	result := runAsync(func() error {
		return s.server.Write(newMessage(shell.KindData, 0, strings.Repeat("y", outputSize), ""))
	})
	wireSize := 0
	for range outputSize {
		s.receiveReply(wire.ChannelData)
		wireSize += len(s.client.LastPacket)
	}
	testenv.RequireNoError(t, <-result)
	if count := int(socket.writeCount.Load()); count < wireSize/maxBatchSize {
		t.Errorf("%d bytes in %d writes, expected at most %d in each", wireSize, count, maxBatchSize)
	}
}

func TestCloseUnblocksWrite(t *testing.T) {
	s := startSession(t)
	s.startProgram(0, 0, "exec", "yes")
	result := runAsync(func() error {
		return s.server.Write(newMessage(shell.KindData, 0, strings.Repeat("y", maxBacklogSize), ""))
	})
	s.receiveReply(wire.ChannelSuccess)
	s.server.Close()
	if err := <-result; !errors.Is(err, net.ErrClosed) {
		t.Errorf("Write with a closed window returned %v, expected %v", err, net.ErrClosed)
	}
}

func TestReadWaitsForConsumeAtTheLimit(t *testing.T) {
	s := startSession(t)
	s.sendPackets(encodeOpen(0, 0), encodeRequest(0, "pty-req", "xterm", 80, 24, 0, 0, ""), encodeRequest(0, "shell"))
	// Each yank and Enter expands two bytes to a command of 30,000.
	runAsync(func() error {
		return s.client.SendPackets(encode(wire.ChannelData, 0, strings.Repeat("x", 30000)+"\x15"), encode(wire.ChannelData, 0, strings.Repeat("\x19\r", 5000)))
	})
	for size := 0; size <= maxUnconsumedSize; {
		size += s.readInput().Size()
	}
	time.AfterFunc(50*time.Millisecond, func() { s.server.Close() })
	if input, err := s.server.Read(); err == nil {
		t.Errorf("Read returned %d more bytes past the limit", input.Size())
	}
}

func TestOversizedSFTPPacketEndsTheChannel(t *testing.T) {
	s := startSession(t)
	s.startProgram(0, 0, "subsystem", "sftp")
	s.sendPackets(encode(wire.ChannelData, 0, "\x00\x04\x00\x01"))
	s.expectInputs(newMessage(shell.KindClose, protocol.Continue, "", ""))
	runAsync(s.consumeInputs)
	if fields := s.receiveReply(wire.ChannelRequest); !bytes.Equal(fields, encode(0, 0, "exit-status", false, 11)[1:]) {
		t.Errorf("request %q, expected exit status 11", fields)
	}
}

func TestUnfinishedRekeyLimitsReplies(t *testing.T) {
	s := startSession(t)
	requests := slices.Repeat([][]byte{encode(wire.GlobalRequest, keepaliveRequest, true)}, maxDeferredSize/4)
	s.sendPackets(sshtest.EncodeKexInit(sshtest.PlainMethods, "aes128-ctr", false))
	runAsync(func() error { return s.client.SendPackets(requests...) })
	if err := s.consumeInputs(); !strings.Contains(err.Error(), "replies during a key exchange") {
		t.Errorf("error %v, expected the limit on deferred replies", err)
	}
}

func TestResumeWithinPacket(t *testing.T) {
	for _, cipher := range packet.Ciphers {
		clientSocket, serverSocket := createSocketPair(t)
		s := logIn(t, clientSocket, serverSocket, cipher)
		s.startProgram(0, 2, "subsystem", "sftp")
		testenv.RequireNoError(t, s.server.Write(newMessage(shell.KindSFTP, 0, "backlog", "")))
		request := string(encode(0, encode(13, 1, "/tmp/file"))[1:])
		data := s.client.SealPackets(encode(wire.ChannelData, 0, request[:7]), encode(wire.ChannelData, 0, request[7:]))
		_, _ = clientSocket.Write(data[:len(data)-5])
		testenv.WaitUntil(t, "a partial packet is buffered", func() bool {
			testenv.RequireNoError(t, serverSocket.SetReadDeadline(time.Now().Add(10*time.Millisecond)))
			_, err := s.server.Read()
			return errors.Is(err, os.ErrDeadlineExceeded) && len(s.server.unread) > 0
		})
		testenv.RequireNoError(t, serverSocket.SetReadDeadline(time.Now().Add(time.Minute)))

		externals := protocol.NameExternals(serverSocket, s.host)
		encoded, err := snapshot.Encode(&s.server, externals)
		testenv.RequireNoError(t, err)
		testenv.RequireNoError(t, snapshot.Decode(encoded, &s.server, externals))
		_, _ = clientSocket.Write(data[len(data)-5:])
		s.expectInputs(newMessage(shell.KindSFTP, protocol.Submit, request, "sftp rm /tmp/file"))
		runAsync(s.consumeInputs)
		s.receiveReply(wire.ChannelData)
		if fields := s.receiveReply(wire.ChannelData, encode(wire.ChannelWindowAdjust, 0, 100)); string(fields[8:]) != "cklog" {
			t.Errorf("%s: data %q, expected the rest of the backlog", cipher.Name, fields)
		}
	}
}

func TestSFTPWindowIsGrantedWithAReplyOrWhenHalfUsed(t *testing.T) {
	request := encode(wire.ChannelData, 0, encode(0, make([]byte, maxChannelPacketSize-4))[1:])
	for requestCount, needsReply := range map[int]bool{4: true, inputWindowSize / maxChannelPacketSize / 2: false} {
		s := startSession(t)
		s.startProgram(0, 100, "subsystem", "sftp")
		for range requestCount {
			s.sendPackets(request)
			s.server.Consume(s.readInput())
		}
		s.receiveReply(wire.ChannelSuccess)
		if needsReply {
			if size := s.server.Channels[0].ConsumedSize; size != requestCount*maxChannelPacketSize {
				t.Errorf("%d bytes await a grant, expected all", size)
			}
			testenv.RequireNoError(t, s.server.Write(newMessage(shell.KindSFTP, protocol.End, "reply", "")))
		}
		s.receiveReply(wire.ChannelWindowAdjust)
	}
}
