package view

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"decoysplice/internal/analysis/dissect"
)

// An abridged timeline shows this much data after each command. Once it has shown
// maxAbridgedSize in all, it shows a hundredth of that.
const (
	maxReplySize, maxReplyLineCount = 64 << 10, 1000
	maxAbridgedSize                 = 8 << 20
)

// abridger shortens the data between commands. It never shortens a command or an event.
type abridger struct {
	visit func(Item) error
	// size and lineCount measure what has been shown of the current kind since the last command.
	size, lineCount int
	kind            string
	totalSize       int
	omittedSize     int64
	omissionTime    time.Time
}

func (a *abridger) addItem(item Item) error {
	isData := slices.Contains([]string{dissect.KindOutput, dissect.KindData, dissect.KindDecoded, dissect.KindResult, KindUnparsed}, item.Kind)
	// A full machine reports its programs in the middle of their output.
	if item.Kind != a.kind && !item.isActivity {
		if err := a.reportOmission(); err != nil {
			return err
		}
		a.size, a.lineCount, a.kind = 0, 0, item.Kind
	}
	if !isData {
		return a.visit(item)
	}
	shown := a.takePrefix(item.Text)
	if len(shown) < len(item.Text) {
		if item.Cells != nil {
			shown = ""
		}
		a.omittedSize, a.omissionTime = a.omittedSize+int64(len(item.Text)-len(shown)), item.Time
		if shown == "" {
			return nil
		}
	}
	item.Text = shown
	return a.visit(item)
}

func (a *abridger) takePrefix(text string) string {
	sizeLimit, lineLimit := maxReplySize, maxReplyLineCount
	if a.totalSize > maxAbridgedSize {
		sizeLimit, lineLimit = sizeLimit/100, lineLimit/100
	}
	end := 0
	for line := range strings.Lines(text[:min(len(text), max(sizeLimit-a.size, 0))]) {
		if a.lineCount >= lineLimit {
			break
		}
		end += len(line)
		a.lineCount++
	}
	a.size, a.totalSize = a.size+end, a.totalSize+end
	return text[:end]
}

func (a *abridger) reportOmission() error {
	size := a.omittedSize
	if size == 0 {
		return nil
	}
	a.omittedSize = 0
	return a.visit(newItem(a.omissionTime, KindOmission, fmt.Sprintf("%d more bytes are not shown; `sessions show --full` prints them", size)))
}
