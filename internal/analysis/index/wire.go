package index

import (
	"bytes"
	"cmp"
	"encoding/gob"
	"encoding/json"
	"errors"
	"net/url"

	"decoysplice/internal/capture/reader"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/transport"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/cluster/rpc"
	"decoysplice/internal/protocol/event"
)

// Calls of an indexer use encoding/gob, which keeps attackers' invalid UTF-8.

var (
	clientRoles = []pki.Role{pki.RoleOperator, pki.RoleAnalyst}
	callQuery   = rpc.Method[rpc.RawRequest, rpc.RawResponse]{Path: "/v1/query", Roles: clientRoles}
	callProbe   = rpc.Method[struct{}, struct{}]{Path: "/v1/probe", Roles: clientRoles}
)

type queryRequest struct {
	// Cell is the one whose sessions the caller expects.
	Cell, Query string
	// NeedsUpdate is true if the caller's latest update was that of another indexer.
	NeedsUpdate bool
	Body        []byte
}

type queryResponse struct {
	Status indexerStatus
	Error  encodedError
	Body   []byte
}

type indexerStatus struct {
	Freshness Freshness
	Loss      encodedError
	// Cells names those of the deployment.
	Cells []string
}

// sentinelErrors lists those that a caller can tell apart. The first that matches is kept.
var sentinelErrors = []error{errBehind, reader.ErrIncomplete, transport.ErrLost, ErrNoGeography, ErrNotFound, ErrAmbiguous}

// encodedError has an empty Text for nil.
type encodedError struct {
	Text string
	// Sentinel is a position in sentinelErrors plus 1, or 0.
	Sentinel int
}

func encodeError(err error) encodedError {
	if err == nil {
		return encodedError{}
	}
	for position, sentinel := range sentinelErrors {
		if errors.Is(err, sentinel) {
			return encodedError{Text: err.Error(), Sentinel: position + 1}
		}
	}
	return encodedError{Text: err.Error()}
}

func (e encodedError) toError() error {
	if e.Text == "" {
		return nil
	}
	return e
}

func (e encodedError) Error() string { return e.Text }

func (e encodedError) Unwrap() error {
	if e.Sentinel < 1 || e.Sentinel > len(sentinelErrors) {
		return nil
	}
	return sentinelErrors[e.Sentinel-1]
}

func encodeValue(value any) ([]byte, error) {
	var encoded bytes.Buffer
	err := gob.NewEncoder(&encoded).Encode(value)
	return encoded.Bytes(), err
}

func decodeValue(encoded []byte, target any) error {
	return gob.NewDecoder(bytes.NewReader(encoded)).Decode(target)
}

// encodedFilter has the bounds of the time range, because an age depends on a clock.
type encodedFilter struct {
	Criteria                            url.Values
	StartID, EndID                      record.SessionID
	SkipsEarlierActivity, RequiresFiles bool
	Matches                             *record.Scope
}

// GobEncode implements gob.GobEncoder.
func (f Filter) GobEncode() ([]byte, error) {
	return encodeValue(encodedFilter{
		Criteria: f.criteria, StartID: f.startID, EndID: f.endID, SkipsEarlierActivity: f.SkipsEarlierActivity, RequiresFiles: f.requiresFiles, Matches: f.matches,
	})
}

// GobDecode implements gob.GobDecoder.
func (f *Filter) GobDecode(encoded []byte) (err error) {
	var decoded encodedFilter
	if err = decodeValue(encoded, &decoded); err == nil {
		decoded.Criteria.Del("since")
		decoded.Criteria.Del("until")
		*f, err = ParseFilter(decoded.Criteria)
	}
	f.startID, f.endID, f.SkipsEarlierActivity, f.matches = decoded.StartID, decoded.EndID, decoded.SkipsEarlierActivity, decoded.Matches
	if decoded.RequiresFiles {
		*f = f.RequireFiles()
	}
	return err
}

// GobEncode implements gob.GobEncoder.
func (p Position) GobEncode() ([]byte, error) { return json.Marshal(p) }

// GobDecode implements gob.GobDecoder.
func (p *Position) GobDecode(encoded []byte) error { return json.Unmarshal(encoded, p) }

// feedItems is encoded as a stream of encodedItem, which has each Summary once.
type feedItems []FeedItem

type encodedItem struct {
	// Item has a Session only if no earlier item has had that one. It lacks Reports, which the index has applied.
	Item FeedItem
	// SummaryNumber counts the distinct values of FeedItem.Session from 1, and is 0 for nil.
	SummaryNumber int
	// Event has the encoding of the log.
	Event []byte
	// Retraction is the only event that no log has. Event is then the retracted one.
	Retraction *event.Retraction
}

func (items feedItems) GobEncode() (_ []byte, err error) {
	var output bytes.Buffer
	encoder, numbers := gob.NewEncoder(&output), map[*Summary]int{nil: 0}
	for _, item := range items {
		var encoded encodedItem
		if retraction, isRetraction := item.Event.(event.Retraction); isRetraction {
			item.Event, retraction.Event = retraction.Event, nil
			encoded.Retraction = &retraction
		}
		if item.Event != nil {
			encoded.Event, err = record.EncodeEvent(item.Event)
		}
		summary := item.Session
		item.Event, item.Session = nil, nil
		if _, isSent := numbers[summary]; !isSent {
			numbers[summary], item.Session = len(numbers), new(*summary)
			item.Session.Reports = nil
		}
		encoded.Item, encoded.SummaryNumber = item, numbers[summary]
		if err = cmp.Or(err, encoder.Encode(&encoded)); err != nil {
			return nil, err
		}
	}
	return output.Bytes(), nil
}

func (items *feedItems) GobDecode(encoded []byte) (err error) {
	input, summaries := bytes.NewReader(encoded), map[int]*Summary{}
	for decoder := gob.NewDecoder(input); input.Len() > 0 && err == nil; {
		var current encodedItem
		if err = decoder.Decode(&current); current.Event != nil && err == nil {
			current.Item.Event, err = record.Record{Payload: current.Event}.DecodeEvent()
		}
		if current.Retraction != nil {
			current.Retraction.Event = current.Item.Event
			current.Item.Event = *current.Retraction
		}
		current.Item.Session = cmp.Or(current.Item.Session, summaries[current.SummaryNumber])
		summaries[current.SummaryNumber], *items = current.Item.Session, append(*items, current.Item)
	}
	return err
}
