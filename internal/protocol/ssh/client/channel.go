package client

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/crypto/ssh"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
	"decoysplice/internal/protocol/ssh/wire"
)

const (
	initialReadSize = 4 << 10
	maxReadSize     = 64 << 10
)

// channel is one session channel. Errors of its writes are ignored: they mean
// that the channel or the connection has ended, which receiveOutput reports.
type channel struct {
	conn   *clientConn
	stream ssh.Channel
	start  protocol.Message
	input  *shell.InputQueue

	outputMutex sync.Mutex
	hasEnded    bool
}

func encodeSize(fields wire.Buffer, size shell.Size) wire.Buffer {
	return fields.AppendUint32(size.Columns).AppendUint32(size.Rows).AppendUint32(0).AppendUint32(0)
}

func (c *channel) sendRequest(name string, fields wire.Buffer) {
	_, _ = c.stream.SendRequest(name, false, fields)
}

func (c *channel) createInputQueue() {
	c.input = shell.NewInputQueue(c.stream, c.conn.credits, func() { _ = c.stream.CloseWrite() },
		func(isPaused bool) { c.emitOutput(protocol.NewInputPause(c.start.Channel, isPaused)) })
}

func (c *channel) startProgram(setup shell.Setup) {
	c.createInputQueue()
	if terminal := setup.Terminal; terminal != nil {
		c.sendRequest("pty-req", encodeSize(wire.Buffer{}.AppendText(terminal.Term), terminal.Size).AppendBytes(terminal.Modes))
	}
	command := string(c.start.Data)
	for _, variable := range setup.Environment {
		name, value, _ := strings.Cut(variable, "=")
		if name == shell.OriginalCommandVariable && c.start.Kind == shell.KindExec { // sshd does not accept it.
			command = "export " + name + "='" + strings.ReplaceAll(value, "'", `'\''`) + "'; " + command
			continue
		}
		c.sendRequest("env", wire.Buffer{}.AppendText(name).AppendText(value))
	}
	name, fields := "exec", wire.Buffer{}.AppendText(command)
	switch c.start.Kind {
	case shell.KindShell:
		name, fields = "shell", nil
	case shell.KindSubsystem:
		name = "subsystem"
	}
	// Some emulators close the channel before they confirm; its output still counts.
	if isAccepted, _ := c.stream.SendRequest(name, true, fields); !isAccepted {
		c.stream.Close()
	}
}

func (c *channel) sendInput(input protocol.Message) {
	switch input.Kind {
	case shell.KindData, shell.KindSFTP:
		c.input.Push(input.Data)
	case shell.KindEOF:
		c.input.PushEOF()
	case shell.KindSignal:
		c.sendRequest("signal", wire.Buffer{}.AppendBytes(input.Data))
	case shell.KindResize:
		var size shell.Size
		if json.Unmarshal(input.Data, &size) == nil {
			c.sendRequest("window-change", encodeSize(nil, size))
		}
	case shell.KindCloseOutput:
		c.sendRequest("eow@openssh.com", nil)
	case shell.KindClose:
		c.answerClose()
	}
}

// answerClose does not wait for sshd, which answers only when the program exits.
func (c *channel) answerClose() {
	c.conn.mutex.Lock()
	defer c.conn.mutex.Unlock()
	if c.conn.channels != nil {
		c.conn.receivers.Go(func() {
			c.input.WaitUntilDrained() // writes fail once the connection has ended
			c.emitOutput(protocol.Message{Kind: shell.KindClose, Flags: protocol.End})
			c.stream.Close()
		})
	}
}

func (c *channel) emitOutput(output protocol.Message) {
	c.outputMutex.Lock()
	defer c.outputMutex.Unlock()
	if c.hasEnded {
		return
	}
	output.Channel, c.hasEnded = c.start.Channel, output.Kind == shell.KindClose
	if c.conn.credits.ChargeOutput(output) {
		c.conn.queueOutput(protocol.NewCredit(output.Channel))
	}
	c.conn.queueOutput(output)
}

// markTruncated ends the output without KindClose.
func (c *channel) markTruncated() {
	c.outputMutex.Lock()
	defer c.outputMutex.Unlock()
	c.hasEnded = true
	c.conn.isTruncated.Store(true)
}

// receiveOutput reports the end of the channel in the order that package shell
// specifies, whereas the order of sshd varies.
func (c *channel) receiveOutput(requests <-chan *ssh.Request) {
	if c.start.Kind == shell.KindSubsystem {
		c.emitOutput(protocol.EndMarker(c.start.Channel))
	}
	var exit *protocol.Message
	var stderrReader, requestReader sync.WaitGroup
	requestReader.Go(func() { exit = receiveExit(requests) })
	stderrReader.Go(func() { c.relayStream(c.stream.Stderr(), shell.KindStderr, 0) })
	switch {
	case c.start.Kind == shell.KindSubsystem:
		c.relaySFTP()
	case shell.IsDownloadCommand(c.start.Data):
		c.relayStream(c.stream, shell.KindData, protocol.Opaque)
	default:
		c.relayStream(c.stream, shell.KindData, 0)
	}
	stderrReader.Wait()
	isTruncated := func() bool {
		if !c.conn.socket.hasEnded.Load() {
			return false
		}
		requestReader.Wait()
		return exit == nil
	}
	if !isTruncated() {
		c.emitOutput(protocol.Message{Kind: shell.KindEOF})
	}
	if requestReader.Wait(); isTruncated() {
		c.markTruncated()
		return
	}
	if exit != nil {
		c.emitOutput(*exit)
	}
	c.emitOutput(protocol.Message{Kind: shell.KindClose, Flags: protocol.End})
}

// receiveExit returns the exit status or signal, if any, once the channel closes.
func receiveExit(requests <-chan *ssh.Request) (exit *protocol.Message) {
	for request := range requests {
		switch fields := wire.NewReader(request.Payload); request.Type {
		case "exit-status":
			exit = &protocol.Message{Kind: shell.KindExitStatus, Data: strconv.AppendUint(nil, uint64(fields.ReadUint32()), 10)}
		case "exit-signal":
			exit = &protocol.Message{Kind: shell.KindExitSignal, Data: fields.ReadBytes()}
		}
		_ = request.Reply(false, nil)
	}
	return exit
}

func (c *channel) relayStream(stream io.Reader, kind protocol.Kind, flags protocol.Flags) {
	c.readChunks(stream, func(data []byte) {
		c.emitOutput(protocol.Message{Kind: kind, Flags: flags | protocol.Stream, Data: bytes.Clone(data)})
	})
}

func (c *channel) relaySFTP() {
	var framer shell.SFTPFramer
	c.readChunks(c.stream, func(data []byte) {
		for len(data) > 0 {
			packet, rest, err := framer.CutPacket(data)
			if data = rest; err != nil {
				c.stream.Close()
			} else if packet != nil {
				c.emitOutput(shell.NewSFTPReply(c.start.Channel, packet))
			}
		}
	})
}

// readChunks reads stream to its end, with a buffer that grows while it fills.
func (c *channel) readChunks(stream io.Reader, handle func([]byte)) {
	for buffer := make([]byte, initialReadSize); ; {
		c.conn.credits.WaitForCredit(context.Background(), c.start.Channel) // rejectChannels ends the wait
		count, err := stream.Read(buffer)
		if count > 0 {
			handle(buffer[:count])
		}
		if err != nil {
			return
		}
		if count == len(buffer) && count < maxReadSize {
			buffer = make([]byte, maxReadSize)
		}
	}
}
