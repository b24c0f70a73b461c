package shell

import (
	"context"
	"sync"

	"decoysplice/internal/protocol"
)

const (
	// creditSize is the output of a channel after which it requests a credit.
	creditSize = 128 << 10
	// pendingRequestLimit is the number of unanswered requests at which its output stops.
	pendingRequestLimit = 2
)

// OutputCredits is a decoy's side of the output flow control of one connection.
// It is safe for concurrent use.
type OutputCredits struct {
	isEnabled bool

	mutex       sync.Mutex
	changed     sync.Cond
	channels    map[uint32]creditState
	waiverCount int
}

type creditState struct{ unrequestedSize, pendingCount int }

// NewOutputCredits returns the credits of a connection with binding.
func NewOutputCredits(binding protocol.Binding) *OutputCredits {
	c := &OutputCredits{isEnabled: binding.GrantsCredits, channels: map[uint32]creditState{}}
	c.changed.L = &c.mutex
	return c
}

// ChargeOutput counts output, and reports whether protocol.NewCredit must be sent before it.
func (c *OutputCredits) ChargeOutput(output protocol.Message) (needsRequest bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if output.Kind == KindClose {
		delete(c.channels, output.Channel)
		c.changed.Broadcast()
	}
	if !c.isEnabled || len(output.Data) == 0 {
		return false
	}
	state := c.channels[output.Channel]
	state.unrequestedSize += output.Size()
	if needsRequest = state.unrequestedSize >= creditSize && state.pendingCount < pendingRequestLimit; needsRequest {
		state = creditState{pendingCount: state.pendingCount + 1}
	}
	c.channels[output.Channel] = state
	return needsRequest
}

// AddCredit handles an input of protocol.KindCredit.
func (c *OutputCredits) AddCredit(channel uint32) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if state := c.channels[channel]; state.pendingCount > 0 {
		state.pendingCount--
		c.channels[channel] = state
		c.changed.Broadcast()
	}
}

// HasCredit reports whether channel may produce more output.
func (c *OutputCredits) HasCredit(channel uint32) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.hasCreditLocked(channel)
}

func (c *OutputCredits) hasCreditLocked(channel uint32) bool {
	return c.waiverCount > 0 || c.channels[channel].pendingCount < pendingRequestLimit
}

// WaitForCredit returns once HasCredit is true, or ctx has ended.
func (c *OutputCredits) WaitForCredit(ctx context.Context, channel uint32) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.hasCreditLocked(channel) {
		return
	}
	defer context.AfterFunc(ctx, func() { c.addWaivers(0) })()
	for ctx.Err() == nil && !c.hasCreditLocked(channel) {
		c.changed.Wait()
	}
}

// WaiveCredits lets all channels produce output until the result is called. A decoy
// must call it while it takes no input, since no credit can arrive then.
func (c *OutputCredits) WaiveCredits() (restore func()) {
	c.addWaivers(1)
	return func() { c.addWaivers(-1) }
}

func (c *OutputCredits) addWaivers(count int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.waiverCount += count
	c.changed.Broadcast()
}
