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
		if len(text) >= sha256.Size && len(text) <= maxLongTextSize && t.isFirstSave("long_texts", block, text) {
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

// textDigest is the SHA-256 of a user name or a credential.
type textDigest [sha256.Size]byte

func hashText(text string) textDigest { return sha256.Sum256([]byte(text)) }

// newDigestTerm takes termUser or termPassword.
func newDigestTerm(kind termKind, digest textDigest) term {
	return term(append([]byte{byte(termDigest), byte(kind)}, digest[:]...))
}

func newCredentialsTerm(user, password textDigest) term {
	return newTerm(termCredentials, string(user[:])+string(password[:]))
}

// listLoginTerms returns the texts for rankings, and the digests for filters.
func listLoginTerms(user, password string) []term {
	userDigest, passwordDigest := hashText(user), hashText(password)
	return []term{
		newTerm(termUser, user), newTerm(termPassword, password),
		newDigestTerm(termUser, userDigest), newDigestTerm(termPassword, passwordDigest), newCredentialsTerm(userDigest, passwordDigest),
	}
}

// matchCredential takes termUser or termPassword. The first user name and the first
// password of a filter must be of the same attempt.
func matchCredential(kind termKind) func(*Filter, string) error {
	return func(f *Filter, value string) error {
		digest := hashText(sanitize.Unescape(value))
		if parsed, ok := parseDigest(value); ok {
			digest = textDigest(parsed)
		}
		f.addTerm(newDigestTerm(kind, digest))
		if pair, ok := f.findPairTerm(kind, digest); ok {
			f.addTerm(pair)
		}
		if kind == termUser {
			f.user = cmp.Or(f.user, &digest)
		} else {
			f.password = cmp.Or(f.password, &digest)
		}
		return nil
	}
}

// findPairTerm returns the attempt that the filter would require after gaining digest.
func (f *Filter) findPairTerm(kind termKind, digest textDigest) (pair term, ok bool) {
	switch {
	case kind == termUser && f.user == nil && f.password != nil:
		return newCredentialsTerm(digest, *f.password), true
	case kind == termPassword && f.password == nil && f.user != nil:
		return newCredentialsTerm(*f.user, digest), true
	}
	return "", false
}

// scanCredentials counts a value in the sessions that the filter would select with it.
func scanCredentials(kind termKind) fieldScanner {
	return func(m *matcher, block int64, selected *memberSet, addCount func(fieldValue, int)) {
		_, needsPair := m.findPairTerm(kind, textDigest{})
		scanTerms(kind, decodeText)(m, block, selected, func(value fieldValue, count int) {
			if needsPair {
				members := m.findPairMembers(block, kind, value)
				members.intersectMembers(selected, false)
				count = members.countMembers()
			}
			if count > 0 {
				addCount(value, count)
			}
		})
	}
}

func (m *matcher) findPairMembers(block int64, kind termKind, value fieldValue) memberSet {
	digest := hashText(value.text)
	if parsed, _ := parseDigest(value.text); value.isDigest {
		digest = textDigest(parsed)
	}
	pair, _ := m.findPairTerm(kind, digest)
	return m.transaction.loadMembers(block, pair)
}
