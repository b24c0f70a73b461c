package view

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"decoysplice/internal/analysis/dissect"
	"decoysplice/internal/analysis/upload"
	"decoysplice/internal/capture/reader"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
)

const (
	// maxEgressCount bounds the egress events of an abridged timeline.
	maxEgressCount = 10_000
	// maxEchoSize is the amount of opaque output that is taken for echo, and not for a download.
	maxEchoSize = 4096
	// maxKeysSize bounds the keystrokes of one channel that wait for their command.
	maxKeysSize  = protocol.MaxDataSize
	interruptKey = 0x03
)

// Values of Item.Kind, besides those of package dissect and the names of events.
const (
	KindUpload   = "upload"
	KindDownload = "download"
	// KindUnparsed is Entry.Unparsed, or keystrokes that became no command.
	KindUnparsed = "unparsed"
	// KindOmission replaces data in an abridged timeline.
	KindOmission = "omission"
	// KindGap reports records that are missing or not understood.
	KindGap = "gap"
)

// Item is one step of a session. Its strings are not escaped.
type Item struct {
	Time time.Time `json:"time"`
	dissect.Part
	// Diff is empty if it equals the last one that an item had.
	Diff  string       `json:"diff,omitempty"`
	File  *upload.File `json:"file,omitempty"`
	Login *event.Login `json:"login,omitempty"`
	// WrittenHash is the SHA-256 of a file that a decoy has reported, unless that is empty.
	WrittenHash string `json:"-"`
	isActivity  bool
}

func newItem(itemTime time.Time, kind, text string) Item {
	return Item{Time: itemTime, Part: dissect.Part{Kind: kind, Text: text}}
}

type timeline struct {
	Session
	dissector dissect.Dissector
	visit     func(Item) error
	// err is the first error of visit, which is not called afterwards.
	err      error
	lastDiff string
	lastTime time.Time
	// keys holds each channel's keystrokes since its last command.
	keys map[uint32][]byte
	// isEncrypted is true once TLS has begun, which makes raw messages unreadable.
	isEncrypted bool
	// downloadedBytes counts the opaque output since the last item.
	downloadedBytes int
	downloadTime    time.Time
}

// ReadTimeline calls visit for the commands, replies, uploads and events of
// the session, in order.
func (s Session) ReadTimeline(ctx context.Context, visit func(Item) error) error {
	egress, omittedCount, err := s.readEgress(ctx)
	if err != nil && !errors.Is(err, reader.ErrIncomplete) {
		return err
	}
	t, abridged := &timeline{Session: s, dissector: dissect.New(s.getMessageProtocol()), visit: visit, keys: map[uint32][]byte{}}, &abridger{visit: visit}
	if s.IsAbridged {
		t.visit = abridged.addItem
	}
	files := upload.Extractor{ReportFile: func(file upload.File) {
		file = s.NameFile(file)
		item := newItem(file.Time, KindUpload, DescribeFile(file))
		item.File = &file
		t.addItem(item)
	}}
	remaining := egress
	err = s.ReadEntries(ctx, func(entry Entry) error {
		for ; len(remaining) > 0 && remaining[0].Time.Before(entry.Time); remaining = remaining[1:] {
			t.addEvent(remaining[0])
		}
		if _, isReport := entry.FindSubject(); isReport {
			entry.Record = record.Record{Session: entry.Session, Sequence: entry.Sequence, Time: entry.Time} // It is in remaining.
		}
		t.addEntry(entry)
		if entry.Sequence > 0 {
			files.AddRecord(entry.Record)
		}
		return t.err
	})
	t.addUnfinishedInput()
	files.Finish()
	for _, attempt := range remaining {
		t.addEvent(attempt)
	}
	t.addDownload()
	if omittedCount > 0 {
		t.addItem(newItem(egress[len(egress)-1].Time, KindOmission, fmt.Sprintf("%d more events of full machines are not shown; `sessions show --full` prints them", omittedCount)))
	}
	if t.err != nil {
		return t.err
	}
	return cmp.Or(abridged.reportOmission(), err)
}

