package ssh

import (
	"errors"
	"fmt"
	"io"
	"math"
	"strconv"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
	"decoysplice/internal/protocol/ssh/wire"
)

// maxBacklogSize blocks Write, and so all channels. It is above the sum of what their
// credits permit, so that only a decoy that ignores those can reach it.
const maxBacklogSize = 48 << 20

// maxDiscardedSize bounds the replies that follow the end of the client's input.
const maxDiscardedSize = 4 * inputWindowSize

func (c *serverConn) Write(messages ...protocol.Message) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.err != nil {
		return c.discardOutputs(messages)
	}
	for _, message := range messages {
		channel := c.findLiveChannel(message.Channel)
		if channel == nil {
			continue
		}
		if message.Kind == shell.KindSFTP {
			channel.Stdin.Tracker.ObserveReply(message.Data)
			c.releaseWindow(channel, 0)
		}
		if channel.Mode == modeInteractive && !channel.IsEnded {
			channel.Stdin.Keyboard.ObserveOutput(message, channel.Setup.Terminal.Size, c.host)
		}
		c.sendOutput(channel, message)
	}
	c.removeClosedChannels()
	c.rekeyIfDue()
	err := c.flushOutput()
	if err == nil {
		err = c.waitForBacklog()
	}
	if errors.Is(err, io.EOF) { // Both release the mutex, so the client's input may have ended meanwhile.
		return c.discardOutputs(messages)
	}
	return err
}

// discardOutputs returns c.err, which ends the session, unless the client has ended its input
// and only SFTP channels have output. Further requests may then still wait for the decoy.
func (c *serverConn) discardOutputs(messages []protocol.Message) error {
	hasOtherOutput := false
	for _, message := range messages {
		channel := c.findLiveChannel(message.Channel)
		hasOtherOutput = hasOtherOutput || channel != nil && channel.Mode != modeSFTP
		c.discardedSize += message.Size()
	}
	if !hasOtherOutput && errors.Is(c.err, io.EOF) && c.discardedSize <= maxDiscardedSize {
		return nil
	}
	return c.err
}

func (c *serverConn) waitForBacklog() error {
	for c.err == nil && c.sumBacklogs() > maxBacklogSize {
		c.changed.Wait()
	}
	return c.err
}

func (c *serverConn) sumBacklogs() (size int) {
	for _, channel := range c.Channels {
		size += channel.BacklogSize
	}
	return size
}

// GetBufferedSize implements protocol.Buffered.
func (c *serverConn) GetBufferedSize() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.sumBacklogs() + len(c.unwritten) + len(c.unread)
}

// HasBacklog implements protocol.FlowController.
func (c *serverConn) HasBacklog(number uint32) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	channel := c.findLiveChannel(number)
	return channel != nil && len(channel.Backlog) > 0
}

// sendOutput sends message, or appends to the backlog what cannot be sent yet.
func (c *serverConn) sendOutput(channel *channel, message protocol.Message) {
	if message.Kind == shell.KindClose {
		// The client may never answer the close, so the large buffers are released now.
		channel.IsEnded, channel.Stdin, channel.Setup.Environment = true, stdinState{}, nil
	}
	if len(channel.Backlog) == 0 && c.encodeOutput(channel, &message) {
		return
	}
	message = protocol.Message{Kind: message.Kind, Data: message.Data}
	channel.Backlog = append(channel.Backlog, message)
	channel.BacklogSize += message.Size()
}

func (c *serverConn) sendBacklogs() {
	for _, channel := range c.Channels {
		previousSize := channel.BacklogSize
		for len(channel.Backlog) > 0 {
			head := &channel.Backlog[0]
			channel.BacklogSize -= head.Size()
			if !c.encodeOutput(channel, head) {
				channel.BacklogSize += head.Size()
				break
			}
			*head, channel.Backlog = protocol.Message{}, channel.Backlog[1:]
		}
		if channel.BacklogSize == previousSize {
			continue
		}
		c.changed.Broadcast()
		if observer, ok := c.host.(protocol.BacklogObserver); ok && len(channel.Backlog) == 0 {
			observer.HandleBacklogSent()
		}
	}
	c.removeClosedChannels()
}

