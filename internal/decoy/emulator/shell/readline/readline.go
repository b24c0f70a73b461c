// Package readline reproduces the echo of GNU readline 8.2. shell.LineEditor
// edits the line; this package draws it.
package readline

import (
	"regexp"
	"strings"

	"decoysplice/internal/decoy/emulator/shell/text"
	"decoysplice/internal/protocol/shell"
)

const (
	enablePaste  = "\x1b[?2004h"
	disablePaste = "\x1b[?2004l\r"
	clearScreen  = "\x1b[H\x1b[2J"
	deleteKey    = "\x1b[3~"
)

// defaultHistoryCount is bash's HISTSIZE.
const defaultHistoryCount = 500

// Outcome is the state of the line after some keys.
type Outcome uint8

// The outcomes. All but Editing end the line.
const (
	Editing Outcome = iota
	Accepted
	Interrupted
	EndOfFile
)

// Result is the effect of Editor.Feed.
type Result struct {
	Outcome Outcome
	// Echo and then Trailer are written to the terminal.
	Echo, Trailer string
	Line          string
	// IsApproximate is true if readline's bytes may differ.
	IsApproximate bool
}

// Editor is the line editor of one terminal.
type Editor struct {
	// IsDumb is true for a terminal without capabilities, IsMultibyte in a UTF-8 locale.
	IsDumb, IsMultibyte bool
	// IsXterm is false for a terminal whose editing sequences may differ from xterm's.
	IsXterm               bool
	ColumnCount, RowCount int
	// HasUnknownHistory is true if bash's history may differ from the lines that the editor recalls.
	HasUnknownHistory bool

	line          shell.LineEditor
	submittedSize int
	display       display
}

// LoadHistory precedes the first line, with the content of .bash_history. Unless isCurrent, the file has changed.
func (e *Editor) LoadHistory(content string, isCurrent bool) {
	e.line.LoadHistory(content)
	e.submittedSize += len(content)
	e.HasUnknownHistory = e.HasUnknownHistory || !isCurrent || historyTimestamp.MatchString(content)
}

// Start begins a line and returns the bytes that show prompt.
func (e *Editor) Start(prompt text.Text) text.Text {
	e.display = display{editor: e, prompt: invisibleSequence.ReplaceAllString(prompt.Data, ""), rawPrompt: prompt.Data}
	e.display.redraw("", 0)
	if drawn := e.display.takeOutput(); drawn != e.display.prompt {
		prompt = text.New(drawn)
	}
	if e.IsDumb {
		return prompt
	}
	return text.Concat(text.New(enablePaste), prompt)
}

// EstimateRedrawCost returns the bytes that Feed processes for one key.
func (e *Editor) EstimateRedrawCost() int {
	return len(e.line.Line)
}

// Resize returns the bytes with which readline redraws the line at a new size.
func (e *Editor) Resize(columnCount int) Result {
	old := e.display
	e.ColumnCount = columnCount
	erase := "\r\x1b[K\r"
	if e.IsDumb {
		erase = "\r" + strings.Repeat(" ", columnCount-1) + "\r"
	}
	prompt := strings.TrimPrefix(e.Start(text.New(old.rawPrompt)).Data, enablePaste)
	line := string(e.line.Line)
	if old.highlightSize > 0 && !e.line.InPaste && old.shown == old.prompt+line {
		e.display.redraw(line[:len(line)-old.highlightSize], len(line)-old.highlightSize)
		e.display.drawPaste(line, e.line.Cursor)
	} else {
		e.display.redraw(line, e.line.Cursor)
	}
	return Result{Echo: erase + prompt + e.display.takeOutput(), IsApproximate: e.line.InPaste || old.isMultiRow || e.display.isMultiRow || !e.IsXterm && !e.IsDumb}
}

var (
	pasteMarkRemover  = strings.NewReplacer(enablePaste, "", disablePaste, "")
	invisibleSequence = regexp.MustCompile(`\x1b\[[\d;]*m|\x1b\][^\a]*\a`)
	historyTimestamp  = regexp.MustCompile(`(?m)^#\d`)
	escapeKey         = regexp.MustCompile(`^\x1b(?:[\[O][\d;]{0,12})?[@-~\x7f]`)
	// ringingKey rings the bell if it has no effect, and silentKey does not.
	ringingKey = regexp.MustCompile(`^(?:[\x02\x04\x06\x08\x0e\x10\x15\x17\x7f]|\x1b[\[O][A-D]|\x1b\[3~)$`)
	historyKey = regexp.MustCompile(`^(?:\x10|\x1b[\[O]A)$`)
	silentKey  = regexp.MustCompile(`^(?:[\x01\x05\x0b]|\x1b(?:[bf]|[\[O][HF]))$`)
)

