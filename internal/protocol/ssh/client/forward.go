package client

import (
	"cmp"
	"errors"
	"io"
	"sync"

	"golang.org/x/crypto/ssh"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
	"decoysplice/internal/protocol/ssh/wire"
)

// openForward asks the server for a connection, without delaying other channels.
func (c *clientConn) openForward(start protocol.Message) error {
	delete(c.setups, start.Channel)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.channels == nil {
		return io.ErrUnexpectedEOF
	}
	c.receivers.Go((&channel{conn: c, start: start}).runForward)
	return nil
}

func (c *channel) runForward() {
	const originPort = 65535 // that of ssh -W
	defer c.emitOutput(protocol.Message{Kind: shell.KindClose, Flags: protocol.End})
	host, port := shell.ParseForwardTarget(c.start.Data)
	fields := wire.Buffer{}.AppendText(host).AppendUint32(uint32(port)).AppendText("127.0.0.1").AppendUint32(originPort)
	stream, requests, err := c.conn.client.OpenChannel("direct-tcpip", fields)
	if refusal, ok := errors.AsType[*ssh.OpenChannelError](err); ok {
		c.emitOutput(protocol.Message{Kind: shell.KindForwardResult, Data: []byte(cmp.Or(refusal.Message, "open failed"))})
	}
	if err != nil {
		return
	}
	c.stream = stream
	c.createInputQueue()
	c.conn.mutex.Lock()
	if c.conn.channels != nil {
		c.conn.channels[c.start.Channel] = c
	}
	c.conn.mutex.Unlock()
	c.emitOutput(protocol.Message{Kind: shell.KindForwardResult})
	var requestReader sync.WaitGroup
	requestReader.Go(func() { ssh.DiscardRequests(requests) })
	c.relayStream(stream, shell.KindData, protocol.Opaque)
	c.emitOutput(protocol.Message{Kind: shell.KindEOF})
	requestReader.Wait()
	c.conn.removeChannel(c.start.Channel)
}