// encodeOutput sends as much of message as it can, and removes that from its Data.
func (c *serverConn) encodeOutput(channel *channel, message *protocol.Message) (isComplete bool) {
	if channel.IsCloseSent || c.isOutputSuspended() {
		return channel.IsCloseSent
	}
	if channel.IsConnecting {
		c.finishForwardOpen(channel, *message)
		return true
	}
	switch message.Kind {
	case shell.KindData, shell.KindStderr, shell.KindSFTP:
		// After eow@openssh.com, a client grants no window. A program on a terminal gets no SIGPIPE, and must block.
		isDiscarded := channel.IsOutputClosed && message.Kind != shell.KindStderr && channel.Setup.Terminal == nil
		if !channel.IsCloseReceived && !isDiscarded {
			message.Data = c.sendData(channel, message.Data, message.Kind == shell.KindStderr)
			return len(message.Data) == 0
		}
	case shell.KindEOF:
		if !channel.IsCloseReceived {
			c.sendPacket(c.startChannelPacket(wire.ChannelEOF, channel))
		}
	case shell.KindExitStatus:
		status, err := strconv.ParseUint(string(message.Data), 10, 8)
		if err != nil {
			status = math.MaxUint8
		}
		c.sendPacket(c.startNotification(channel, "exit-status").AppendUint32(uint32(status)))
	case shell.KindExitSignal:
		c.sendPacket(c.startNotification(channel, "exit-signal").AppendText(formatSignalName(string(message.Data))).
			AppendBool(false).AppendText("").AppendText(""))
	case shell.KindClose:
		c.sendPacket(c.startChannelPacket(wire.ChannelClose, channel))
		channel.IsCloseSent = true
	}
	return true
}

func (c *serverConn) startNotification(channel *channel, name string) wire.Buffer {
	return c.startChannelPacket(wire.ChannelRequest, channel).AppendText(name).AppendBool(false)
}

// formatSignalName replaces a name that RFC 4254 does not list, as sshd does.
func formatSignalName(name string) string {
	switch name {
	case "ABRT", "ALRM", "FPE", "HUP", "ILL", "INT", "KILL", "PIPE", "QUIT", "SEGV", "TERM", "USR1", "USR2":
		return name
	default:
		return "SIG@openssh.com"
	}
}

func (c *serverConn) sendData(channel *channel, data []byte, isStderr bool) (rest []byte) {
	const stderrDataType = 1
	for {
		size := min(len(data), channel.OutputWindow, channel.OutputPacketSize, maxChannelPacketSize)
		switch {
		case size == 0 || len(c.unwritten) >= maxBatchSize:
			return data
		case isStderr:
			c.sendPacket(c.startChannelPacket(wire.ChannelExtendedData, channel).AppendUint32(stderrDataType).AppendBytes(data[:size]))
		default:
			c.sendPacket(c.startChannelPacket(wire.ChannelData, channel).AppendBytes(data[:size]))
		}
		channel.OutputWindow, data = channel.OutputWindow-size, data[size:]
	}
}

func (c *serverConn) handleWindowAdjust(fields *wire.Reader) error {
	localID, err := c.readChannelID(fields, "window adjust")
	channel := c.findChannelByID(localID)
	if err != nil || channel == nil {
		return err
	}
	channel.OutputWindow += int(fields.ReadUint32())
	if fields.CheckEnd() != nil {
		return c.sendDisconnect("Invalid window adjust message")
	}
	if channel.OutputWindow > math.MaxUint32 {
		return fmt.Errorf("window %d of channel %d overflows", channel.OutputWindow, localID)
	}
	c.sendBacklogs()
	return nil
}
