package link

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"golang.org/x/sync/errgroup"
)

// handshakeTimeout limits the dial, the TLS handshake and the hello.
const handshakeTimeout = 5 * time.Second

var errExpired = errors.New("the server has restarted or has expired the link incarnation")

// DialFunc opens an authenticated socket to a server. needsTCP is set for the
// transport of a detachable leg.
type DialFunc func(ctx context.Context, needsTCP bool) (net.Conn, error)

type hello struct {
	Version int `json:"version"`
	// Incarnation is a secret that the client chooses.
	Incarnation string        `json:"incarnation,omitempty"`
	GracePeriod time.Duration `json:"grace_period,omitempty"`
	// AttemptIndex orders the connections of an incarnation. 0 creates it.
	AttemptIndex int `json:"attempt,omitempty"`
	// Connection is equal for the lanes of one connection.
	Connection string `json:"connection,omitempty"`
	LaneIndex  int    `json:"lane,omitempty"`
	IsShortcut bool   `json:"shortcut,omitempty"`
	// TransportOf is the id of a detachable leg, for a socket that is not a lane.
	TransportOf uint64 `json:"transport_of,omitempty"`
	// IsExpired is set in the welcome for an unknown incarnation.
	IsExpired bool `json:"expired,omitempty"`
}

func writeHello(socket *stream, frameType FrameType, greeting hello) error {
	greeting.Version = Version
	return socket.writeJSON(frameType, greeting)
}

func readHello(socket *stream, expected FrameType) (greeting hello, _ error) {
	if err := socket.readJSON(expected, &greeting); err != nil {
		return greeting, err
	}
	switch {
	case greeting.Version != Version:
		return greeting, fmt.Errorf("peer has link version %d, expected %d", greeting.Version, Version)
	case greeting.IsExpired:
		return greeting, errExpired
	}
	return greeting, nil
}

func dialStream(ctx context.Context, dial DialFunc, greeting hello) (*stream, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	conn, err := dial(ctx, greeting.TransportOf != 0)
	if err != nil {
		return nil, err
	}
	socket := newStream(conn)
	err = runHandshake(ctx, socket, func(context.Context) error {
		if err := writeHello(socket, frameHello, greeting); err != nil {
			return err
		}
		_, err := readHello(socket, frameWelcome)
		return err
	})
	if err != nil {
		return nil, err
	}
	return socket, nil
}

// runHandshake closes socket unless exchange succeeds within handshakeTimeout.
func runHandshake(ctx context.Context, socket io.Closer, exchange func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	keepOpen := context.AfterFunc(ctx, func() { socket.Close() })
	err := exchange(ctx)
	isOpen := keepOpen()
	if !isOpen {
		err = context.Cause(ctx)
	}
	if err != nil {
		socket.Close()
		return fmt.Errorf("link handshake: %w", rejectEOF(err))
	}
	return nil
}

// laneStreams are the sockets of one connection.
type laneStreams [laneCount]*stream

func (s laneStreams) closeAll() {
	for _, socket := range s {
		if socket != nil {
			socket.Close()
		}
	}
}

func dialLanes(ctx context.Context, dial DialFunc, greeting hello) (sockets laneStreams, _ error) {
	greeting.Connection = rand.Text()
	dials, ctx := errgroup.WithContext(ctx)
	for index := range sockets {
		laneGreeting := greeting
		laneGreeting.LaneIndex = index
		dials.Go(func() (err error) {
			sockets[index], err = dialStream(ctx, dial, laneGreeting)
			return err
		})
	}
	err := dials.Wait()
	if err != nil {
		sockets.closeAll()
	}
	return sockets, err
}
