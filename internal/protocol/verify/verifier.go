// Package verify decides whether a follower's reply matches what the attacker
// saw, and translates the identifiers in which the two differ.
//
// Comparison is exact. The only exceptions are typed fields, which a Catalog
// declares or an emulator reports; both values of a field must pass the check
// of its type. There is no similarity threshold.
package verify

import (
	"bytes"
	"time"

	"decoysplice/internal/protocol"
)

// Exchange is one command with the replies of two decoys.
type Exchange struct {
	Command string
	// Expected is what the attacker saw, with the emulator's Fields.
	Expected []protocol.Message
	// Actual is the follower's untranslated reply.
	Actual []protocol.Message
	// Lag is how much later than Expected the follower produced Actual.
	Lag time.Duration
	// LagUncertainty bounds the error of Lag in either direction, if Lag is an
	// estimate.
	LagUncertainty time.Duration
}

// Verifier holds the identifier map of one decoy leg. It performs no I/O, reads
// no clock and is not safe for concurrent use.
type Verifier struct {
	catalog      *Catalog
	protocolName string
	rules        protocolRules         `snapshot:"-"`
	types        map[string]*fieldType `snapshot:"-"`
	codec        protocol.Codec
	identifiers  identifierMap
	lags         lagRange
	carriers     []*rule
	// assignments holds the source text of the value that each shell variable was last given.
	assignments map[string]string
	channels    map[uint32]channelContext
	uploads     map[uint32]upload
	// uploadDivergence is set once an upload names an identifier that differs on the decoy.
	uploadDivergence *Divergence
	hasChangedTime   bool
}

// HasChangedTime reports whether a matching reply has had another time than the attacker saw. Unlike
// an identifier, a time is not translated, so reading a file's or a process's again would show the change.
func (v *Verifier) HasChangedTime() bool { return v.hasChangedTime }

// Compare returns nil if the replies of exchange match. Only then does it add
// their identifiers to the map.
func (v *Verifier) Compare(exchange Exchange) *Divergence {
	if v.uploadDivergence != nil {
		return v.uploadDivergence
	}
	v.lags.include(exchange.Lag-exchange.LagUncertainty, exchange.Lag+exchange.LagUncertainty)
	if count := len(exchange.Actual); count > 0 {
		v.trackOutput(exchange.Actual[count-1])
	}
	current := comparison{Verifier: v, selected: v.selectRules(exchange.Command)}
	divergence := current.compareReplies(exchange.Expected, exchange.Actual)
	if divergence != nil {
		v.identifiers.rollBack(0)
		return divergence
	}
	v.hasChangedTime = v.hasChangedTime || current.hasDifferentTime
	for _, pair := range v.identifiers.commit() {
		v.addCarriers(pair, exchange.Command)
	}
	return nil
}

// ExtractText returns the text of a reply for giveaway rules, without Opaque
// data. Each value ends a line, except a piece of a stream.
func ExtractText(codec protocol.Codec, messages []protocol.Message) []byte {
	return extractValues(codec, messages, false)
}

// ExtractTextAndContents is ExtractText with Opaque data.
func ExtractTextAndContents(codec protocol.Codec, messages []protocol.Message) []byte {
	return extractValues(codec, messages, true)
}

func extractValues(codec protocol.Codec, messages []protocol.Message, includesOpaque bool) []byte {
	var text []byte
	for _, message := range messages {
		if message.Kind < protocol.FirstKind || message.Has(protocol.Opaque) && !includesOpaque {
			continue
		}
		for _, value := range listValues(codec, message) {
			if value.Name != protocol.ValueText && (value.Name != protocol.ValueContent || !includesOpaque) {
				continue
			}
			text = append(text, value.Data...)
			if !message.Has(protocol.Stream) && !bytes.HasSuffix(value.Data, lineFeed) {
				text = append(text, '\n')
			}
		}
	}
	return text
}

func listValues(codec protocol.Codec, output protocol.Message) []protocol.Value {
	var values []protocol.Value
	codec.Rewrite(protocol.Output, output, func(value protocol.Value) []byte {
		values = append(values, value)
		return value.Data
	})
	return values
}
