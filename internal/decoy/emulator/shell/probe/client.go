// Package probe drives a decoy with the messages that the SSH adapter would send.
package probe

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

const replySizeLimit = 16 << 20

// Reply is the output of one exchange, or of a part of it.
type Reply []protocol.Message

// GetText returns the concatenated data of the messages of kind.
func (r Reply) GetText(kind protocol.Kind) string {
	var data bytes.Buffer
	for _, message := range r {
		if message.Kind == kind {
			data.Write(message.Data)
		}
	}
	return data.String()
}

// Has reports whether any message has any of flags.
func (r Reply) Has(flags protocol.Flags) bool {
	for _, message := range r {
		if message.Has(flags) {
			return true
		}
	}
	return false
}

// Client uses one channel at a time. After an error its methods return empty
// replies, and Close returns the error.
type Client struct {
	// Setup is sent with each new channel.
	Setup shell.Setup

	ctx     context.Context
	stop    func() bool
	conn    protocol.Conn
	channel uint32
	err     error
}

// Open starts a session and reads its greeting. The session ends with ctx.
func Open(ctx context.Context, open func(protocol.Binding) (protocol.Conn, error), binding protocol.Binding) (*Client, error) {
	conn, err := open(binding)
	if err != nil {
		return nil, err
	}
	c := &Client{ctx: ctx, conn: conn, stop: context.AfterFunc(ctx, func() { conn.Close() })}
	if c.ReadExchange(); c.err != nil {
		return nil, c.Close()
	}
	return c, nil
}

// Close ends the session.
func (c *Client) Close() error {
	c.stop()
	c.conn.Close()
	return cmp.Or(c.ctx.Err(), c.err)
}

// Send writes inputs to the current channel.
func (c *Client) Send(inputs ...protocol.Message) {
	for index := range inputs {
		inputs[index].Channel = c.channel
	}
	if c.err == nil {
		c.err = c.conn.Write(inputs...)
	}
}

// ReadUntil returns output of the current channel, up to the end of the exchange
// or until isComplete returns true.
func (c *Client) ReadUntil(isComplete func(Reply) bool) Reply {
	var reply Reply
	for size := 0; c.err == nil; {
		var output protocol.Message
		output, c.err = c.conn.Read()
		if output.IsStateMessage() {
			continue
		} else if size += output.Size(); size > replySizeLimit {
			c.err = fmt.Errorf("reply exceeds %d bytes", replySizeLimit)
		} else if c.err == nil && output.Channel == c.channel {
			if reply = append(reply, output); output.Has(protocol.End) || isComplete(reply) {
				return reply
			}
		}
	}
	return nil
}

// ReadExchange returns the output up to the end of the exchange.
func (c *Client) ReadExchange() Reply { return c.ReadUntil(func(Reply) bool { return false }) }

// Start opens a channel that runs a program. kind is KindExec, KindShell or KindSubsystem.
func (c *Client) Start(kind protocol.Kind, data string) {
	setup, err := json.Marshal(c.Setup)
	request := protocol.Message{Kind: kind, Data: []byte(data)}
	if kind == shell.KindExec {
		request.Flags, request.Command = protocol.Submit, data
	}
	c.channel, c.err = c.channel+1, cmp.Or(c.err, err)
	c.Send(protocol.Message{Kind: shell.KindSetup, Flags: protocol.Continue, Data: setup}, request)
}

// SendStdin writes data to a program that is not an interactive shell.
func (c *Client) SendStdin(data string) {
	c.Send(protocol.Message{Kind: shell.KindData, Flags: protocol.Continue | protocol.Stream, Data: []byte(data)})
}

// Finish closes stdin and returns the rest of the exchange.
func (c *Client) Finish() Reply {
	c.Send(protocol.Message{Kind: shell.KindEOF, Flags: protocol.Continue})
	return c.ReadExchange()
}

// RunCommand runs command on a new channel, with an empty stdin.
func (c *Client) RunCommand(command string) Reply {
	c.Start(shell.KindExec, command)
	return c.Finish()
}

// StartTerminal starts an interactive shell and returns the output up to its prompt.
func (c *Client) StartTerminal(term string, columnCount int) Reply {
	c.Setup.Terminal = &shell.Terminal{Term: term, Size: shell.Size{Columns: uint32(columnCount), Rows: 24}}
	c.Start(shell.KindShell, "")
	c.Setup.Terminal = nil
	return c.ReadExchange()
}

// SendKeys types keys other than Enter.
func (c *Client) SendKeys(keys string) {
	c.Send(protocol.Message{Kind: shell.KindData, Flags: protocol.Interactive | protocol.Stream | protocol.Opaque, Data: []byte(keys)})
}

// SendEnter submits line, whose keys have been sent.
func (c *Client) SendEnter(line string) {
	c.Send(protocol.Message{Kind: shell.KindData, Flags: protocol.Interactive | protocol.Stream | protocol.Submit, Data: []byte("\r"), Command: line})
}

// TypeLine returns the echo of line, its output and the next prompt.
func (c *Client) TypeLine(line string) Reply {
	c.SendKeys(line)
	c.SendEnter(line)
	return c.ReadExchange()
}

// StartSFTP starts the SFTP subsystem.
func (c *Client) StartSFTP() Reply {
	c.Start(shell.KindSubsystem, "sftp")
	return c.ReadExchange()
}

// RequestSFTP returns the reply to packet.
func (c *Client) RequestSFTP(packet []byte) Reply {
	c.Send(protocol.Message{Kind: shell.KindSFTP, Data: packet})
	return c.ReadExchange()
}
