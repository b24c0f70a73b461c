package ssh

import (
	"bytes"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
	"decoysplice/internal/protocol/ssh/wire"
)

const (
	inputWindowSize = 64 * maxChannelPacketSize
	// sshd grants what a program has read, which is usually one pipe buffer, once
	// more than three packets of the window are in use.
	windowGrantSize      = 64 << 10
	windowGrantThreshold = inputWindowSize - 3*maxChannelPacketSize
	// badSFTPMessageStatus is the exit status of sftp-server after a framing error.
	badSFTPMessageStatus = "11"
)

// stdinMode is how the data of a channel is split into messages.
type stdinMode uint8

const (
	// modeUnstarted precedes the program. The decoy does not know the channel yet.
	modeUnstarted stdinMode = iota
	// modeOpaque is for a program that is not a shell.
	modeOpaque
	// modeLines is for a shell without a terminal.
	modeLines
	// modeKeys is for a shell with a terminal that was started by an exec request.
	modeKeys
	// modeInteractive is for the login shell with a terminal.
	modeInteractive
	modeSFTP
	// modeForward is for a direct-tcpip channel.
	modeForward
)

// stdinState is what each stdinMode retains between packets.
type stdinState struct {
	PartialLine []byte
	Keyboard    shell.Keyboard
	Framer      shell.SFTPFramer
	Tracker     shell.SFTPTracker
}

// queueInput passes input to Read, unless the decoy has no such channel.
func (c *serverConn) queueInput(channel *channel, input protocol.Message) {
	if channel.Mode == modeUnstarted || channel.IsEnded || channel.IsCloseReceived {
		return
	}
	input.Channel = channel.Number
	c.Inputs = append(c.Inputs, input)
	c.UnconsumedSize += input.Size()
}

func (c *serverConn) queueControl(channel *channel, kind protocol.Kind, data []byte) {
	flags := protocol.Continue
	if kind == shell.KindEOF && channel.Mode == modeLines {
		flags |= protocol.Script
	}
	c.queueInput(channel, protocol.Message{Kind: kind, Flags: flags, Data: data})
}

// handleData ignores data that sshd ignores, such as data beyond the window.
func (c *serverConn) handleData(fields *wire.Reader) error {
	channel, err := c.readChannel(fields, "data")
	if err != nil || channel.Mode == modeUnstarted || channel.IsCloseSent {
		return err
	}
	data := fields.ReadBytes()
	if err := fields.CheckEnd(); err != nil || len(data) > min(maxChannelPacketSize, channel.InputWindow) {
		return err
	}
	if channel.InputWindow -= len(data); channel.HasInputEOF || channel.IsEnded {
		c.releaseWindow(channel, len(data))
	} else {
		c.stdin, c.stdinChannel = data, channel
		c.DataRun.addPacket(channel.Number, c.DataSize, len(data))
	}
	return nil
}

// splitStdin queues at most one message from the start of data.
func (c *serverConn) splitStdin(channel *channel, data []byte) (rest []byte) {
	if channel.IsEnded {
		return nil
	}
	switch channel.Mode {
	case modeLines:
		return c.splitLine(channel, data)
	case modeKeys:
		return c.splitKeys(channel, data, protocol.Continue)
	case modeInteractive:
		return c.splitKeys(channel, data, protocol.Interactive)
	case modeSFTP:
		return c.splitSFTP(channel, data)
	case modeForward:
		c.reportForwardedData(channel, data)
		fallthrough
	default:
		c.queueData(channel, protocol.Continue|protocol.Opaque, bytes.Clone(data), "")
		return nil
	}
}

func (c *serverConn) queueData(channel *channel, flags protocol.Flags, data []byte, command string) {
	c.queueInput(channel, protocol.Message{Kind: shell.KindData, Flags: flags | protocol.Stream, Data: data, Command: command})
}

