package ssh

import (
	"math"
	"slices"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
	"decoysplice/internal/protocol/ssh/wire"
)

const (
	// maxChannelPacketSize is the limit on the data of one packet.
	maxChannelPacketSize = 32 << 10
	// maxClosingCount limits the channels whose close the client has not answered.
	maxClosingCount = 256
)

// Reasons of a CHANNEL_OPEN_FAILURE.
const (
	openProhibited    = 1
	openConnectFailed = 2
)

// channel is a session channel. Its exported fields are serialized.
type channel struct {
	// Number is the protocol.Message.Channel. Unlike LocalID, it is never reused.
	Number            uint32
	LocalID, RemoteID uint32
	Setup             shell.Setup
	Mode              stdinMode
	Stdin             stdinState

	// Destination is that of a forwarded connection. ReportedSize counts its input in events.
	Destination  string
	ReportedSize int
	// IsConnecting is true until the open of a forwarded connection is answered.
	IsConnecting                                 bool
	HasInputEOF, IsOutputClosed, IsCloseReceived bool
	// IsEnded is set when the last output is queued, and IsCloseSent when it is sent.
	IsEnded, IsCloseSent bool

	InputWindow int
	// ConsumedSize is the part of the used input window that may be granted again.
	ConsumedSize int

	OutputWindow, OutputPacketSize int
	// Backlog is the output that waits for the window or for a key exchange.
	Backlog     []protocol.Message
	BacklogSize int
}

func (c *serverConn) findChannelByID(localID uint32) *channel {
	for _, channel := range c.Channels {
		if channel.LocalID == localID {
			return channel
		}
	}
	return nil
}

// findLiveChannel returns nil if the channel has been ended or closed.
func (c *serverConn) findLiveChannel(number uint32) *channel {
	for _, channel := range c.Channels {
		if channel.Number == number && !channel.IsEnded {
			return channel
		}
	}
	return nil
}

// readChannelID reads the recipient of a message that sshd calls messageName.
func (c *serverConn) readChannelID(fields *wire.Reader, messageName string) (uint32, error) {
	switch localID := fields.ReadUint32(); {
	case fields.Err() != nil:
		return 0, c.sendDisconnect("Invalid %s message", messageName)
	case localID > math.MaxInt32:
		return 0, c.sendDisconnect("Invalid %s channel id", messageName)
	default:
		return localID, nil
	}
}

func (c *serverConn) readChannel(fields *wire.Reader, messageName string) (*channel, error) {
	localID, err := c.readChannelID(fields, messageName)
	if err != nil {
		return nil, err
	}
	if channel := c.findChannelByID(localID); channel != nil {
		return channel, nil
	}
	return nil, c.sendDisconnect("%s packet referred to nonexistent channel %d", messageName, localID)
}

func (c *serverConn) startChannelPacket(messageType byte, channel *channel) wire.Buffer {
	return c.startPacket(messageType).AppendUint32(channel.RemoteID)
}

func (c *serverConn) handleOpen(fields *wire.Reader) error {
	channelType := fields.ReadText()
	opened := &channel{RemoteID: fields.ReadUint32(), OutputWindow: int(fields.ReadUint32()), OutputPacketSize: int(fields.ReadUint32())}
	if err := fields.Err(); err != nil {
		return err
	}
	detail := ""
	switch channelType {
	case "session":
		switch {
		case fields.Len() > 0:
			return wire.ErrMalformed
		case c.HasNoMoreSessions:
			return c.sendDisconnect("Possible attack: attempt to open a session after additional sessions disabled")
		case c.canOpenSession():
			c.addChannel(opened)
			c.sendOpenConfirmation(opened) // As in sshd, the window stays closed until a program starts.
			return nil
		}
		detail = "max_sessions"
	case "direct-tcpip":
		return c.openForward(opened, fields)
	case "direct-streamlocal@openssh.com":
		detail = fields.ReadText()
	case "tun@openssh.com":
		c.sendDebug("Server has rejected tunnel device forwarding")
	}
	c.recordRefusal(channelType, detail)
	c.sendOpenFailure(opened, openConnectFailed, "open failed")
	return nil
}

func (c *serverConn) sendOpenFailure(opened *channel, reason uint32, text string) {
	c.sendPacket(c.startChannelPacket(wire.ChannelOpenFailure, opened).AppendUint32(reason).AppendText(text).AppendText(""))
}

func (c *serverConn) canOpenSession() bool {
	return c.countChannels(func(other *channel) bool { return !other.IsCloseSent && other.Mode != modeForward }) < c.MaxSessions &&
		c.countChannels(func(other *channel) bool { return other.IsEnded }) < maxClosingCount
}

func (c *serverConn) countChannels(isCounted func(*channel) bool) (count int) {
	for _, channel := range c.Channels {
		if isCounted(channel) {
			count++
		}
	}
	return count
}

// addChannel gives the channel the lowest free id.
func (c *serverConn) addChannel(opened *channel) {
	index := 0
	for index < len(c.Channels) && c.Channels[index].LocalID == uint32(index) {
		index++
	}
	c.LastChannelNumber++
	opened.Number, opened.LocalID = c.LastChannelNumber, uint32(index)
	c.Channels = slices.Insert(c.Channels, index, opened)
}

func (c *serverConn) sendOpenConfirmation(opened *channel) {
	c.sendPacket(c.startChannelPacket(wire.ChannelOpenConfirmation, opened).
		AppendUint32(opened.LocalID).AppendUint32(uint32(opened.InputWindow)).AppendUint32(maxChannelPacketSize))
}

// rejectOpenReply answers a reply to an open, which the server never sends.
func (c *serverConn) rejectOpenReply(fields *wire.Reader, messageName string) error {
	channel, err := c.readChannel(fields, messageName)
	if err != nil {
		return err
	}
	return c.sendDisconnect("Received %s for non-opening channel %d.", messageName, channel.LocalID)
}

// handleClose leaves the answer to the decoy, if it knows the channel: sshd
// answers once the program has exited.
func (c *serverConn) handleClose(fields *wire.Reader) error {
	closed, err := c.readChannel(fields, "oclose")
	if err != nil {
		return err
	}
	if fields.Len() > 0 {
		return c.sendDisconnect("Invalid oclose message")
	}
	c.queueControl(closed, shell.KindClose, nil)
	if closed.IsCloseReceived = true; closed.Mode == modeUnstarted {
		c.sendOutput(closed, protocol.Message{Kind: shell.KindClose})
	}
	c.sendBacklogs()
	return nil
}

func (c *serverConn) removeClosedChannels() {
	c.Channels = slices.DeleteFunc(c.Channels, func(channel *channel) bool { return channel.IsCloseReceived && channel.IsCloseSent })
}

// abortChannel ends a channel without the decoy, whose further output is dropped.
func (c *serverConn) abortChannel(channel *channel, exitKind protocol.Kind, exitValue string) {
	c.queueControl(channel, shell.KindClose, nil)
	c.sendOutput(channel, protocol.Message{Kind: shell.KindEOF})
	c.sendOutput(channel, protocol.Message{Kind: exitKind, Data: []byte(exitValue)})
	c.sendOutput(channel, protocol.Message{Kind: shell.KindClose})
}