// Feed processes one key, or one run of printable keys, which readline inserts
// before it redraws. It returns the remaining keys.
func (e *Editor) Feed(keys string) (result Result, rest string) {
	size := len(keys) - len(strings.TrimLeftFunc(keys, func(key rune) bool { return key >= ' ' && key != 0x7f }))
	if size == 0 {
		size = max(len(escapeKey.FindString(keys)), 1)
	}
	hasPrefix := e.line.IsQuoted || e.line.InSequence
	result = e.applyKey(keys[:size])
	result.Echo = e.display.takeOutput() + result.Echo
	result.IsApproximate = result.IsApproximate || hasPrefix || e.display.isApproximate || e.HasUnknownHistory && historyKey.MatchString(keys[:size]) ||
		!e.IsXterm && (strings.Contains(result.Echo, "\x1b") || keys[:size] == deleteKey)
	if e.display.isApproximate = false; e.IsDumb {
		result.Trailer = pasteMarkRemover.Replace(result.Trailer)
	}
	return result, keys[size:]
}

func (e *Editor) applyKey(key string) Result {
	oldLine, oldCursor := string(e.line.Line), e.line.Cursor
	wasQuoted, wasPasting := e.line.IsQuoted, e.line.InPaste
	oldDepth, oldHistory := e.line.HistoryDepth, e.line.History
	// readline keeps the edits of a recalled line that is left without being run.
	isEditedEntry := oldDepth > 0 && oldLine != oldHistory[len(oldHistory)-oldDepth]
	for _, character := range []byte(key) {
		if line, isSubmitted := e.line.Feed(character); isSubmitted {
			e.submittedSize += len(line)
			// An operator's machine may have Debian's HISTCONTROL=ignoreboth, which no persona records.
			mayBeIgnored := strings.HasPrefix(line, " ") || len(oldHistory) > 0 && oldHistory[len(oldHistory)-1] == line
			isBlock := strings.Contains(line, "\n") // bash makes an entry of each command in a pasted block
			e.HasUnknownHistory = e.HasUnknownHistory || mayBeIgnored || isBlock || e.submittedSize > shell.MaxHistorySize || len(oldHistory) >= defaultHistoryCount
			e.display.finishLine()
			return Result{Outcome: Accepted, Echo: "\r\n", Trailer: disablePaste, Line: line}
		}
	}
	line, cursor := string(e.line.Line), e.line.Cursor
	e.HasUnknownHistory = e.HasUnknownHistory || isEditedEntry && e.line.HistoryDepth != oldDepth
	switch {
	case wasQuoted:
		e.display.redraw(line, cursor)
	case key == "\x03":
		return Result{Outcome: Interrupted, Echo: "^C", Trailer: disablePaste + enablePaste + disablePaste + "\r\n"}
	case e.line.InPaste:
		return Result{IsApproximate: strings.ContainsFunc(key, shell.IsTerminalKey)}
	case wasPasting:
		e.display.drawPaste(line, cursor)
	case key == "\x04" && oldLine == "" && e.IsDumb:
		return Result{Outcome: EndOfFile}
	case key == "\x04" && oldLine == "":
		return Result{Outcome: EndOfFile, Trailer: disablePaste + "\r\n"}
	case key == "\f" && e.IsXterm:
		wasHighlighted := e.display.highlightSize > 0
		prompt := strings.TrimPrefix(e.Start(text.New(e.display.rawPrompt)).Data, enablePaste)
		e.display.redraw(line, cursor)
		return Result{Echo: clearScreen + prompt + e.display.takeOutput(), IsApproximate: wasHighlighted || e.display.isMultiRow}
	case key == "\t": // there is no completion
		e.line.Feed('\b')
		return Result{Echo: "\a", IsApproximate: true}
	case len(oldHistory) == 0 && historyKey.MatchString(key):
		return Result{IsApproximate: e.display.highlightSize > 0}
	case line == oldLine && cursor == oldCursor && e.line.HistoryDepth == oldDepth && ringingKey.MatchString(key):
		return Result{Echo: "\a", IsApproximate: e.display.highlightSize > 0}
	case (key == "\x7f" || key == "\b") && cursor == len(line):
		e.display.eraseLast(line)
	default:
		e.display.redraw(line, cursor)
		return Result{IsApproximate: !text.IsPrintable(key) && !ringingKey.MatchString(key) && !silentKey.MatchString(key)}
	}
	return Result{}
}