func (s Session) readEgress(ctx context.Context) (egress []record.Record, omittedCount int, err error) {
	err = s.ReadAgentEvents(ctx, func(entry record.Record, details event.Event) error {
		_, isContent := details.(event.FileData)
		switch attempt, _ := details.(event.Egress); {
		case attempt.Replay || isContent:
		case s.IsAbridged && len(egress) == maxEgressCount:
			omittedCount++
		default:
			egress = append(egress, entry)
		}
		return nil
	})
	slices.SortStableFunc(egress, func(a, b record.Record) int { return a.Time.Compare(b.Time) })
	return egress, omittedCount, err
}

func (t *timeline) addEntry(entry Entry) {
	t.lastTime = entry.Time
	t.addItem(newItem(entry.Time, KindGap, entry.DescribeGap()))
	t.addItem(newItem(entry.Time, KindUnparsed, dissect.FormatBytes(entry.Unparsed)))
	if entry.Type == record.Event {
		t.addEvent(entry.Record)
	}
	if entry.Type != record.Input && entry.Type != record.Output {
		return
	}
	switch message, err := entry.DecodeMessage(); {
	case err != nil:
		t.addItem(newItem(entry.Time, KindGap, err.Error()))
	case entry.Type == record.Input:
		t.addInput(message)
	case message.Has(protocol.Opaque):
		t.downloadedBytes, t.downloadTime = t.downloadedBytes+len(message.Data), entry.Time
	default:
		t.addParts(t.dissector.DescribeOutput(message))
	}
}

func (t *timeline) addInput(input protocol.Message) {
	switch {
	case input.Has(protocol.Submit):
		delete(t.keys, input.Channel)
		if input.Command == "" && input.Has(protocol.Interactive) {
			return
		}
	case input.Has(protocol.Interactive) && input.Kind != protocol.KindRaw:
		t.keys[input.Channel] = append(t.keys[input.Channel], input.Data...)
		if slices.Contains(input.Data, interruptKey) || len(t.keys[input.Channel]) > maxKeysSize {
			t.addKeys(input.Channel)
		}
		return
	}
	t.addParts(t.dissector.DescribeInput(input))
}

func (t *timeline) addKeys(channel uint32) {
	t.addItem(newItem(t.lastTime, KindUnparsed, string(t.keys[channel])))
	delete(t.keys, channel)
}

func (t *timeline) addUnfinishedInput() {
	t.addParts(t.dissector.FlushParts())
	for _, channel := range slices.Sorted(maps.Keys(t.keys)) {
		t.addKeys(channel)
	}
}

func (t *timeline) addParts(parts []dissect.Part) {
	for _, part := range parts {
		t.addItem(Item{Time: t.lastTime, Part: part})
	}
}

func (t *timeline) addEvent(entry record.Record) {
	details, err := entry.DecodeEvent()
	if err != nil {
		t.addItem(newItem(entry.Time, KindGap, err.Error()))
		return
	}
	item := newItem(entry.Time, details.EventName(), DescribeEvent(details))
	switch details := details.(type) {
	case event.Activity:
		item.isActivity = true
		if change, _ := details.(event.FileChange); change.Size > 0 {
			item.WrittenHash = change.SHA256
		}
	case event.HandoffAbort:
		item.Diff = details.Diff
	case event.Divergence:
		item.Diff = details.Diff
	case event.Login:
		item.Login = &details
	case event.Secret:
		t.isEncrypted = true
	case event.Command:
		if t.isEncrypted && details.Guess == "" {
			item = newItem(entry.Time, dissect.KindInput, details.Text)
		} else if details.Guess == event.GuessCorrected {
			item = newItem(entry.Time, dissect.KindData, "the shell ran that line as: "+details.Text)
		}
	case event.Close:
		t.addUnfinishedInput()
	}
	if item.Diff == t.lastDiff {
		item.Diff = ""
	} else if item.Diff != "" {
		t.lastDiff = item.Diff
	}
	t.addItem(item)
}

func (t *timeline) addItem(item Item) {
	if item.Text == "" && item.Cells == nil {
		return
	}
	t.addDownload()
	if t.err == nil {
		item.Time = item.Time.UTC()
		t.err = t.visit(item)
	}
}

func (t *timeline) addDownload() {
	byteCount := t.downloadedBytes
	t.downloadedBytes = 0
	if byteCount > maxEchoSize {
		t.addItem(newItem(t.downloadTime, KindDownload, fmt.Sprintf("downloaded %d bytes", byteCount)))
	}
}
