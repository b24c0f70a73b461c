package ssh

import (
	"fmt"
	"math"
	"strconv"
	"time"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
	"decoysplice/internal/protocol/ssh/wire"
)

// A decoy's channels share one ordered connection, so blocking Write for one
// channel's window blocks them all. Write therefore blocks early only if no other
// channel expects output. Otherwise it buffers up to maxBacklogSize, and then
// ends the channels whose backlog has not moved for the stall timeout.
const (
	usualBacklogSize    = 128 << 10
	maxBacklogSize      = 16 << 20
	defaultStallTimeout = 5 * time.Second
)

func (c *serverConn) Write(messages ...protocol.Message) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.err != nil {
		return c.err
	}
	for _, message := range messages {
		channel := c.findLiveChannel(message.Channel)
		if channel == nil {
			continue
		}
		if isPaused, ok := shell.ParseInputPause(message); ok {
			c.pauseInput(channel, isPaused)
			continue
		}
		if message.Has(protocol.End) {
			channel.OpenExchangeCount = max(channel.OpenExchangeCount-1, 0)
		}
		if message.Kind == shell.KindSFTP {
			channel.Stdin.Tracker.ObserveReply(message.Data)
			c.releaseWindow(channel, 0)
		}
		c.sendOutput(channel, message)
	}
	c.removeClosedChannels()
	c.rekeyIfDue()
	if err := c.flushOutput(); err != nil {
		return err
	}
	return c.waitForBacklog()
}

func (c *serverConn) waitForBacklog() error {
	for c.err == nil && !c.isFrozen {
		backlogSize, isOutputExpected := 0, false
		for _, channel := range c.Channels {
			backlogSize += channel.BacklogSize
			isOutputExpected = isOutputExpected || channel.OpenExchangeCount > 0 && !channel.IsEnded && len(channel.Backlog) == 0
		}
		switch {
		case backlogSize <= usualBacklogSize || isOutputExpected && backlogSize <= maxBacklogSize:
			return nil
		case !isOutputExpected:
			c.changed.Wait()
		case !c.abortStalledChannels():
			c.waitForChange(c.stallTimeout / 4)
		}
	}
	return c.err
}

func (c *serverConn) waitForChange(timeout time.Duration) {
	timer := time.AfterFunc(timeout, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.changed.Broadcast()
	})
	defer timer.Stop()
	c.changed.Wait()
}

// abortStalledChannels makes their programs appear killed. The client has then
// received a prefix of the output, and no exit status that claims success.
func (c *serverConn) abortStalledChannels() (hasAborted bool) {
	for _, channel := range c.Channels {
		if channel.BacklogSize > usualBacklogSize && time.Since(channel.progressTime) >= c.stallTimeout {
			c.recordRefusal("output", fmt.Sprintf("channel %d did not accept %d bytes within %s", channel.Number, channel.BacklogSize, c.stallTimeout))
			channel.Backlog, channel.BacklogSize, hasAborted = nil, 0, true
			c.abortChannel(channel, shell.KindExitSignal, "KILL")
			c.scheduleFlush()
		}
	}
	return hasAborted
}

// sendOutput sends message, or appends to the backlog what cannot be sent yet.
func (c *serverConn) sendOutput(channel *channel, message protocol.Message) {
	if message.Kind == shell.KindClose {
		// The client may never answer the close, so the large buffers are released now.
		channel.IsEnded, channel.Stdin, channel.Setup.Environment = true, stdinState{}, nil
	}
	if len(channel.Backlog) == 0 {
		if c.encodeOutput(channel, &message) {
			return
		}
		channel.progressTime = time.Now()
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
		if channel.BacklogSize < previousSize {
			channel.progressTime = time.Now()
			c.changed.Broadcast()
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
		if !channel.IsCloseReceived {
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
