package ssh

import (
	"errors"
	"io"
	"net"
	"testing"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

// halfClosedConn has no further input, and calls handleWrite during each write.
type halfClosedConn struct {
	net.Conn
	handleWrite func()
}

func (halfClosedConn) Read([]byte) (int, error) { return 0, io.EOF }

func (c halfClosedConn) Write(data []byte) (int, error) {
	c.handleWrite()
	return len(data), nil
}

func TestFINDuringTheWriteOfAnSFTPReplyKeepsTheSession(t *testing.T) {
	var c *serverConn
	var readErr error
	state := connectionState{Channels: []*channel{{Number: 1, Mode: modeSFTP, OutputWindow: 100, OutputPacketSize: 100}}}
	c = newServerConn(halfClosedConn{handleWrite: func() { _, readErr = c.Read() }}, nil, state)
	if err := c.Write(protocol.Message{Channel: 1, Kind: shell.KindSFTP, Data: []byte("reply")}); err != nil || !errors.Is(readErr, io.EOF) {
		t.Errorf("Write returned %v and Read %v, expected no error and EOF", err, readErr)
	}
}
