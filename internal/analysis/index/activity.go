package index

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"decoysplice/internal/analysis/upload"
	"decoysplice/internal/capture/reader"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
)

const (
	// maxChunkSize bounds the memory of the activities that are processed together.
	maxChunkSize = 32 << 20
	// activityOverhead approximates the memory of an Activity without its text.
	activityOverhead = 256
)

var errChunkFull = errors.New("the chunk has reached maxChunkSize")

// Activity is an event, a command or a finished upload: exactly one of Event,
// Command and File is set.
type Activity struct {
	// SessionID is zero for an event.Egress that has no session.
	SessionID record.SessionID
	// Sequence is 0 for a File.
	Sequence uint64
	// Epoch is as in record.Record.
	Epoch   uint16
	Time    time.Time
	Event   event.Event
	Command string
	File    *upload.File
}

// keystroke is the Event of an input with a single key.
type keystroke struct{}

func (keystroke) EventName() string { return "keystroke" }

// requestedURLs is the part of an event.Egress that the index keeps for its session.
type requestedURLs struct {
	event.Origin
	urls []string
}

func (requestedURLs) EventName() string { return "requested_urls" }

// dropInternal removes the items that only the index uses.
func dropInternal(items []FeedItem) []FeedItem {
	return slices.DeleteFunc(items, func(item FeedItem) bool {
		_, isKeystroke := item.Event.(keystroke)
		_, isFileHead := item.Event.(event.FileData)
		_, isTiming := item.Event.(event.HandoffReply)
		return isKeystroke || isFileHead || isTiming
	})
}

// chunk is a part of the log.
type chunk struct {
	activities []Activity
	// isLast is true if the chunk reaches the end of the log.
	isLast bool
	// incomplete is nil or wraps reader.ErrIncomplete.
	incomplete error
}

// readChunk returns the events and commands of scope that are not in cursor, and adds them to it.
func (x *Index) readChunk(ctx context.Context, cursor *reader.Cursor, scope record.Scope) (chunk, error) {
	var result chunk
	var size int
	err := x.log.ReadTail(ctx, cursor, newActivityFilter(scope), func(records []record.Record) error {
		if size >= x.chunkSize {
			return errChunkFull
		}
		for _, entry := range records {
			if activity, ok := decodeActivity(entry); ok {
				result.activities = append(result.activities, activity)
				size += activityOverhead + len(entry.Payload)
			}
		}
		return nil
	})
	x.addProgress(len(result.activities))
	result.isLast = !errors.Is(err, errChunkFull)
	if errors.Is(err, reader.ErrIncomplete) {
		result.incomplete = err
	} else if result.isLast {
		return result, err
	}
	return result, nil
}

func newActivityFilter(scope record.Scope) record.Filter {
	return record.Filter{Scope: scope, Types: []record.Type{record.Input, record.Event}, Projection: record.ProjectActivity}
}

// decodeActivity skips what this version cannot decode, such as a newer event.
func decodeActivity(entry record.Record) (Activity, bool) {
	activity := Activity{SessionID: entry.Session, Sequence: entry.Sequence, Epoch: entry.Epoch, Time: entry.Time.UTC()}
	if entry.Type == record.Input {
		input, err := entry.DecodeMessage()
		if err == nil && input.IsKeystroke() {
			activity.Event = keystroke{}
			return activity, true
		}
		activity.Command = input.Command
		return activity, err == nil && input.Command != "" && !protocol.HasGuessedCommand(input)
	}
	name, encoded := entry.SplitEvent()
	if name == (event.FileData{}).EventName() && !bytes.Contains(encoded, []byte(`"offset":0,`)) || name == (event.Message{}).EventName() {
		return activity, false
	}
	var err error
	activity.Event, err = entry.DecodeEvent()
	switch details := activity.Event.(type) {
	case event.Egress:
		activity.SessionID, _ = entry.FindSubject()
		return activity, !details.Replay
	case event.FileData:
		details.Data = bytes.Clone(details.Data[:min(len(details.Data), upload.HeadSize)])
		activity.Event = details
		activity.SessionID, _ = entry.FindSubject()
	case event.Activity:
		activity.SessionID, _ = entry.FindSubject()
	case event.Command:
		activity.Event, activity.Command = nil, details.Text
	case event.Close:
		if details.IsLate() {
			activity.Event = event.Close{Reason: ReasonProxyLost}
		}
	case event.Plaintext:
		return activity, false
	}
	return activity, err == nil
}
