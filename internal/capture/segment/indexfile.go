package segment

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"

	"decoysplice/internal/capture/record"
)

// sessionsPrefix starts the value of Extent.Sessions. It is in no JSON string, which would escape the quotes.
const sessionsPrefix = `"sessions":{`

var errMalformedSessions = errors.New("malformed list of sessions")

// Encode returns the contents of the index file.
func (x *Index) Encode() []byte {
	versioned := *x
	versioned.Version = Version
	return EncodeChecksummed(versioned)
}

// LoadIndex reads the index file of segment id.
func LoadIndex(directory fs.FS, id ID) (*Index, error) {
	return LoadPartialIndex(directory, id, record.Filter{})
}

// LoadPartialIndex is LoadIndex, but omits the sessions that filter cannot select. The result serves only scans with filter.
func LoadPartialIndex(directory fs.FS, id ID, filter record.Filter) (*Index, error) {
	encoded, err := fs.ReadFile(directory, id.IndexFileName())
	if err != nil {
		return nil, err
	}
	if len(filter.Sessions) > 0 {
		filter.Scope = record.Scope{Members: slices.SortedFunc(slices.Values(filter.Sessions), record.SessionID.Compare)}
	}
	return decodeIndex(id, encoded, filter.Scope)
}

// DecodeIndex is the inverse of Index.Encode.
func DecodeIndex(id ID, encoded []byte) (*Index, error) {
	return decodeIndex(id, encoded, record.Scope{})
}

func decodeIndex(id ID, encoded []byte, scope record.Scope) (*Index, error) {
	var index Index
	body, err := verifyChecksum(encoded)
	if err == nil {
		err = index.decodeBody(body, scope)
	}
	if err != nil {
		return nil, fmt.Errorf("index %s: %w", id.IndexFileName(), err)
	}
	if index.Version != Version {
		return nil, fmt.Errorf("index %s has version %d, expected %d", id.IndexFileName(), index.Version, Version)
	}
	return &index, nil
}

// decodeBody parses the sessions itself. They are nearly all of a file, and with encoding/json
// they would take most of the time of a read of a few sessions.
func (x *Index) decodeBody(body []byte, scope record.Scope) error {
	var remainder []byte
	var lists [][]byte
	for {
		before, after, hasList := bytes.Cut(body, []byte(sessionsPrefix))
		if remainder = append(remainder, before...); !hasList {
			break
		}
		var list []byte
		list, body, _ = bytes.Cut(after, []byte("}"))
		lists, remainder = append(lists, list), append(remainder, sessionsPrefix+"}"...)
	}
	if err := json.Unmarshal(remainder, x); err != nil {
		return err
	}
	for _, extent := range x.Extents {
		if extent.Sessions == nil {
			continue
		}
		if len(lists) == 0 || !decodeSessions(lists[0], scope, extent.Sessions) {
			return errMalformedSessions
		}
		lists = lists[1:]
	}
	return nil
}

// decodeSessions takes pairs of the form "ID":MASK in ascending order, separated by commas. It bisects
// list, and skips the parts that are outside scope.
func decodeSessions(list []byte, scope record.Scope, masks map[record.SessionID]uint32) (isValid bool) {
	const minBisectedSize = 512
	if len(list) >= minBisectedSize && !scope.IsZero() {
		first, _, isFirstValid := decodePair(list[:max(bytes.IndexByte(list, ','), 0)])
		last, _, isLastValid := decodePair(list[bytes.LastIndexByte(list, ',')+1:])
		if isValid = isFirstValid && isLastValid; !isValid || !scope.OverlapsRange(first, last) {
			return isValid
		}
		middle := bytes.LastIndexByte(list[:len(list)/2], ',')
		return middle >= 0 && decodeSessions(list[:middle], scope, masks) && decodeSessions(list[middle+1:], scope, masks)
	}
	for len(list) > 0 {
		var pair []byte
		pair, list, _ = bytes.Cut(list, []byte(","))
		id, mask, isValid := decodePair(pair)
		if !isValid {
			return false
		}
		if scope.Contains(id) {
			masks[id] = mask
		}
	}
	return true
}

func decodePair(pair []byte) (id record.SessionID, mask uint32, isValid bool) {
	const idEnd = len(`"`) + 2*len(id)
	if len(pair) <= idEnd+len(`":`) {
		return id, 0, false
	}
	_, idErr := hex.Decode(id[:], pair[1:idEnd])
	parsed, err := strconv.ParseUint(string(pair[idEnd+len(`":`):]), 10, 32)
	return id, uint32(parsed), idErr == nil && err == nil
}
