package shell

import (
	"bytes"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode"

	"decoysplice/internal/protocol"
)

// Readline enables bracketed paste before each prompt and disables it once it
// has accepted a line, except on a dumb terminal.
const (
	promptMark = "\x1b[?2004h"
	acceptMark = "\x1b[?2004l"
)

const (
	maxPromptSize    = 1024
	maxTypeAheadSize = 4096
	// sentinelCandidates are printable and occur in no sequence that readline emits.
	sentinelCandidates = "`^{}%&!*+=|_,\\"
)

// defaultPrompt matches the end of the prompts of Debian, Red Hat and plain bash.
var defaultPrompt = regexp.MustCompile(`(\w@[\w.-]+[: ][^\r\n]*|sh-\d\.\d)[#$] $`)

// textRun matches a run of text that the line discipline passes on in a paste, or else one control character.
var textRun = regexp.MustCompile(`[^\x00-\x08\x0b-\x1f\x7f]+|.`)

// metaRun matches non-ASCII text. In the C locale, readline can take its bytes as Meta keys unless they are pasted.
var metaRun = regexp.MustCompile(`[^\x00-\x7f]+`)

// IsASCII reports whether text has no metaRun.
func IsASCII(text string) bool {
	return !strings.ContainsFunc(text, func(character rune) bool { return character > unicode.MaxASCII })
}

// insertionPrefix matches what readline emits before a character that it inserts inside a line.
var insertionPrefix = regexp.MustCompile(`\x1b\[(?:1?@|4h)$`)

// terminalPhase is what a terminal's output currently consists of.
type terminalPhase uint8

const (
	// phaseRunning is a command's output.
	phaseRunning terminalPhase = iota
	// phasePrompting is the prompt that follows promptMark.
	phasePrompting
	// phaseEditing is the echo of a command line, including the CRLF of Enter.
	phaseEditing
	// phaseRetyping is the echo of a retyped line, which is discarded.
	phaseRetyping
)

// terminal finds the exchange boundaries in the output of one pty. It has no
// I/O and no clock.
//
// A prompt ends the exchange at once if it follows promptMark and has a usual
// suffix, or if it ends the available output and is known: equal to the previous
// unmarked prompt or, on a terminal without marks, a default one. Other
// candidates are ambiguous until the output pauses or the user types.
type terminal struct {
	channel uint32
	size    Size
	phase   terminalPhase
	output  []protocol.Message // taken by takeOutput

	partialMark []byte // withheld output that is a proper prefix of a mark or of a correction's echo
	lastLine    []byte // the output since the last newline, until a prompt ends
	prompt      string // the most recent prompt
	isMarked    bool   // prompt followed promptMark
	hasMarks    bool   // any prompt did

	hasKeys   bool      // keys were sent since the prompt
	typedKeys [256]bool // which ones
	typeAhead []byte    // keys sent in phaseRunning whose echo is outstanding
	sentinel  byte      // if not 0, its echo starts phaseRetyping

	// isSubmitted is set once a line was sent since the prompt.
	isSubmitted bool
	correction  lineCorrection
	redraw      redrawState
	// isInterrupted is set from a Ctrl-C until the next prompt.
	isInterrupted bool
	// hasUnechoedKey is set from printable keys at a prompt until the next output.
	hasUnechoedKey bool
	// ignoredSignalCount counts the messages with ignoredSignalKeys since a line was last completed or cancelled.
	ignoredSignalCount int
	// interruptCount counts the consecutive messages that consist of Ctrl-C.
	interruptCount int

	// deadline is when an ambiguous state is resolved. The caller maintains it.
	deadline time.Time
	// interruptDeadline is when keys stop waiting for the end of isInterrupted. The caller maintains it.
	interruptDeadline time.Time
}

// processInput records an input and returns what must be sent in its stead.
func (t *terminal) processInput(input protocol.Message) protocol.Message {
	if len(t.partialMark) == 0 {
		t.resolveAmbiguity()
	}
	t.isInterrupted = t.isInterrupted || bytes.IndexByte(input.Data, keyInterrupt) >= 0
	t.countSignalKeys(input.Data)
	typed := t.correction.trackKeys(input)
	if t.phase != phaseEditing || t.isSubmitted {
		if input.Has(protocol.Translated) {
			input.Data = append(t.buildTypeAheadKeys(typed, input), input.Data...)
		}
		if !input.Has(protocol.Submit) && len(t.typeAhead)+len(input.Data) <= maxTypeAheadSize {
			t.typeAhead = append(t.typeAhead, input.Data...)
		}
		return input
	}
	t.hasKeys, t.isSubmitted = true, input.Has(protocol.Submit)
	t.hasUnechoedKey = t.hasUnechoedKey || !bytes.ContainsFunc(input.Data, IsControlKey)
	t.trackRedraw(input.Data)
	for _, key := range input.Data {
		t.typedKeys[key] = true
	}
	if input.Has(protocol.Translated) {
		input.Data = append(t.buildRetypeKeys(input), input.Data...)
		if t.isMarked && input.Has(protocol.Approximate) {
			input.Data = append(buildRedisplayKeys(string(typed)), input.Data...)
		}
	}
	return input
}

