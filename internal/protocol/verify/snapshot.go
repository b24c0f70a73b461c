package verify

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"decoysplice/internal/base/snapshot"
)

func init() { snapshot.Register(&Verifier{}) }

// NameExternals returns what a Verifier shares with the catalog. Types keep their
// names when a field file changes.
func (c *Catalog) NameExternals() *snapshot.Externals {
	externals := &snapshot.Externals{}
	externals.Add("catalog", c)
	for name, valueType := range c.types {
		externals.Add("type "+name, valueType)
	}
	for protocolName, rules := range c.rules {
		for index, r := range slices.Concat(rules.unconditional, rules.conditional) {
			name := fmt.Sprintln("rule", protocolName, index, r.keywords, r.command, r.valueName)
			externals.Add(name, r)
			for typeName, valueType := range c.types {
				if stored := r.storedTypes[valueType]; stored != nil {
					externals.Add(name+typeName, stored)
				}
			}
		}
	}
	return externals
}

// RestoreSnapshot implements snapshot.Restorer.
func (v *Verifier) RestoreSnapshot() error {
	v.rules, v.types = v.catalog.rules[v.protocolName], v.catalog.types
	return v.identifiers.restorePairs()
}

// pairHistory holds the committed pairs of an identifierMap in a form that costs a snapshot
// nothing while no pair is added, as on a primary.
type pairHistory struct {
	types []*fieldType
	// encoded has an index of types, and the two lengths and values, for each pair.
	encoded []byte `snapshot:",immutable"`
}

func (h *pairHistory) appendPair(pair identifierPair) {
	index := slices.Index(h.types, pair.valueType)
	if index < 0 {
		index, h.types = len(h.types), append(h.types, pair.valueType)
	}
	for _, number := range []int{index, len(pair.expected), len(pair.actual)} {
		h.encoded = binary.AppendUvarint(h.encoded, uint64(number))
	}
	h.encoded = append(append(h.encoded, pair.expected...), pair.actual...)
}

func (h *pairHistory) listPairs() (pairs []identifierPair, _ error) {
	for encoded := bytes.NewBuffer(h.encoded); encoded.Len() > 0; {
		index, indexErr := binary.ReadUvarint(encoded)
		expectedSize, expectedErr := binary.ReadUvarint(encoded)
		actualSize, err := binary.ReadUvarint(encoded)
		if errors.Join(indexErr, expectedErr, err) != nil || index >= uint64(len(h.types)) || max(expectedSize, actualSize, expectedSize+actualSize) > uint64(encoded.Len()) {
			return nil, fmt.Errorf("identifier pair %d is malformed", len(pairs))
		}
		pairs = append(pairs, identifierPair{h.types[index], string(encoded.Next(int(expectedSize))), string(encoded.Next(int(actualSize)))})
	}
	return pairs, nil
}

func (m *identifierMap) restorePairs() error {
	committed, err := m.history.listPairs()
	uncommitted := m.uncommitted
	*m = identifierMap{}
	for _, pair := range committed {
		err = errors.Join(err, m.addPair(pair))
	}
	m.commit()
	for _, pair := range uncommitted {
		err = errors.Join(err, m.addPair(pair))
	}
	return err
}
