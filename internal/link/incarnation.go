package link

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"decoysplice/internal/base/sleep"
)

// A replaceable leg outlives its connection on the server by the grace period
// divided by replaceableGraceDivisor, which is enough for a takeover.
const replaceableGraceDivisor = 3

// incarnation is the server's side of one client.
type incarnation struct {
	server  *server
	control *Control
	handler Handler

	// attemptMutex guards attemptIndex and the start of a connection.
	attemptMutex sync.Mutex
	attemptIndex int
	// serveMutex is held while a connection is served, so that no frame of an
	// earlier connection follows one of a later.
	serveMutex sync.Mutex
}

func (s *server) serveIncarnation(sockets laneStreams, greeting hello) {
	i := &incarnation{server: s, control: newControl(s.ctx, true, greeting.GracePeriod, sockets)}
	i.serveMutex.Lock()
	s.incarnations.Store(greeting.Incarnation, i)
	sockets.sendWelcome(hello{})
	i.handler = s.accept(i.control.ctx, i.control)
	s.workers.Go(func() {
		i.control.handleFrames(i.handler.HandleFrame)
		s.incarnations.Delete(greeting.Incarnation)
		cause := context.Cause(i.control.ctx)
		slog.Info("link incarnation ended", "peer", sockets[interactiveLane].conn.RemoteAddr(), "cause", cause)
		i.serveMutex.Lock()
		defer i.serveMutex.Unlock()
		i.endLegs(cause, func(*serverLeg) bool { return true })
	})
	i.serveAndUnlock()
}

// serveReplacement ignores a dial that the client abandoned before a later one.
func (i *incarnation) serveReplacement(sockets laneStreams, attemptIndex int) {
	i.attemptMutex.Lock()
	if attemptIndex <= i.attemptIndex {
		i.attemptMutex.Unlock()
		return
	}
	i.attemptIndex = attemptIndex
	i.control.connection.Load().cancel(errors.New("the client has replaced the connection"))
	i.serveMutex.Lock()
	sockets.sendWelcome(hello{IsExpired: i.control.ctx.Err() != nil})
	i.control.connection.Store(newConnection(i.control.ctx, sockets))
	i.attemptMutex.Unlock()
	i.serveAndUnlock()
}

// serveAndUnlock serves the current connection, releases serveMutex, and expires
// the incarnation unless another connection follows.
func (i *incarnation) serveAndUnlock() {
	served := i.control.connection.Load()
	cause := served.serveLanes(false, i.dispatchFrame)
	i.serveMutex.Unlock()
	firstPeriod := i.control.gracePeriod / replaceableGraceDivisor
	isReplaced := i.waitForReplacement(served, firstPeriod)
	if isReplaced {
		return
	}
	i.endLegs(cause, func(l *serverLeg) bool { return l.terms.isReplaceable() })
	isReplaced = i.waitForReplacement(served, i.control.gracePeriod-firstPeriod)
	if !isReplaced {
		i.control.expire(cause)
	}
}

func (i *incarnation) waitForReplacement(ended *connection, timeout time.Duration) bool {
	for ; timeout > 0 && i.control.connection.Load() == ended; timeout -= tickInterval {
		sleep.For(i.control.ctx, min(timeout, tickInterval))
	}
	return i.control.connection.Load() != ended
}

func (i *incarnation) dispatchFrame(source *connection, frame laneFrame, batch *flushBatch) {
	leg := i.server.findLeg(frame.id)
	switch {
	case leg != nil:
		leg.receiveFrame(i, source, frame, batch)
	case source.isShortcut:
	case frame.Type == frameResumedAll:
		i.endLegs(errClosedByClient, func(l *serverLeg) bool { return l.lastSource != source })
	case frame.id == controlID:
		i.control.receiveFrame(frame)
	case frame.Type == frameOpen:
		i.openLeg(source, frame)
	case frame.Type == frameResume || frame.Type == frameTakeOver:
		batch.sendFrame(source, buildReset(frame.channelHeader, errLeaseEnded))
	}
}

// visitLegs calls visit on each leg that i owns, with the leg's mutex held.
func (i *incarnation) visitLegs(visit func(*serverLeg)) {
	i.server.mutex.Lock()
	legs := slices.Collect(maps.Values(i.server.legs))
	i.server.mutex.Unlock()
	for _, leg := range legs {
		leg.mutex.Lock()
		if leg.control == i.control {
			visit(leg)
		}
		leg.mutex.Unlock()
	}
}

func (i *incarnation) endLegs(cause error, isAffected func(*serverLeg) bool) {
	i.visitLegs(func(l *serverLeg) {
		if isAffected(l) {
			l.cancel(cause)
		}
	})
}
