package ssh

import (
	"bytes"
	"encoding/gob"
	"errors"
	"fmt"
	"net"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/ssh/packet"
)

const snapshotVersion = 1

// snapshot is the complete state of a logged-in connection, keys included.
type snapshot struct {
	Version           int
	Transport         transportState
	Connection        connectionState
	Input, Output     packet.State
	Unread, Unwritten []byte
}

// MarshalBinary serializes the connection, which must not be used afterwards.
// The caller first interrupts Read with a read deadline, and lets Write return.
func (c *serverConn) MarshalBinary() ([]byte, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch c.waitForWrite(); {
	case c.err != nil:
		return nil, c.err
	case c.exchange != nil || len(c.stdin) > 0:
		return nil, errors.New("cannot serialize an SSH connection during a key exchange or within a packet")
	}
	var encoded bytes.Buffer
	err := gob.NewEncoder(&encoded).Encode(snapshot{
		Version: snapshotVersion, Transport: c.transportState, Connection: c.connectionState,
		Input: c.input.State, Output: c.output.State, Unread: c.unread, Unwritten: c.unwritten,
	})
	c.setError(net.ErrClosed)
	return encoded.Bytes(), err
}

// Resume continues a connection that MarshalBinary serialized. conn must continue
// both byte streams where the original left them.
func Resume(conn net.Conn, host protocol.Host, encoded []byte) (protocol.Conn, error) {
	var state snapshot
	err := gob.NewDecoder(bytes.NewReader(encoded)).Decode(&state)
	if err != nil {
		return nil, fmt.Errorf("decode SSH connection state: %w", err)
	}
	if state.Version != snapshotVersion {
		return nil, fmt.Errorf("SSH connection state has version %d, expected %d", state.Version, snapshotVersion)
	}
	c := newServerConn(conn, host, state.Connection)
	c.transportState, c.unread = state.Transport, state.Unread
	c.unwritten = append(c.getWriteBuffer(), state.Unwritten...)
	if c.input, err = packet.RestoreStream(state.Input); err != nil {
		return nil, fmt.Errorf("restore SSH input stream: %w", err)
	}
	if c.output, err = packet.RestoreStream(state.Output); err != nil {
		return nil, fmt.Errorf("restore SSH output stream: %w", err)
	}
	return c, nil
}
