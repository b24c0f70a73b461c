package index

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"strings"

	"decoysplice/internal/analysis/sanitize"
)

const (
	// maxLongTextSize exceeds the size of the longest RSA public key.
	maxLongTextSize = 4096
	// digestPrefix and a SHA-256 in hexadecimal stand for a text that the index does not store.
	digestPrefix = "sha256:"
)

func (t *transaction) saveLongTexts(block int64, texts ...string) {
	for _, text := range texts {
		if len(text) >= sha256.Size && len(text) <= maxLongTextSize {
			digest := sha256.Sum256([]byte(text))
			t.executeQuery(`INSERT INTO long_texts VALUES (?1, ?2, ?3) ON CONFLICT DO UPDATE SET block = ?2 WHERE block < ?2`, digest[:], block, []byte(text))
		}
	}
}

func parseDigest(value string) (digest []byte, ok bool) {
	digits, hasPrefix := strings.CutPrefix(value, digestPrefix)
	digest, err := hex.DecodeString(digits)
	return digest, hasPrefix && err == nil && len(digest) == sha256.Size
}

// resolveDigest returns the text of value, if it is a digest and the index has that.
func (t *transaction) resolveDigest(value fieldValue) fieldValue {
	digest, _ := parseDigest(value.text)
	var text []byte
	if value.isDigest {
		t.scanRow(`SELECT text FROM long_texts WHERE digest = ?`, []any{digest}, &text)
	}
	if text == nil {
		return value
	}
	return fieldValue{text: string(text)}
}

// matchCredential takes termUser or termPassword. The first user name and the first
// password of a filter must be of the same attempt.
func matchCredential(kind termKind) func(*Filter, string) error {
	return func(f *Filter, value string) error {
		if digest, ok := parseDigest(value); ok {
			f.addTerm(term(string(rune(kind)) + string(digest)))
			return nil
		}
		text := sanitize.Unescape(value)
		f.addTerm(newTerm(kind, text))
		if pair, ok := f.findPairTerm(kind, text); ok {
			f.addTerm(pair)
		}
		if kind == termUser {
			f.user = cmp.Or(f.user, &text)
		} else {
			f.password = cmp.Or(f.password, &text)
		}
		return nil
	}
}

// findPairTerm returns the attempt that the filter would require after gaining text.
func (f *Filter) findPairTerm(kind termKind, text string) (pair term, ok bool) {
	switch {
	case kind == termUser && f.user == nil && f.password != nil:
		return newCredentialsTerm(text, *f.password), true
	case kind == termPassword && f.password == nil && f.user != nil:
		return newCredentialsTerm(*f.user, text), true
	}
	return "", false
}

// scanCredentials counts a value in the sessions that the filter would select with it.
func scanCredentials(kind termKind) fieldScanner {
	return func(m *matcher, block int64, visit func(fieldValue, memberSet)) {
		_, needsPair := m.findPairTerm(kind, "")
		scanTerms(kind, decodeText)(m, block, func(value fieldValue, members memberSet) {
			if needsPair {
				members = m.findPairMembers(block, kind, m.transaction.resolveDigest(value), members)
			}
			visit(value, members)
		})
	}
}

func (m *matcher) findPairMembers(block int64, kind termKind, value fieldValue, unpaired memberSet) (members memberSet) {
	if value.isDigest {
		return unpaired
	}
	pair, _ := m.findPairTerm(kind, value.text)
	var encoded []byte
	m.transaction.scanRow(`SELECT members FROM postings WHERE block = ? AND term = ?`, []any{block, []byte(pair)}, &encoded)
	members.addEncoded(encoded)
	return members
}
