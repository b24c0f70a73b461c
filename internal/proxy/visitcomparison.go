package proxy

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/verify"
	"decoysplice/internal/proxy/determinism"
	"decoysplice/internal/proxy/session"
	"decoysplice/internal/proxy/transcript"
)

// comparisonSizeLimit bounds the memory of a copyComparison.
const comparisonSizeLimit = 16 << 20

var errCopyDiffers = errors.New("a copy does not store the values that the attacker has seen")

// copyComparison verifies the output of a copy that can show a stored value: that
// of each channel with output after an input which may store a volatile one. Other
// output may differ, since it is why the session was not handed off.
type copyComparison struct {
	protocolName     string
	mutex            sync.Mutex
	channels         map[uint32]*copiedChannel
	size             int
	hasVolatileState bool
}

type copiedChannel struct {
	verify.Exchange
	commands                  []string
	isTerminal, mayShowValues bool
}

// addEntry takes an entry of the transcript, which is repeated lag after its time.
func (c *copyComparison) addEntry(entry transcript.Entry, lag time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	message, channel := entry.Message, c.ensureChannelLocked(entry.Message.Channel)
	if entry.Direction == protocol.Input {
		c.hasVolatileState = c.hasVolatileState || determinism.StoresVolatileValue(c.protocolName, message)
		channel.isTerminal = channel.isTerminal || message.Has(protocol.Interactive)
		if message.Has(protocol.Submit) {
			channel.commands = append(channel.commands, message.Command)
		}
	} else if channel.isContent(message) {
		channel.Lag, channel.mayShowValues = lag, c.hasVolatileState
		c.appendOutputLocked(&channel.Expected, message)
	}
}

// addActual takes an output of the copy's slot.
func (c *copyComparison) addActual(output protocol.Message) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if channel := c.channels[output.Channel]; channel != nil && channel.isContent(output) {
		c.appendOutputLocked(&channel.Actual, output)
	}
}

// isContent excludes echo and exit statuses, of which an open channel's copy has more or fewer.
func (c *copiedChannel) isContent(output protocol.Message) bool {
	return len(output.Data) > 0 && output.Has(protocol.Stream|protocol.Opaque) && (!c.isTerminal || !output.Has(protocol.Opaque))
}

func (c *copyComparison) ensureChannelLocked(number uint32) *copiedChannel {
	if c.channels[number] == nil {
		c.channels[number] = &copiedChannel{}
	}
	return c.channels[number]
}

func (c *copyComparison) appendOutputLocked(outputs *[]protocol.Message, output protocol.Message) {
	c.size += output.Size()
	if c.size <= comparisonSizeLimit {
		output.Flags &^= protocol.End
		*outputs = append(*outputs, output)
	}
}

// compareChannels returns nil or an error that wraps errCopyDiffers.
func (c *copyComparison) compareChannels(verifier session.Verifier) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, number := range slices.Sorted(maps.Keys(c.channels)) {
		channel := c.channels[number]
		if !channel.mayShowValues {
			continue
		}
		if c.size > comparisonSizeLimit {
			return fmt.Errorf("%w: the output exceeds %d bytes", errCopyDiffers, comparisonSizeLimit)
		}
		channel.Command = strings.Join(channel.commands, "\n")
		divergence := verifier.Compare(channel.Exchange)
		if divergence != nil {
			return fmt.Errorf("%w: %s", errCopyDiffers, divergence.Reason)
		}
	}
	return nil
}
