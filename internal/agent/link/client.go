package link

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"golang.org/x/sync/errgroup"

	"decoysplice/internal/base/sleep"
)

const (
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
		if !sleep.For(ctx, delay) {
			return
		}
	}
}

// Client is the client side of one incarnation. It is safe for concurrent use.
type Client struct {
	*Control
	dial        DialFunc
	incarnation string
	multiplexer *multiplexer
}

func connectClient(ctx context.Context, dial DialFunc) (*Client, error) {
	connection, incarnation, err := dialStream(ctx, dial, hello{})
	if err != nil {
		return nil, err
	}
	client := &Client{Control: newControl(ctx, connection, serverTimeout), dial: dial, incarnation: incarnation}
	if err := client.connectLanes(); err != nil {
		client.cancel(err)
		return nil, err
	}
	return client, nil
}

func (c *Client) connectLanes() error {
	c.multiplexer = newMultiplexer(c.Control, nil)
	var dials errgroup.Group
	for index := range laneCount {
		dials.Go(func() error {
			connection, _, err := dialStream(c.ctx, c.dial, hello{Incarnation: c.incarnation, Lane: &index})
			if err == nil {
				c.multiplexer.lanes[index].stream.Store(connection)
				go c.multiplexer.runLane(index)
			}
			return err
		})
	}
	return dials.Wait()
}

func dialStream(ctx context.Context, dial DialFunc, greeting hello) (_ *stream, incarnation string, _ error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	conn, err := dial(ctx)
	if err != nil {
		return nil, "", err
	}
	connection := newStream(conn)
	stop := context.AfterFunc(ctx, func() { connection.Close() })
	var welcome hello
	if err = connection.writeFrame(frameHello, encodeHello(greeting)); err == nil {
		welcome, err = readHello(connection, frameWelcome)
	}
	if !stop() {
		err = context.Cause(ctx)
	}
	if err != nil {
		connection.Close()
		return nil, "", fmt.Errorf("link handshake: %w", rejectEOF(err))
	}
	return connection, welcome.Incarnation, nil
}

// Open starts a leg in one round trip, unless request.Detachable is set. ctx
// applies only to the call. A refusal wraps ErrRefused.
func (c *Client) Open(ctx context.Context, request OpenRequest) (*Leg, error) {
	leg, err := c.createLeg(ctx, request.Detachable)
	if err != nil {
		return nil, c.explainError(err)
	}
	stop := context.AfterFunc(ctx, leg.closeConnection)
	var reply Frame
	if err = writeJSON(leg.connection, frameOpen, request); err == nil {
		reply, err = leg.connection.readFrame()
	}
	switch {
	case !stop():
		err = context.Cause(ctx)
	case err != nil:
		err = c.explainError(err)
	case reply.Type == frameAccept:
		return leg, nil
	case reply.Type == frameRefuse:
		err = fmt.Errorf("%w: %.300q", ErrRefused, reply.Payload)
	default:
		err = newTypeError(reply.Type)
	}
	leg.closeConnection()
	return nil, err
}

// Probe returns when the host of decoyName has answered, a link to that host
// has ended, or ctx has ended. It opens no session.
func (c *Client) Probe(ctx context.Context, decoyName string) {
	if leg, err := c.Open(ctx, OpenRequest{Decoy: decoyName, Probe: true}); err == nil {
		leg.Close() // an untrusted server may accept it
	}
}

func (c *Client) createLeg(ctx context.Context, isDetachable bool) (*Leg, error) {
	if !isDetachable {
		added, err := c.multiplexer.addChannel(c.multiplexer.lastID.Add(1))
		if err != nil {
			return nil, err
		}
		return &Leg{client: c, connection: added, closeConnection: func() { added.Close() }}, nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.ctx, cancel)()
	connection, _, err := dialStream(ctx, c.dial, hello{Incarnation: c.incarnation})
	if err != nil {
		return nil, err
	}
	unregister := context.AfterFunc(c.ctx, func() { connection.Close() })
	return &Leg{client: c, connection: connection, closeConnection: func() {
		unregister()
		connection.Close()
	}}, nil
}

// explainError returns the cause of an I/O error. The result is never io.EOF.
func (c *Client) explainError(err error) error {
	if cause := context.Cause(c.ctx); cause != nil {
		return fmt.Errorf("link incarnation ended: %w", cause)
	}
	return rejectEOF(err)
}
