package link

import (
	"context"
	cryptorand "crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"decoysplice/internal/base/backoff"
	"decoysplice/internal/base/sleep"
)

// redialBackoff spaces the dials to a server that cannot be reached.
var redialBackoff = backoff.Backoff{Minimum: 20 * time.Millisecond, Maximum: 500 * time.Millisecond}

// ErrRefused reports that the server declined a request.
var ErrRefused = errors.New("session refused")

// IsFinal reports whether err shows that the server has refused a request, or has
// lost its state. After other errors of a client, it may only be unreachable.
func IsFinal(err error) bool {
	return errors.Is(err, ErrRefused) || errors.Is(err, errExpired) || errors.Is(err, syscall.ECONNREFUSED)
}

// IsRefusal reports whether the server has refused a request for reason, which
// crosses the link as its text.
func IsRefusal(err, reason error) bool {
	return errors.Is(err, ErrRefused) && strings.Contains(err.Error(), reason.Error())
}

// Observer receives the events of Maintain. Only HandleFrame and HandleOutage
// can run concurrently.
type Observer interface {
	// HandleConnect reports a new incarnation.
	HandleConnect(client *Client)
	// HandleFrame receives a control frame. An error ends the incarnation.
	HandleFrame(frame Frame) error
	// HandleOutage reports that the server has been unreachable for so long that
	// replaceable legs fail, or with a nil cause that the incarnation has resumed.
	HandleOutage(cause error)
	// HandleDisconnect reports the end of an incarnation or a failed dial.
	HandleDisconnect(cause error)
}

// Maintain keeps an incarnation with the server that dial reaches, and returns
// when ctx is canceled. An incarnation outlives its connection by gracePeriod.
func Maintain(ctx context.Context, dial DialFunc, gracePeriod time.Duration, observer Observer) {
	for retry := redialBackoff; ctx.Err() == nil; sleep.For(ctx, retry.RecordFailure()) {
		client, err := connectClient(ctx, dial, gracePeriod)
		if err == nil {
			retry.RecordSuccess()
			observer.HandleConnect(client)
			err = client.serveIncarnation(observer)
		}
		observer.HandleDisconnect(err)
	}
}

// Client is the client side of one incarnation. It is safe for concurrent use.
type Client struct {
	*Control
	dial         DialFunc
	incarnation  string
	attemptIndex int
	shortcuts    sync.Map // name of a decoy host to *connection

	// resumeMutex excludes resumeChannels while Resume replaces a leg, because the server
	// ends each leg that a new connection does not name. It is taken before that of a leg.
	resumeMutex sync.RWMutex

	// mutex is taken after that of a leg.
	mutex sync.Mutex
	legs  map[uint64]*Leg
	// outage is the cause for which replaceable legs fail, or nil.
	outage error
}

func connectClient(ctx context.Context, dial DialFunc, gracePeriod time.Duration) (*Client, error) {
	c := &Client{dial: dial, incarnation: cryptorand.Text(), legs: map[uint64]*Leg{}}
	sockets, err := dialLanes(ctx, dial, hello{Incarnation: c.incarnation, GracePeriod: gracePeriod})
	if err != nil {
		return nil, err
	}
	c.Control = newControl(ctx, false, gracePeriod, sockets)
	return c, nil
}

// serveIncarnation returns why the incarnation ended, after all legs have failed.
func (c *Client) serveIncarnation(observer Observer) error {
	var reader sync.WaitGroup
	reader.Go(func() { c.handleFrames(observer.HandleFrame) })
	for c.ctx.Err() == nil {
		startTime := time.Now()
		cause := c.connection.Load().serveLanes(true, c.dispatchFrame)
		sleep.For(c.ctx, redialBackoff.Minimum-time.Since(startTime))
		c.restoreConnection(observer, cause)
	}
	c.connection.Load().closeLanes()
	reader.Wait()
	for _, leg := range c.listLegs() {
		leg.abort(c.explainEnd())
	}
	return context.Cause(c.ctx)
}

func (c *Client) explainEnd() error {
	return fmt.Errorf("link incarnation ended: %w", context.Cause(c.ctx))
}

