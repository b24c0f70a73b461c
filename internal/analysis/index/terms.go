package index

import (
	"cmp"
	"crypto/sha256"
	"database/sql"
	"encoding/hex"
	"maps"
	"net/netip"
	"slices"
)

// A term is a property that a session has or lacks: a termKind and a value.
// The order in which records arrive does not matter.
type term string

// termKind values are stored.
type termKind byte

const (
	termConnected termKind = iota + 1
	termClosed
	termProtocol
	termSource
	termTarget
	termPort
	termUser
	termPassword
	termCredentials
	termFile
	termTier
	termHandoff
	termLoggedIn
	termDigest
	termLostProxy
	termUpload
	termHasCommands
	termTyped
	termPersona
	termHASSH
	termJA4
	termRule
	termURL
	termHistoryFile
)

func newTerm(kind termKind, value string) term {
	if len(value) >= sha256.Size {
		digest := sha256.Sum256([]byte(value))
		value = string(digest[:])
	}
	return term(string(rune(kind)) + value)
}

// newFileTerm takes a SHA-256 in hexadecimal.
func newFileTerm(kind termKind, hash string) term {
	digest, _ := hex.DecodeString(hash) // An invalid claim of a decoy matches no filter.
	return term(string(rune(kind)) + string(digest[:min(len(digest), sha256.Size)]))
}

// newPrefixTerm returns the term of the addresses that share byteCount bytes with address.
func newPrefixTerm(kind termKind, address []byte, byteCount int) term {
	return newTerm(kind, string([]byte{byte(len(address)), byte(byteCount)})+string(address[:byteCount]))
}

// listAddressTerms returns a term for each prefix of whole bytes.
func listAddressTerms(kind termKind, address netip.Addr) (terms []term) {
	for index := range address.BitLen() / 8 {
		terms = append(terms, newPrefixTerm(kind, address.AsSlice(), index+1))
	}
	return terms
}

func (t *transaction) loadMembers(block int64, held term) (members memberSet) {
	var encoded []byte
	t.scanRow(`SELECT members FROM postings WHERE block = ? AND term = ?`, []any{block, []byte(held)}, &encoded)
	members.addEncoded(encoded)
	return members
}

// scanPostings calls visit for each term of kind in block, with its value and members. It must not retain them.
func (t *transaction) scanPostings(block int64, kind termKind, visit func(value, encoded []byte)) {
	var stored, encoded sql.RawBytes
	t.scanRows(`SELECT term, members FROM postings WHERE block = ? AND term >= ? AND term < ?`,
		[]any{block, []byte{byte(kind)}, []byte{byte(kind + 1)}}, []any{&stored, &encoded}, func() { visit(stored[1:], encoded) })
}

type postingKey struct {
	block int64
	term  term
}

// postingBuffer collects the terms of a transaction, to write each row once.
type postingBuffer map[postingKey][]uint16

func (b postingBuffer) addTerms(sessionNumber int64, terms ...term) {
	for _, added := range terms {
		key := postingKey{block: sessionNumber / blockSize, term: added}
		b[key] = append(b[key], uint16(sessionNumber%blockSize))
	}
}

func (b postingBuffer) savePostings(t *transaction) {
	compareKeys := func(a, b postingKey) int { return cmp.Or(cmp.Compare(a.block, b.block), cmp.Compare(a.term, b.term)) }
	for _, key := range slices.SortedFunc(maps.Keys(b), compareKeys) {
		var members memberSet
		for _, offset := range b[key] {
			members.addOffset(offset)
		}
		t.executeQuery(`INSERT INTO postings VALUES (?, ?, ?) ON CONFLICT DO UPDATE SET members = unite_members(members, excluded.members)`,
			key.block, []byte(key.term), members.encodeMembers())
	}
}