func (c *serverConn) splitLine(channel *channel, data []byte) (rest []byte) {
	size := min(len(data), shell.MaxLineSize-len(channel.Stdin.PartialLine))
	index := bytes.IndexByte(data[:size], '\n')
	if index >= 0 {
		size = index + 1
	}
	if channel.Stdin.PartialLine = append(channel.Stdin.PartialLine, data[:size]...); index >= 0 || len(channel.Stdin.PartialLine) == shell.MaxLineSize {
		c.submitLine(channel)
	}
	return data[size:]
}

func (c *serverConn) submitLine(channel *channel) {
	if line := channel.Stdin.PartialLine; len(line) > 0 {
		c.queueData(channel, protocol.Continue|protocol.Submit|protocol.Script, line, string(bytes.TrimSuffix(line, []byte("\n"))))
		channel.Stdin.PartialLine = nil
	}
}

func (c *serverConn) splitKeys(channel *channel, data []byte, flags protocol.Flags) (rest []byte) {
	channel.Stdin.Keyboard.Editor.IgnoresBoth = c.IsAddedUser
	input, rest := channel.Stdin.Keyboard.SplitKeys(data, flags)
	c.queueInput(channel, input)
	return rest
}

func (c *serverConn) splitSFTP(channel *channel, data []byte) (rest []byte) {
	packet, rest, err := channel.Stdin.Framer.CutPacket(data)
	if err != nil {
		c.recordRefusal("sftp", err.Error())
		c.abortChannel(channel, shell.KindExitStatus, badSFTPMessageStatus)
	} else if packet != nil {
		c.queueInput(channel, channel.Stdin.Tracker.NewRequest(channel.Number, packet))
	}
	return rest
}

// handleExtendedData discards the data, as sshd does.
func (c *serverConn) handleExtendedData(fields *wire.Reader) error {
	switch channel, err := c.readChannel(fields, "extended data"); {
	case err != nil || channel.Mode == modeUnstarted:
		return err
	case channel.HasInputEOF:
		return c.sendDisconnect("Received extended_data after EOF on channel %d.", channel.LocalID)
	case fields.Len() < 4:
		return c.sendDisconnect("Invalid extended_data message")
	default:
		return nil
	}
}

func (c *serverConn) handleEOF(fields *wire.Reader) error {
	switch channel, err := c.readChannel(fields, "ieof"); {
	case err != nil:
		return err
	case fields.Len() > 0:
		return c.sendDisconnect("Invalid ieof message")
	case !channel.HasInputEOF:
		channel.HasInputEOF = true
		c.submitLine(channel)
		c.queueControl(channel, shell.KindEOF, nil)
	}
	return nil
}

// Consume implements protocol.FlowController.
func (c *serverConn) Consume(input protocol.Message) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.UnconsumedSize > maxUnconsumedSize {
		c.changed.Broadcast()
	}
	c.UnconsumedSize -= input.Size()
	switch channel := c.findLiveChannel(input.Channel); {
	case channel == nil || input.Kind != shell.KindData && input.Kind != shell.KindSFTP:
	case input.Kind == shell.KindSFTP && channel.InputWindow > inputWindowSize/2:
		channel.ConsumedSize += len(input.Data) // The grant travels with the next reply.
	case c.releaseWindow(channel, len(input.Data)):
		c.scheduleFlush()
	}
}

func (c *serverConn) releaseWindow(channel *channel, size int) (hasGranted bool) {
	for channel.ConsumedSize += size; channel.ConsumedSize >= windowGrantSize && channel.InputWindow < windowGrantThreshold; hasGranted = true {
		channel.ConsumedSize -= windowGrantSize
		c.grantWindow(channel, windowGrantSize)
	}
	return hasGranted
}

func (c *serverConn) grantWindow(channel *channel, size int) {
	channel.InputWindow += size
	c.sendPacket(c.startChannelPacket(wire.ChannelWindowAdjust, channel).AppendUint32(uint32(size)))
}

// Recycle implements protocol.Recycler.
func (c *serverConn) Recycle(input protocol.Message) {
	if input.Kind == shell.KindSFTP && input.Has(protocol.Opaque) {
		shell.ReleasePacket(input.Data)
	}
}