// buildRetypeKeys returns keys that replace the edited line with input.Command. The
// echo of the user's keys may still be in transit, so they start with a
// character that this echo cannot contain.
func (t *terminal) buildRetypeKeys(input protocol.Message) []byte {
	index := strings.IndexFunc(sentinelCandidates, func(candidate rune) bool {
		return !t.typedKeys[candidate] && !strings.ContainsRune(input.Command+t.prompt, candidate)
	})
	t.sentinel = '\a' // readline answers Ctrl-G with the bell
	if index >= 0 {
		t.sentinel = sentinelCandidates[index]
	}
	return append([]byte{t.sentinel}, clearKeys+t.buildTextKeys(input.Command, input.Has(protocol.Approximate))...)
}

// buildTypeAheadKeys returns the keys that change typed into the Command of input,
// or none if that is impossible without a prompt.
func (t *terminal) buildTypeAheadKeys(typed []byte, input protocol.Message) []byte {
	if !input.Has(protocol.Approximate) {
		return t.correction.buildKeys(typed, input.Command)
	}
	if len(input.Command) < maxTypeAheadSize && IsASCII(input.Command) && !strings.ContainsFunc(input.Command, IsControlKey) {
		if keys := t.correction.buildKeys(typed, input.Command); keys != nil {
			return keys
		}
	}
	// The line discipline truncates a long line only if it has queued nothing before it.
	return []byte(clearQueuedKeys + t.buildTextKeys(input.Command, true))
}

// buildTextKeys returns the keys that insert text. Unless isLiteral, a Tab of a single line is a completion key.
func (t *terminal) buildTextKeys(text string, isLiteral bool) string {
	switch {
	case t.isMarked && strings.Contains(text, "\n"):
		return textRun.ReplaceAllStringFunc(text, func(run string) string {
			if keys := quoteKeys(run, "\t\n"); keys != run {
				return keys
			}
			return pasteStart + run + pasteEnd
		})
	case isLiteral:
		return pasteMetaRuns(quoteKeys(text, ""))
	default:
		return t.buildLineKeys(text, "\t\n")
	}
}

// buildLineKeys is quoteKeys, except that each metaRun is pasted if the keys are meant for readline.
func (t *terminal) buildLineKeys(text, unquotedKeys string) string {
	keys := quoteKeys(text, unquotedKeys)
	if !t.isMarked && keys == text {
		return keys
	}
	return pasteMetaRuns(keys)
}

func pasteMetaRuns(keys string) string {
	return metaRun.ReplaceAllString(keys, pasteStart+"${0}"+pasteEnd)
}

// processOutput classifies data, which is all the output that is available.
func (t *terminal) processOutput(data []byte) {
	t.hasUnechoedKey, t.redraw.pendingSize = false, max(t.redraw.pendingSize-len(data), 0)
	if len(t.partialMark) > 0 {
		data = slices.Concat(t.partialMark, data)
	}
	data, t.partialMark = cutPartialMark(t.correction.removeEchoes(data))
	if len(t.partialMark) == 0 {
		data, t.partialMark = t.correction.cutPartialEcho(data)
	}
	for len(data) > 0 {
		switch t.phase {
		case phaseRunning:
			data = t.scanCommandOutput(data)
		case phasePrompting:
			data = t.scanPrompt(data)
		case phaseEditing, phaseRetyping:
			data = t.scanEcho(data)
		}
	}
	if t.phase == phaseRunning && len(t.partialMark) == 0 && t.hasKnownPrompt() {
		t.endExchange()
	}
}

func cutPartialMark(data []byte) (complete, partial []byte) {
	for start := max(len(data)-len(promptMark)+1, 0); start < len(data); start++ {
		if strings.HasPrefix(promptMark, string(data[start:])) {
			return data[:start], data[start:]
		}
	}
	return data, nil
}

func (t *terminal) scanCommandOutput(data []byte) (rest []byte) {
	if size := min(len(data), len(t.typeAhead)); size > 0 && bytes.Equal(data[:size], t.typeAhead[:size]) {
		t.typeAhead, t.lastLine = t.typeAhead[size:], t.lastLine[:0]
		t.emitData(data[:size], protocol.Opaque)
		return data[size:]
	}
	t.typeAhead = nil
	if index := bytes.Index(data, []byte(promptMark)); index >= 0 {
		t.phase, t.hasMarks, t.lastLine = phasePrompting, true, t.lastLine[:0]
		t.emitData(data[:index+len(promptMark)], 0)
		return data[index+len(promptMark):]
	}
	t.extendLastLine(data)
	t.emitData(data, 0)
	return nil
}

