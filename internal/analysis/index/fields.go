package index

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"
)

// fieldValue is a RankedValue without its count.
type fieldValue struct {
	text     string
	isDigest bool
}

// A fieldScanner calls visit once for each value in block, with the sessions that have it.
type fieldScanner func(m *matcher, block int64, visit func(fieldValue, memberSet))

// visitField has no fieldScanner, because a visit spans blocks.
const visitField = "visit"

// fieldScanners has names of Criteria as keys.
var fieldScanners = map[string]fieldScanner{
	"source": scanTerms(termSource, decodeAddress), "target": scanTerms(termTarget, decodeAddress),
	"port": scanTerms(termPort, decodeText), "protocol": scanTerms(termProtocol, decodeText),
	"user": scanCredentials(termUser), "password": scanCredentials(termPassword),
	"command": scanCommands, "file-hash": scanTerms(termFile, decodeFileHash), "upload-hash": scanTerms(termUpload, decodeFileHash),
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

func scanTerms(kind termKind, decodeValue func([]byte) (fieldValue, bool)) fieldScanner {
	return func(m *matcher, block int64, visit func(fieldValue, memberSet)) {
		m.transaction.scanPostings(block, kind, func(stored, encoded []byte) {
			if value, ok := decodeValue(stored); ok {
				var members memberSet
				members.addEncoded(encoded)
				visit(value, members)
			}
		})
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

func scanCommands(m *matcher, block int64, visit func(fieldValue, memberSet)) {
	var encoded []byte
	commands := offsetLists{}
	m.transaction.scanRows(`SELECT commands FROM command_groups WHERE block = ?`, []any{block}, []any{&encoded}, func() {
		for command, offsets := range decodeCommandGroup(encoded) {
			prefix := string(command[:min(len(command), maxSummaryTextSize)])
			commands[prefix] = append(commands[prefix], offsets...)
		}
	})
	commands.visitValues(visit)
}

func decodeFileHash(stored []byte) (fieldValue, bool) {
	return fieldValue{text: hex.EncodeToString(stored)}, len(stored) == sha256.Size
}

func (l offsetLists) visitValues(visit func(fieldValue, memberSet)) {
	for text, offsets := range l {
		var members memberSet
		members.addOffsets(offsets)
		visit(fieldValue{text: text}, members)
	}
}