// restoreConnection replaces the connection that ended with cause, or else ends
// the incarnation.
func (c *Client) restoreConnection(observer Observer, cause error) {
	var duration time.Duration
	if errors.Is(cause, errSilent) {
		duration = serverTimeout
	}
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		if err := c.redialServer(); err != nil {
			c.cancel(err)
		}
	}()
	for ; ; duration += tickInterval {
		switch {
		case duration >= c.gracePeriod:
			c.expire(cause)
		case duration == serverTimeout:
			c.setOutage(cause)
			observer.HandleOutage(cause)
		}
		select {
		case <-time.After(tickInterval):
		case <-finished:
			if duration >= serverTimeout && c.ctx.Err() == nil {
				c.setOutage(nil)
				observer.HandleOutage(nil)
			}
			return
		}
	}
}

// redialServer gives up only if the server's state is known to be lost. A
// refused connection means that its process has exited.
func (c *Client) redialServer() error {
	for retry := redialBackoff; c.ctx.Err() == nil; sleep.For(c.ctx, retry.RecordFailure()) {
		c.attemptIndex++
		sockets, err := dialLanes(c.ctx, c.dial, hello{Incarnation: c.incarnation, AttemptIndex: c.attemptIndex})
		if err == nil {
			c.resumeChannels(newConnection(c.ctx, sockets))
		}
		if err == nil || IsFinal(err) {
			return err
		}
	}
	return context.Cause(c.ctx)
}

func (c *Client) resumeChannels(replacement *connection) {
	c.resumeMutex.Lock()
	defer c.resumeMutex.Unlock()
	c.connection.Store(replacement)
	for _, leg := range c.listLegs() {
		leg.resume()
	}
	replacement.sendFrame(laneFrame{Frame: Frame{Type: frameResumedAll}})
	c.channel.mutex.Lock()
	defer c.channel.mutex.Unlock()
	c.channel.resumeLocked()
}

func (c *Client) setOutage(cause error) {
	c.mutex.Lock()
	c.outage = cause
	c.mutex.Unlock()
	for _, leg := range c.listLegs() {
		if cause != nil && leg.isReplaceable() {
			leg.abort(cause)
		}
	}
}

func (c *Client) dispatchFrame(source *connection, frame laneFrame, batch *flushBatch) {
	if frame.id == controlID && !source.isShortcut {
		c.receiveFrame(frame)
		return
	}
	if leg := c.findLeg(frame.id); leg != nil {
		leg.receiveFrame(source, frame, batch)
	}
}

// Open starts a leg in one round trip, unless request.Detachable is set. ctx
// applies only to the call. A refusal wraps ErrRefused.
func (c *Client) Open(ctx context.Context, request OpenRequest) (*Leg, error) {
	payload, err := json.Marshal(request)
	if err != nil {
		return nil, fmt.Errorf("encode the open request: %w", err)
	}
	leg := c.newLeg(request)
	return leg.start(ctx, request, func() error {
		leg.sendLocked(sentFrame{Frame: Frame{Type: frameOpen, Payload: payload}}, false)
		reply, err := leg.readFrameLocked()
		switch {
		case err != nil:
			return err
		case reply.Type != frameAccept:
			return newTypeError(reply.Type)
		}
		leg.isRouted, leg.slotGeneration = decodeAccept(reply.Payload)
		return nil
	})
}

// Probe returns when the host of decoyName has answered, an incarnation on the
// way has ended, or ctx has ended. It opens no session.
func (c *Client) Probe(ctx context.Context, decoyName string) (isAnswered bool) {
	leg, err := c.Open(ctx, OpenRequest{Decoy: decoyName, Probe: true})
	if err == nil {
		leg.Close() // an untrusted server may accept it
	}
	return err == nil || IsRefusal(err, errProbed)
}

// addLeg gives leg another id if its own is controlID or is in use.
func (c *Client) addLeg(leg *Leg) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case c.ctx.Err() != nil:
		return c.explainEnd()
	case c.outage != nil && leg.terms.isReplaceable():
		return c.outage
	}
	for leg.id == controlID || c.legs[leg.id] != nil {
		leg.id = rand.Uint64()
	}
	c.legs[leg.id] = leg
	return nil
}

func (c *Client) findLeg(id uint64) *Leg {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.legs[id]
}

func (c *Client) removeLeg(leg *Leg) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.legs, leg.id)
}

func (c *Client) listLegs() []*Leg {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Collect(maps.Values(c.legs))
}

// CountLegs returns the number of legs that depend on the incarnation.
func (c *Client) CountLegs() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.legs)
}
