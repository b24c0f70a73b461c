package verify

import (
	"fmt"
	"slices"

	"decoysplice/internal/protocol"
)

const (
	// maxIdentifierCount bounds the map of a leg. A reply that would exceed it
	// diverges.
	maxIdentifierCount = 32768
	// minTokenSize is the length below which a value could occur by chance.
	minTokenSize = 6
	// unboundedTokenSize is the length from which a token is also recognized
	// in the middle of a word. A shorter one could occur in base64 data.
	unboundedTokenSize = 10
)

type identifierKey struct {
	valueType *fieldType
	value     string
}

// identifierPair is one identifier as the attacker and the decoy know it.
type identifierPair struct {
	valueType        *fieldType
	expected, actual string
}

func (p identifierPair) needsTranslation() bool { return p.expected != p.actual }

// isRestoredInFiles is true for $RANDOM. A slot's variables can have its own value
// while its restored files have the attacker's.
func (t *fieldType) isRestoredInFiles() bool { return t.name == "random" }

// identifierMap is a one-to-one map for each type. Its arrays are indexed by
// protocol.Direction: Input leads from the attacker's values to the decoy's.
type identifierMap struct {
	pairs [2]map[identifierKey]string `snapshot:"-"`
	// uncommitted lists the pairs that the current comparison added.
	uncommitted []identifierPair
	// tokens indexes the committed tokens that need translation.
	tokens [2]*tokenIndex `snapshot:"-"`
	// positionalTypes lists the types, other than tokens, of which a committed
	// identifier needs translation.
	positionalTypes []*fieldType `snapshot:"-"`
	history         pairHistory
}

func (m *identifierMap) hasTranslation() bool {
	return len(m.positionalTypes) > 0 || m.tokens[protocol.Input] != nil
}

// addPair returns an error if either value of pair has another counterpart.
func (m *identifierMap) addPair(pair identifierPair) error {
	expectedKey, actualKey := identifierKey{pair.valueType, pair.expected}, identifierKey{pair.valueType, pair.actual}
	if known, ok := m.pairs[protocol.Input][expectedKey]; ok {
		if known == pair.actual || pair.valueType.isRestoredInFiles() && !pair.needsTranslation() {
			return nil
		}
		return fmt.Errorf("%s %+q maps to %+q, not %+q", pair.valueType.name, pair.expected, known, pair.actual)
	}
	if known, ok := m.pairs[protocol.Output][actualKey]; ok {
		return fmt.Errorf("the follower's %s %+q maps to %+q, not %+q", pair.valueType.name, pair.actual, known, pair.expected)
	}
	if len(m.pairs[protocol.Input]) == maxIdentifierCount {
		return fmt.Errorf("the session has more than %d identifiers", maxIdentifierCount)
	}
	if m.pairs[protocol.Input] == nil {
		m.pairs = [2]map[identifierKey]string{{}, {}}
	}
	m.pairs[protocol.Input][expectedKey], m.pairs[protocol.Output][actualKey] = pair.actual, pair.expected
	m.uncommitted = append(m.uncommitted, pair)
	return nil
}

// rollBack removes the uncommitted pairs from index checkpoint on.
func (m *identifierMap) rollBack(checkpoint int) {
	for _, pair := range m.uncommitted[checkpoint:] {
		delete(m.pairs[protocol.Input], identifierKey{pair.valueType, pair.expected})
		delete(m.pairs[protocol.Output], identifierKey{pair.valueType, pair.actual})
	}
	m.uncommitted = m.uncommitted[:checkpoint]
}

// commit makes the uncommitted pairs permanent and returns those that need
// translation.
func (m *identifierMap) commit() []identifierPair {
	for _, pair := range m.uncommitted {
		m.history.appendPair(pair)
	}
	translated := slices.DeleteFunc(m.uncommitted, func(pair identifierPair) bool { return !pair.needsTranslation() })
	m.uncommitted = nil
	for _, pair := range translated {
		if pair.valueType.Check != checkToken {
			if !slices.Contains(m.positionalTypes, pair.valueType) {
				m.positionalTypes = append(m.positionalTypes, pair.valueType)
			}
			continue
		}
		if m.tokens[protocol.Input] == nil {
			m.tokens = [2]*tokenIndex{newTokenIndex(), newTokenIndex()}
		}
		m.tokens[protocol.Input].addToken(pair.expected, pair.valueType)
		m.tokens[protocol.Output].addToken(pair.actual, pair.valueType)
	}
	return translated
}

// translate returns the counterpart of value, if that differs from value.
//
// An unmapped value can collide with a mapped one: the decoy starts a process
// 4312 while the attacker knows the decoy's 5000 as 4312. Following the map
// backwards from 4312 ends at a value that is free, here 5000. This extends the
// map to a permutation, so the two directions stay inverse without new state.
func (m *identifierMap) translate(direction protocol.Direction, valueType *fieldType, value []byte) (string, bool) {
	if result, ok := m.pairs[direction][identifierKey{valueType, string(value)}]; ok {
		return result, result != string(value)
	}
	_, isDecoyValue := m.pairs[protocol.Output][identifierKey{valueType, string(value)}]
	if direction == protocol.Output && (valueType.isStoredClock || valueType.isRestoredInFiles() && !isDecoyValue) {
		return "", false
	}
	reverse := m.pairs[protocol.Output-direction]
	result, collides := reverse[identifierKey{valueType, string(value)}]
	for next, ok := result, collides; ok; next, ok = reverse[identifierKey{valueType, result}] {
		result = next
	}
	return result, collides
}

// tokenIndex finds known tokens in one pass over a text, however many there are.
type tokenIndex struct {
	types   map[string]*fieldType
	lengths []int
	// prefixes has bit second%64 of element first set for each token's first
	// two bytes. It rejects most positions without a map lookup.
	prefixes [256]uint64
}

func newTokenIndex() *tokenIndex { return &tokenIndex{types: map[string]*fieldType{}} }

func (x *tokenIndex) addToken(token string, valueType *fieldType) {
	x.types[token] = valueType
	x.prefixes[token[0]] |= 1 << (token[1] % 64)
	if !slices.Contains(x.lengths, len(token)) {
		x.lengths = append(x.lengths, len(token))
	}
}

// findTokens returns the tokens in text. They need not start a word: a
// template's prefix or a color sequence can precede them. A nil index has no
// tokens.
func (x *tokenIndex) findTokens(text []byte) []span {
	if x == nil {
		return nil
	}
	var spans []span
	for start := 0; start+minTokenSize <= len(text); start++ {
		if x.prefixes[text[start]]&(1<<(text[start+1]%64)) == 0 {
			continue
		}
		for _, length := range x.lengths {
			end := start + length
			if end > len(text) || end < len(text) && length < unboundedTokenSize && isAlphanumeric(text[end]) {
				continue
			}
			if valueType := x.types[string(text[start:end])]; valueType != nil {
				spans = append(spans, span{start: start, end: end, valueType: valueType, reference: true})
				start = end - 1
				break
			}
		}
	}
	return spans
}
