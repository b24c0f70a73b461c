package view

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"decoysplice/internal/capture/reader"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/event"
	"decoysplice/internal/inert"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
	"decoysplice/internal/verify"
)

const (
	maxEgressCount = 10_000
	// maxHexSize is how much of a binary message is shown.
	maxHexSize = 64
	timeLayout = "15:04:05.000"
)

// transcript prints one session. Write errors surface when output is flushed.
type transcript struct {
	output       *bufio.Writer
	adapters     map[string]protocol.Adapter
	protocolName string
	// omittedBytes counts, by direction, the opaque data since the last line.
	omittedBytes [2]int
	omittedTime  time.Time
}

var directionMarks = [...]string{protocol.Input: ">", protocol.Output: "<"}

// WriteTranscript prints the commands, replies and events of the session id,
// with all attackers' and decoys' text escaped.
func WriteTranscript(ctx context.Context, output io.Writer, log *reader.Reader, id record.SessionID, adapters map[string]protocol.Adapter) error {
	egress, omittedEgressCount, err := readEgress(ctx, log, id)
	if err != nil && !errors.Is(err, reader.ErrIncomplete) {
		return err
	}
	t := &transcript{output: bufio.NewWriter(output), adapters: adapters}
	found := false
	err = log.Read(ctx, record.Filter{Sessions: []record.SessionID{id}}, func(entry reader.Entry) error {
		if !found {
			found = true
			fmt.Fprintf(t.output, "session %s, %s UTC\n", id, entry.Time.UTC().Format(time.DateTime))
		}
		for ; len(egress) > 0 && egress[0].Time.Before(entry.Time); egress = egress[1:] {
			t.printEvent(egress[0])
		}
		t.printEntry(entry)
		return nil
	})
	if !found {
		return errors.Join(fmt.Errorf("no record of session %s was found", id), err)
	}
	for _, remaining := range egress {
		t.printEvent(remaining)
	}
	t.printOmitted()
	if omittedEgressCount > 0 {
		fmt.Fprintf(t.output, "%d further egress events are not shown\n", omittedEgressCount)
	}
	return errors.Join(t.output.Flush(), err)
}

func readEgress(ctx context.Context, log *reader.Reader, id record.SessionID) (egress []record.Record, omittedCount int, err error) {
	err = log.Read(ctx, record.Filter{Sessions: []record.SessionID{id}, BySubject: true, Types: []record.Type{record.Event}}, func(entry reader.Entry) error {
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

func (t *transcript) printEntry(entry reader.Entry) {
	if entry.MissingCount > 0 {
		t.printLine(entry.Time, "!", fmt.Sprintf("gap: %d records are missing before sequence %d", entry.MissingCount, entry.Sequence))
	}
	switch entry.Type {
	case record.Input:
		t.printMessage(entry.Record, protocol.Input)
	case record.Output:
		t.printMessage(entry.Record, protocol.Output)
	case record.Event:
		t.printEvent(entry.Record)
	}
}

func (t *transcript) printMessage(entry record.Record, direction protocol.Direction) {
	message, err := entry.DecodeMessage()
	mark, isSSH := directionMarks[direction], t.protocolName == "ssh"
	switch {
	case err != nil:
		t.printLine(entry.Time, "!", err.Error())
	case message.Command != "":
		t.printLines(entry.Time, mark, message.Command)
	case len(message.Data) == 0 || message.Has(protocol.Interactive) || (isSSH && message.Kind == shell.KindSetup):
	case message.Has(protocol.Opaque) || (isSSH && message.Kind == shell.KindSFTP):
		t.omittedBytes[direction] += len(message.Data)
		t.omittedTime = entry.Time
	case isSSH && (message.Kind == shell.KindExitStatus || message.Kind == shell.KindExitSignal):
		t.printLine(entry.Time, "*", "exit "+string(message.Data))
	default:
		t.printLines(entry.Time, mark, t.formatData(message, direction))
	}
}

func (t *transcript) formatData(message protocol.Message, direction protocol.Direction) string {
	data := message.Data
	if adapter := t.adapters[t.protocolName]; adapter != nil && direction == protocol.Output {
		if text := verify.ExtractText(adapter, []protocol.Message{message}); len(text) > 0 {
			data = text
		}
	}
	if utf8.Valid(data) && !bytes.Contains(data, []byte{0}) || message.Has(protocol.Stream) {
		return string(data)
	}
	return fmt.Sprintf("%x (%d bytes)", data[:min(len(data), maxHexSize)], len(data))
}

func (t *transcript) printEvent(entry record.Record) {
	details, _ := entry.DecodeEvent() // An unknown event is printed as stored.
	text, diff := "", ""
	switch details := details.(type) {
	case event.Connect:
		t.protocolName = details.Protocol
		text = fmt.Sprintf("%s connection from %s to %s (persona %s, proxy %s)", details.Protocol, details.Source, details.Target, details.Persona, details.Proxy)
	case event.Secret:
		return
	case event.Attach:
		text = fmt.Sprintf("attached to %s decoy %s", details.Tier, details.Decoy)
	case event.HandoffBegin:
		text = "escalated by rule " + details.Rule
	case event.Commit:
		text = fmt.Sprintf("%s committed to %s decoy %s (epoch %d, %d exchanges verified)", details.Cause, details.Tier, details.Decoy, details.Epoch, details.VerifiedCount)
	case event.HandoffAbort:
		text, diff = "handoff aborted: "+details.Cause+formatCommand(details.Command), details.Diff
	case event.Divergence:
		text, diff = "follower "+details.Decoy+" diverged"+formatCommand(details.Command), details.Diff
	case event.Splice:
		text = "packet splice started"
	case event.Close:
		text = "closed: " + details.Reason
	default:
		name, encoded := entry.SplitEvent()
		text = name + " " + string(encoded)
	}
	t.printLine(entry.Time, "*", text)
	t.printLines(entry.Time, "|", diff)
}

func formatCommand(command string) string {
	if command == "" {
		return ""
	}
	return " (command: " + command + ")"
}

// printLines prefixes every line of text, so that text cannot imitate an event.
func (t *transcript) printLines(lineTime time.Time, mark, text string) {
	for line := range strings.Lines(text) {
		t.printLine(lineTime, mark, strings.TrimSuffix(strings.TrimSuffix(line, "\n"), "\r"))
	}
}

func (t *transcript) printLine(lineTime time.Time, mark, text string) {
	t.printOmitted()
	fmt.Fprintf(t.output, "%s %s %s\n", lineTime.UTC().Format(timeLayout), mark, inert.Escape(text))
}

// printOmitted reports a file transfer. Short opaque output alone is the echo
// of a command that is printed anyway.
func (t *transcript) printOmitted() {
	const maxEchoSize = 4096
	received, sent := t.omittedBytes[protocol.Input], t.omittedBytes[protocol.Output]
	t.omittedBytes = [2]int{}
	if received > 0 || sent > maxEchoSize {
		t.printLine(t.omittedTime, "*", fmt.Sprintf("data transfer: %d bytes received, %d bytes sent", received, sent))
	}
}
