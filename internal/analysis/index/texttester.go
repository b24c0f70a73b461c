package index

import (
	"crypto/sha256"
	"database/sql"
)

// maxTestedTextCount bounds textTester.results.
const maxTestedTextCount = 1 << 16

// textTester tests the values of terms, of which the long ones are stored as digests.
type textTester struct {
	transaction *transaction
	isMatch     func(string) bool
	// blockResults has the texts whose newest block is block, unless it is nil. results has some others.
	blockResults, results map[textDigest]bool
	block                 int64
}

// testValue takes the stored value of a term in block. It returns false for a text that the index does not have.
func (r *textTester) testValue(block int64, stored []byte) bool {
	if len(stored) != sha256.Size {
		return r.isMatch(string(stored))
	}
	if r.blockResults == nil || r.block != block {
		r.testBlock(block)
	}
	digest := textDigest(stored)
	result, isKnown := r.blockResults[digest]
	if !isKnown {
		result, isKnown = r.results[digest]
	}
	if !isKnown {
		if len(r.results) == maxTestedTextCount {
			clear(r.results)
		}
		value, _ := decodeText(stored)
		value = r.transaction.resolveDigest(value)
		result = !value.isDigest && r.isMatch(value.text)
		r.results[digest] = result
	}
	return result
}

// testBlock reads the texts of block in one query, since a lookup for each would read random pages.
func (r *textTester) testBlock(block int64) {
	r.block, r.blockResults = block, make(map[textDigest]bool, len(r.blockResults))
	var digest, text sql.RawBytes
	r.transaction.scanRows(`SELECT digest, text FROM long_texts WHERE block = ?`, []any{block}, []any{&digest, &text}, func() {
		r.blockResults[textDigest(digest)] = r.isMatch(string(text))
	})
}
