package ssh

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/ssh/packet"
	"decoysplice/internal/protocol/ssh/wire"
)

// maxUnconsumedSize stops Read. It is above the sum of ten windows, so that only
// input that no window limits, such as requests or tiny packets, can reach it.
const maxUnconsumedSize = 32 << 20

// connectionState is the serializable state of the connection protocol.
type connectionState struct {
	MaxSessions       int
	HasNoMoreSessions bool
	IsRoot            bool
	IsAddedUser       bool
	// Listeners holds the results of formatListenerName that were acknowledged.
	Listeners []string
	// Channels is ordered by LocalID.
	Channels          []*channel
	LastChannelNumber uint32

	// Inputs holds the messages that Read returns next, from NextInput on.
	Inputs    []protocol.Message
	NextInput int
	// UnconsumedSize is the total Size of the inputs that await Consume.
	UnconsumedSize int
	DataRun        dataRun
}

// serverConn is the server side of RFC 4254. It has no goroutine: Read processes
// all packets, Write sends output, and whichever has replies flushes them. Its
// unexported methods require the mutex.
type serverConn struct {
	transport
	connectionState
	// stdin is the unprocessed part of a data packet for stdinChannel. It is
	// split one message at a time, since a few keys can recall a long line.
	stdin        []byte
	stdinChannel *channel
	// isRestored is set from RestoreSnapshot until the first Read.
	isRestored bool `snapshot:"-"`
	// discardedSize is the total Size that discardOutputs was given.
	discardedSize int
}

func newServerConn(conn net.Conn, host protocol.Host, state connectionState) *serverConn {
	c := &serverConn{connectionState: state}
	c.conn, c.host, c.changed.L, c.refillOutput = conn, host, &c.mutex, c.sendBacklogs
	c.input, c.output = packet.NewCleartextStream(), packet.NewCleartextStream()
	return c
}

func (c *serverConn) Read() (protocol.Message, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isRestored {
		c.isRestored = false
		c.scheduleFlush()
	}
	for len(c.Inputs) == 0 {
		switch err := c.processInput(); {
		case err == nil:
		case errors.Is(err, os.ErrDeadlineExceeded):
			return protocol.Message{}, err
		case errors.Is(err, errDisconnected):
			return protocol.Message{}, c.failConnection(io.EOF)
		default:
			return protocol.Message{}, c.failConnection(err)
		}
	}
	input := c.Inputs[c.NextInput]
	if c.NextInput++; c.NextInput == len(c.Inputs) {
		clear(c.Inputs)
		c.Inputs, c.NextInput = c.Inputs[:0], 0
	}
	return input, nil
}

func (c *serverConn) Close() error {
	err := c.conn.Close()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, channel := range c.Channels {
		if !c.isRestored { // No echo can follow.
			channel.Stdin.Keyboard.AbandonLine(c.host)
		}
	}
	c.setError(net.ErrClosed)
	return err
}

// waitForConsumption takes the mutex itself.
func (c *serverConn) waitForConsumption() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.UnconsumedSize > maxUnconsumedSize && c.err == nil {
		c.scheduleFlush()
		c.changed.Wait()
	}
}

func (c *serverConn) processInput() error {
	if c.UnconsumedSize > maxUnconsumedSize {
		c.mutex.Unlock()
		protocol.ParkDuring(c.host, c.waitForConsumption)
		c.mutex.Lock()
	}
	if c.err != nil {
		return c.err
	}
	if len(c.stdin) > 0 {
		if c.stdin = c.splitStdin(c.stdinChannel, c.stdin); len(c.stdin) == 0 {
			c.stdin, c.stdinChannel = nil, nil
		}
		return nil
	}
	messageType, fields, err := c.receiveMessage()
	if err != nil {
		return err
	}
	if err := c.handleMessage(messageType, &fields); err != nil {
		return fmt.Errorf("SSH message type %d: %w", messageType, err)
	}
	c.rekeyIfDue()
	return nil
}

func (c *serverConn) handleMessage(messageType byte, fields *wire.Reader) error {
	switch messageType {
	case wire.ChannelData:
		return c.handleData(fields)
	case wire.ChannelWindowAdjust:
		return c.handleWindowAdjust(fields)
	case wire.ChannelOpen:
		return c.handleOpen(fields)
	case wire.ChannelRequest:
		return c.handleChannelRequest(fields)
	case wire.ChannelEOF:
		return c.handleEOF(fields)
	case wire.ChannelClose:
		return c.handleClose(fields)
	case wire.ChannelExtendedData:
		return c.handleExtendedData(fields)
	case wire.ChannelOpenConfirmation:
		return c.rejectOpenReply(fields, "open confirmation")
	case wire.ChannelOpenFailure:
		return c.rejectOpenReply(fields, "open failure")
	case wire.GlobalRequest:
		return c.handleGlobalRequest(fields)
	case wire.RequestSuccess, wire.RequestFailure, wire.ChannelSuccess, wire.ChannelFailure:
		return nil // sshd takes these for answers to a keepalive.
	default:
		err := c.handleTransportMessage(messageType, fields)
		if err == nil {
			c.sendBacklogs()
		}
		return err
	}
}

func (c *serverConn) handleGlobalRequest(fields *wire.Reader) error {
	name, needsReply := fields.ReadText(), fields.ReadBool()
	var target, host string
	port := -1
	switch name {
	case "tcpip-forward", "cancel-tcpip-forward":
		host, port = fields.ReadText(), int(fields.ReadUint32())
		target = fmt.Sprintf("%s:%d", host, port)
	case "streamlocal-forward@openssh.com", "cancel-streamlocal-forward@openssh.com":
		host = fields.ReadText()
		target = host
	}
	if err := fields.Err(); err != nil {
		return err
	}
	reply := []byte{wire.RequestFailure}
	switch name {
	case keepaliveRequest:
	case "no-more-sessions@openssh.com":
		c.HasNoMoreSessions, reply[0] = true, wire.RequestSuccess
	case "tcpip-forward", "streamlocal-forward@openssh.com":
		c.recordRefusal(name, target)
		reply = c.answerListenRequest(host, port)
	case "cancel-tcpip-forward", "cancel-streamlocal-forward@openssh.com":
		c.recordRefusal(name, target)
		reply = c.answerCancelRequest(host, port)
	case proveHostKeysRequest:
		keys := *fields // A closure over fields would move those of every message to the heap.
		err := c.runLimitedWork(func() error {
			proofs, err := c.proveHostKeys(&keys)
			if err == nil {
				reply = append([]byte{wire.RequestSuccess}, proofs...)
			}
			return err
		})
		if err != nil {
			c.recordRefusal(name, err.Error())
		}
	default:
		c.recordRefusal(name, target)
	}
	if needsReply {
		c.sendPayload(reply)
	}
	return nil
}
