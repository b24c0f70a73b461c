package link

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"
)

const (
	// spareConnectionCount is the number of connections dialed ahead of demand.
	spareConnectionCount = 4
	// idleConnectionLimit is the limit on connections kept for reuse.
	idleConnectionLimit = 64
	// Delays before a new incarnation double from the minimum to the maximum.
	minimumRetryDelay = 20 * time.Millisecond
	maximumRetryDelay = 500 * time.Millisecond
)

// ErrRefused reports that the server declined an OpenRequest.
var ErrRefused = errors.New("session refused")

// DialFunc opens an authenticated connection to a server.
type DialFunc func(ctx context.Context) (net.Conn, error)

// Observer receives the events of Maintain, from one goroutine.
type Observer interface {
	// HandleConnect reports a new incarnation.
	HandleConnect(client *Client)
	// HandleFrame receives a control frame. An error ends the incarnation.
	HandleFrame(frame Frame) error
	// HandleDisconnect reports the end of an incarnation or a failed dial.
	HandleDisconnect(cause error)
}

// Maintain keeps an incarnation with the server that dial reaches, and returns
// when ctx is canceled.
func Maintain(ctx context.Context, dial DialFunc, observer Observer) {
	for delay := minimumRetryDelay; ; delay = min(2*delay, maximumRetryDelay) {
		client, err := connectClient(ctx, dial)
		if err == nil {
			delay = minimumRetryDelay
			observer.HandleConnect(client)
			err = client.receiveFrames(observer.HandleFrame)
		}
		observer.HandleDisconnect(err)
		select {
		case <-ctx.Done():
			return
		case <-time.After(delay):
		}
	}
}

// Client is the client side of one incarnation. It is safe for concurrent use.
type Client struct {
	*Control
	dial        DialFunc
	incarnation string

	mutex        sync.Mutex
	idle         []*pooledStream
	dialingCount int
}

// pooledStream is a leg connection that closes when its incarnation ends.
type pooledStream struct {
	*stream
	unregister func() bool
}

func (s *pooledStream) discard() {
	s.unregister()
	s.Close()
}

func connectClient(ctx context.Context, dial DialFunc) (*Client, error) {
	handshakeContext, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	connection, err := dialStream(handshakeContext, dial, "")
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(handshakeContext, func() { connection.Close() })()
	welcome, err := readHello(connection, frameWelcome)
	if err != nil {
		connection.Close()
		return nil, fmt.Errorf("link handshake: %w", err)
	}
	client := &Client{Control: newControl(ctx, connection, serverTimeout), dial: dial, incarnation: welcome.Incarnation}
	client.dialSpares()
	return client, nil
}

func dialStream(ctx context.Context, dial DialFunc, incarnation string) (*stream, error) {
	conn, err := dial(ctx)
	if err != nil {
		return nil, err
	}
	connection := newStream(conn)
	if err := connection.writeFrame(frameHello, encodeHello(incarnation)); err != nil {
		connection.Close()
		return nil, err
	}
	return connection, nil
}

// Open starts a leg in one round trip, unless no idle connection is left. ctx
// applies only to the call. A refusal wraps ErrRefused.
func (c *Client) Open(ctx context.Context, request OpenRequest) (*Leg, error) {
	connection, err := c.takeConnection(ctx)
	if err != nil {
		return nil, err
	}
	stop := context.AfterFunc(ctx, connection.discard)
	err = connection.writeJSON(frameOpen, request)
	// A heartbeat of the previous leg can follow its end frame.
	reply := Frame{Type: frameHeartbeat}
	for err == nil && reply.Type == frameHeartbeat {
		reply, err = connection.readFrame()
	}
	switch {
	case !stop():
		return nil, context.Cause(ctx)
	case err != nil:
		connection.discard()
		return nil, c.explainError(err)
	case reply.Type == frameAccept:
		return &Leg{client: c, connection: connection}, nil
	case reply.Type == frameRefuse:
		c.storeConnection(connection)
		return nil, fmt.Errorf("%w: %.300q", ErrRefused, reply.Payload)
	default:
		connection.discard()
		return nil, newTypeError(reply.Type)
	}
}

// explainError returns the cause of an I/O error. The result is never io.EOF.
func (c *Client) explainError(err error) error {
	if cause := context.Cause(c.ctx); cause != nil {
		return fmt.Errorf("link incarnation ended: %w", cause)
	}
	return rejectEOF(err)
}

func (c *Client) takeConnection(ctx context.Context) (*pooledStream, error) {
	var connection *pooledStream
	c.mutex.Lock()
	if last := len(c.idle) - 1; last >= 0 {
		connection = c.idle[last]
		c.idle = slices.Delete(c.idle, last, last+1)
	}
	c.mutex.Unlock()
	c.dialSpares()
	if connection == nil {
		return c.dialConnection(ctx)
	}
	return connection, nil
}

func (c *Client) storeConnection(connection *pooledStream) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.idle) >= idleConnectionLimit {
		connection.discard()
		return
	}
	c.idle = append(c.idle, connection)
}

func (c *Client) dialConnection(ctx context.Context) (*pooledStream, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	defer context.AfterFunc(c.ctx, cancel)()
	connection, err := dialStream(ctx, c.dial, c.incarnation)
	if err != nil {
		return nil, c.explainError(err)
	}
	return &pooledStream{stream: connection, unregister: context.AfterFunc(c.ctx, func() { connection.Close() })}, nil
}

func (c *Client) dialSpares() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for ; len(c.idle)+c.dialingCount < spareConnectionCount; c.dialingCount++ {
		go c.dialSpare()
	}
}

// dialSpare ignores a failure: an Open that finds no connection reports its own.
func (c *Client) dialSpare() {
	if connection, err := c.dialConnection(c.ctx); err == nil {
		c.storeConnection(connection)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.dialingCount--
}
