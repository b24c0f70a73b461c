package link

import (
	"context"
	"fmt"
	"net"
)

// A shortcut is a further connection of an agent's incarnation on a decoy host,
// whose sockets the agent has given to a proxy. It carries only the messages of
// routed legs, so the agent still opens, claims and ends every lease. A host
// answers on the shortcut from which a leg's input came.

// DialShortcut returns the sockets of a new shortcut to the client's server.
func (c *Client) DialShortcut(ctx context.Context) ([]net.Conn, error) {
	sockets, err := dialLanes(ctx, c.dial, hello{Incarnation: c.incarnation, IsShortcut: true})
	if err != nil {
		return nil, err
	}
	return []net.Conn{sockets[interactiveLane].getTransport(), sockets[bulkLane].getTransport()}, nil
}

// ServeShortcut uses and closes the result of another process's DialShortcut.
// It serves the legs that are opened from now on with OpenRequest.Host equal to
// hostName. When it returns, they continue through the server.
func (c *Client) ServeShortcut(ctx context.Context, hostName string, conns []net.Conn) error {
	if len(conns) != laneCount {
		closeConns(conns)
		return fmt.Errorf("the shortcut has %d sockets, expected %d", len(conns), laneCount)
	}
	shortcut := newConnection(c.ctx, laneStreams{newStream(conns[interactiveLane]), newStream(conns[bulkLane])})
	shortcut.isShortcut = true
	defer context.AfterFunc(ctx, func() { shortcut.cancel(context.Cause(ctx)) })()
	c.shortcuts.Store(hostName, shortcut)
	cause := shortcut.serveLanes(true, c.dispatchFrame)
	c.shortcuts.CompareAndDelete(hostName, shortcut)
	for _, leg := range c.listLegs() {
		leg.mutex.Lock()
		if leg.shortcut == shortcut {
			leg.shortcut = nil
			leg.resumeLocked()
		}
		leg.mutex.Unlock()
	}
	return cause
}

func (c *Client) findShortcut(hostName string) *connection {
	stored, _ := c.shortcuts.Load(hostName)
	shortcut, _ := stored.(*connection)
	return shortcut
}

func (i *incarnation) serveShortcut(sockets laneStreams) {
	sockets.sendWelcome(hello{})
	shortcut := newConnection(i.control.ctx, sockets)
	shortcut.isShortcut = true
	_ = shortcut.serveLanes(false, i.dispatchFrame) // The proxy logs the cause.
	i.visitLegs(func(l *serverLeg) {
		if l.shortcut == shortcut {
			l.shortcut = nil
			l.answerResumeLocked()
		}
	})
}
