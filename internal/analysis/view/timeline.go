package view

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"time"

	"decoysplice/internal/analysis/upload"
	"decoysplice/internal/capture/reader"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/shell"
)

const (
	maxEgressCount = 10_000
	// maxEchoSize is the amount of opaque output that is taken for echo, and not for a download.
	maxEchoSize = 4096
)

// decoration matches colours, and the bracketed-paste switches around each prompt of bash.
var decoration = regexp.MustCompile(`\x1b\[(?:[\d;]*m|\?2004h|\?2004l\r?)`)

// Values of Item.Kind, besides the names of events.
const (
	KindInput    = "input"
	KindOutput   = "output"
	KindExit     = "exit"
	KindUpload   = "upload"
	KindDownload = "download"
	// KindGap reports records that are missing, omitted or not understood.
	KindGap = "gap"
)

// Item is one step of a session. Its strings are not escaped.
type Item struct {
	Time time.Time `json:"time"`
	Kind string    `json:"kind"`
	Text string    `json:"text"`
	// Diff is empty if it equals the last one that an item had.
	Diff string       `json:"diff,omitempty"`
	File *upload.File `json:"file,omitempty"`
}

type timeline struct {
	Session
	visit func(Item) error
	// err is the first error of visit, which is not called afterwards.
	err      error
	lastDiff string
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
	t := &timeline{Session: s, visit: visit}
	files := upload.Extractor{ReportFile: func(file upload.File) {
		t.addItem(Item{Time: file.Time, Kind: KindUpload, Text: DescribeFile(file), File: &file})
	}}
	remaining := egress
	err = s.ReadEntries(ctx, func(entry reader.Entry) error {
		for ; len(remaining) > 0 && remaining[0].Time.Before(entry.Time); remaining = remaining[1:] {
			t.addEvent(remaining[0])
		}
		t.addEntry(entry)
		files.AddRecord(entry.Record)
		return t.err
	})
	files.Finish()
	for _, attempt := range remaining {
		t.addEvent(attempt)
	}
	if t.addDownload(); omittedCount > 0 {
		t.addItem(Item{Time: egress[len(egress)-1].Time, Kind: KindGap, Text: fmt.Sprintf("%d further egress events are not shown", omittedCount)})
	}
	if t.err != nil {
		return t.err
	}
	return err
}

func (s Session) readEgress(ctx context.Context) (egress []record.Record, omittedCount int, err error) {
	err = s.Log.Read(ctx, record.Filter{Sessions: []record.SessionID{s.ID}, BySubject: true, Types: []record.Type{record.Event}}, func(entry reader.Entry) error {
		if len(egress) < maxEgressCount {
			egress = append(egress, entry.Record)
		} else {
			omittedCount++
		}
		return nil
	})
	slices.SortStableFunc(egress, func(a, b record.Record) int { return a.Time.Compare(b.Time) })
	return egress, omittedCount, err
}

func (t *timeline) addEntry(entry reader.Entry) {
	if entry.MissingCount > 0 {
		t.addItem(Item{Time: entry.Time, Kind: KindGap, Text: fmt.Sprintf("gap: %d records are missing before sequence %d", entry.MissingCount, entry.Sequence)})
	}
	switch entry.Type {
	case record.Input:
		t.addMessage(entry.Record, KindInput)
	case record.Output:
		t.addMessage(entry.Record, KindOutput)
	case record.Event:
		t.addEvent(entry.Record)
	}
}

func (t *timeline) addMessage(entry record.Record, kind string) {
	message, err := entry.DecodeMessage()
	item := Item{Time: entry.Time, Kind: kind}
	switch {
	case err != nil:
		item.Kind, item.Text = KindGap, err.Error()
	case message.Command != "":
		item.Text = message.Command
	case message.Has(protocol.Opaque) && kind == KindOutput:
		t.downloadedBytes, t.downloadTime = t.downloadedBytes+len(message.Data), entry.Time
	case len(message.Data) == 0 || message.Has(protocol.Interactive|protocol.Opaque):
	case t.isSSH() && (message.Kind == shell.KindSetup || message.Kind == shell.KindResize || message.Kind == shell.KindSFTP):
	case t.isSSH() && (message.Kind == shell.KindExitStatus || message.Kind == shell.KindExitSignal):
		if status := string(message.Data); status != "0" {
			item.Kind, item.Text = KindExit, "exit "+status
		}
	default:
		item.Text = decoration.ReplaceAllString(t.formatData(message, entry.Type), "")
	}
	t.addItem(item)
}

func (t *timeline) addEvent(entry record.Record) {
	details, err := entry.DecodeEvent()
	if err != nil {
		t.addItem(Item{Time: entry.Time, Kind: KindGap, Text: err.Error()})
		return
	}
	item := Item{Time: entry.Time, Kind: details.EventName(), Text: DescribeEvent(details)}
	switch details := details.(type) {
	case event.HandoffAbort:
		item.Diff = details.Diff
	case event.Divergence:
		item.Diff = details.Diff
	}
	if item.Diff == t.lastDiff {
		item.Diff = ""
	} else if item.Diff != "" {
		t.lastDiff = item.Diff
	}
	t.addItem(item)
}

func (t *timeline) addItem(item Item) {
	if item.Text == "" {
		return
	}
	if t.addDownload(); t.err == nil {
		item.Time = item.Time.UTC()
		t.err = t.visit(item)
	}
}

func (t *timeline) addDownload() {
	byteCount := t.downloadedBytes
	if t.downloadedBytes = 0; byteCount > maxEchoSize {
		t.addItem(Item{Time: t.downloadTime, Kind: KindDownload, Text: fmt.Sprintf("downloaded %d bytes", byteCount)})
	}
}