func (t *terminal) scanPrompt(data []byte) (rest []byte) {
	for index := range data {
		t.extendLastLine(data[index : index+1])
		// After Ctrl-C, readline emits both marks with no prompt between them.
		isCancelled := bytes.HasSuffix(t.lastLine, []byte(acceptMark))
		if !isCancelled && !hasPromptSuffix(t.lastLine) {
			continue
		}
		t.emitData(data[:index+1], 0)
		if isCancelled {
			t.phase = phaseRunning
		} else {
			t.endExchange()
		}
		return data[index+1:]
	}
	t.emitData(data, 0)
	return nil
}

func (t *terminal) scanEcho(data []byte) (rest []byte) {
	size, isComplete := t.measureEcho(data)
	if echo := data[:size]; t.phase == phaseEditing {
		if index := bytes.IndexByte(echo, t.sentinel); t.sentinel != 0 && index >= 0 {
			echo, t.phase = insertionPrefix.ReplaceAll(echo[:index], nil), phaseRetyping
		}
		if t.hasKeys {
			t.emitData(echo, protocol.Opaque)
		} else {
			t.emitData(echo, 0) // the output of a background job
		}
	}
	if isComplete {
		if t.phase == phaseRetyping {
			t.emitData([]byte("\r\n"), protocol.Opaque)
		}
		t.phase, t.sentinel = phaseRunning, 0
	}
	return data[size:]
}

// measureEcho returns how many bytes of data are echo, and whether it ends there.
func (t *terminal) measureEcho(data []byte) (size int, isComplete bool) {
	if t.isMarked {
		// Either mark ends the echo: a shell that is killed emits no acceptMark.
		if index := bytes.Index(data, []byte(acceptMark[:len(acceptMark)-1])); index >= 0 {
			return index, true
		}
	} else if index := bytes.IndexByte(data, '\n'); index >= 0 {
		return index + 1, true
	}
	return len(data), false
}

func (t *terminal) extendLastLine(data []byte) {
	if index := bytes.LastIndexAny(data, "\r\n"); index >= 0 {
		t.lastLine, data = t.lastLine[:0], data[index+1:]
	}
	t.lastLine = append(t.lastLine, data[max(len(data)-maxPromptSize, 0):]...)
	t.lastLine = t.lastLine[max(len(t.lastLine)-maxPromptSize, 0):]
}

func hasPromptSuffix(line []byte) bool {
	size := len(line)
	return size >= 2 && line[size-1] == ' ' && strings.IndexByte("#$>", line[size-2]) >= 0
}

func (t *terminal) hasKnownPrompt() bool {
	if t.isMarked || !hasPromptSuffix(t.lastLine) {
		return false
	}
	line := string(t.lastLine)
	return line == t.prompt || line == "> " || !t.hasMarks && defaultPrompt.MatchString(line)
}

// isAmbiguous reports whether resolveAmbiguity would produce output.
func (t *terminal) isAmbiguous() bool { return len(t.partialMark) > 0 || t.hasPromptCandidate() }

func (t *terminal) hasPromptCandidate() bool {
	return t.phase == phasePrompting || t.phase == phaseRunning && hasPromptSuffix(t.lastLine)
}

// resolveAmbiguity is called when the output has paused.
func (t *terminal) resolveAmbiguity() {
	t.flushPartialMark()
	if t.hasPromptCandidate() {
		t.endExchange()
	}
}

func (t *terminal) flushPartialMark() {
	t.emitData(t.partialMark, 0)
	t.partialMark = nil
}

func (t *terminal) endExchange() {
	if len(t.output) == 0 {
		t.output = append(t.output, protocol.EndMarker(t.channel))
	}
	t.output[len(t.output)-1].Flags |= protocol.End
	if t.isSubmitted || t.isInterrupted {
		t.ignoredSignalCount = 0
	}
	t.prompt, t.isMarked = string(t.lastLine), t.phase == phasePrompting
	t.phase, t.lastLine, t.typeAhead, t.isInterrupted = phaseEditing, t.lastLine[:0], nil, false
	t.hasKeys, t.isSubmitted, t.typedKeys, t.correction.echoes, t.redraw = false, false, [256]bool{}, nil, redrawState{}
}

func (t *terminal) emitData(data []byte, flags protocol.Flags) {
	if len(data) == 0 {
		return
	}
	flags |= protocol.Stream
	if last := len(t.output) - 1; last >= 0 && t.output[last].Flags == flags {
		t.output[last].Data = append(t.output[last].Data, data...)
		return
	}
	t.output = append(t.output, protocol.Message{Channel: t.channel, Kind: KindData, Flags: flags, Data: slices.Clip(data)})
}

func (t *terminal) takeOutput() []protocol.Message {
	output := t.output
	t.output = nil
	return output
}
