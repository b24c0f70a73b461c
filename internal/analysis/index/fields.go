package index

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"unsafe"
)

// fieldValue is a RankedValue without its count.
type fieldValue struct {
	text     string
	isDigest bool
}

// A fieldScanner counts, for each value in block, the selected sessions that have it.
type fieldScanner func(m *matcher, block int64, selected *memberSet, addCount func(fieldValue, int))

// visitField has no fieldScanner, because a visit spans blocks.
const visitField = "visit"

// fieldScanners has names of Criteria as keys.
var fieldScanners = map[string]fieldScanner{
	"source": scanSources, "target": scanTerms(termTarget, decodeAddress),
	"port": scanTerms(termPort, decodeText), "protocol": scanTerms(termProtocol, decodeText),
	"user": scanCredentials(termUser), "password": scanCredentials(termPassword),
	commandField: scanCommands, "file-hash": scanTerms(termFile, decodeFileHash), "upload-hash": scanTerms(termUpload, decodeFileHash),
	"hassh": scanTerms(termHASSH, decodeText), "ja4": scanTerms(termJA4, decodeText), "url": scanTerms(termURL, decodeText),
	"rule": scanTerms(termRule, decodeText), "persona": scanTerms(termPersona, decodeText), "campaign": scanCampaigns,
	"asn": scanLocationField(getASN), "country": scanLocationField(getCountry), visitField: nil,
}

// ListRankedFields returns the fields that RankValues accepts.
func ListRankedFields() []string { return slices.Sorted(maps.Keys(fieldScanners)) }

// CheckRankedField returns an error unless RankValues accepts field.
func CheckRankedField(field string) error {
	if _, isKnown := fieldScanners[field]; !isKnown {
		return fmt.Errorf("the field is %.80q, expected one of %s", field, strings.Join(ListRankedFields(), ", "))
	}
	return nil
}

// findScanner fails t unless field is ranked. The scanner may skip the values that isNeeded,
// unless it is nil, rejects. That must not retain them.
func (t *transaction) findScanner(field string, isNeeded func(fieldValue) bool) fieldScanner {
	switch {
	case !t.checkError(CheckRankedField(field)) || field == visitField:
		return func(*matcher, int64, *memberSet, func(fieldValue, int)) {}
	case field == commandField && isNeeded != nil:
		return scanSomeCommands(func(command []byte) bool {
			return isNeeded(fieldValue{text: unsafe.String(unsafe.SliceData(command), len(command))})
		})
	}
	return fieldScanners[field]
}

func scanTerms(kind termKind, decodeValue func([]byte) (fieldValue, bool)) fieldScanner {
	return func(m *matcher, block int64, selected *memberSet, addCount func(fieldValue, int)) {
		m.transaction.scanPostings(block, kind, func(stored, encoded []byte) {
			if count := selected.countEncoded(encoded); count > 0 {
				if value, ok := decodeValue(stored); ok {
					addCount(value, count)
				}
			}
		})
	}
}

// countSources reads entries, which takes fewer rows than the postings of addresses.
func (t *transaction) countSources(block int64, selected *memberSet) map[[16]byte]int {
	counts := make(map[[16]byte]int, selected.countMembers()/2)
	t.scanEntries(block, selected, func(_ uint16, session entry) {
		if session.machine != 0 {
			counts[session.source]++
		}
	})
	return counts
}

func decodeSource(source [16]byte) netip.Addr { return netip.AddrFrom16(source).Unmap() }

func scanSources(m *matcher, block int64, selected *memberSet, addCount func(fieldValue, int)) {
	for source, count := range m.transaction.countSources(block, selected) {
		addCount(fieldValue{text: decodeSource(source).String()}, count)
	}
}

// decodeText is the inverse of newTerm.
func decodeText(stored []byte) (fieldValue, bool) {
	if len(stored) == sha256.Size {
		return fieldValue{text: digestPrefix + hex.EncodeToString(stored), isDigest: true}, true
	}
	return fieldValue{text: string(stored)}, true
}

// decodeAddress is the inverse of newPrefixTerm, and accepts only whole addresses.
func decodeAddress(stored []byte) (fieldValue, bool) {
	address, _ := netip.AddrFromSlice(stored[2:])
	return fieldValue{text: address.String()}, stored[0] == stored[1]
}

func decodeFileHash(stored []byte) (fieldValue, bool) {
	return fieldValue{text: hex.EncodeToString(stored)}, len(stored) == sha256.Size
}
