package shell

import (
	"cmp"
	"io"
	"slices"
	"strings"
	"time"
	"unicode"

	"decoysplice/internal/decoy/emulator/shell/bash"
	"decoysplice/internal/decoy/emulator/shell/kernel"
	"decoysplice/internal/decoy/emulator/shell/profile"
	"decoysplice/internal/decoy/emulator/shell/readline"
	"decoysplice/internal/decoy/emulator/shell/text"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

// terminal is a pty. At a prompt its keys go to readline, and otherwise through
// the kernel's canonical mode.
type terminal struct {
	kernel.Terminal
	channel   *channel
	editor    readline.Editor
	isEditing bool
	startTime time.Time
	// savedHistory is the end of the history file, until the first prompt has reported it.
	savedHistory string
	// unreadKeys were taken from stdin at an earlier prompt.
	unreadKeys string
	// partialLine is the line that canonical mode has not delivered yet.
	partialLine []byte
	// eraseKey and isUTF8 are the modes VERASE and IUTF8. isQuoted is set after Ctrl-V in canonical mode.
	eraseKey         byte
	isUTF8, isQuoted bool
	// translatedLine, unless it is empty, is run instead of the edited line.
	translatedLine string
	// keyCount is the number of received bytes, and chunkOffsets its value at each recent pushKeys.
	keyCount     int64
	chunkOffsets []int64
	report       lineReport
	// typedAheadOffset is keyCount after the last editing or non-ASCII key that the line discipline has echoed.
	typedAheadOffset int64
}

func newTerminal(c *channel) *terminal {
	request, system := c.setup.Terminal, c.session.system
	t := &terminal{channel: c, chunkOffsets: []int64{0, 0}, startTime: system.FileSystem.GetTime()}
	t.eraseKey, t.isUTF8 = byte(findMode(request.Modes, modeErase, '\x7f')), findMode(request.Modes, modeUTF8, 0) != 0
	system.HasOpenedTerminal = true
	t.File, t.ColumnCount, t.editor.RowCount = t, getColumnCount(request.Size), getRowCount(request.Size)
	for slices.ContainsFunc(system.ListProcesses(), func(p *kernel.Process) bool { return p.Terminal != nil && p.Terminal.Index == t.Index }) {
		t.Index++
	}
	if request.Term != "" {
		c.setup.Environment = append(c.setup.Environment, "TERM="+request.Term)
	}
	class := classifyTerminal(request.Term, system.Profile.ListLines(profile.KeyTerminalTypes))
	t.editor.IsDumb, t.editor.IsXterm = class == classDumb, class == classXterm
	system.EscalateUnless(class != classOther && hasDefaultModes(request.Modes) && isImitatedSize(request.Size))
	return t
}

func getColumnCount(size shell.Size) int { return int(cmp.Or(uint16(size.Columns), 80)) }
func getRowCount(size shell.Size) int    { return int(cmp.Or(uint16(size.Rows), 24)) }

// isImitatedSize is false for a single row, on which readline scrolls, and for a single column, which it ignores.
func isImitatedSize(size shell.Size) bool { return getRowCount(size) > 1 && getColumnCount(size) > 1 }

// hasDefaultModes reports whether modes (RFC 4254, section 8) leaves ICRNL, ISIG,
// ICANON, ECHO, OPOST and ONLCR on.
func hasDefaultModes(modes []byte) bool {
	return !slices.ContainsFunc([]byte{36, 50, 51, 53, 70, 72}, func(opcode byte) bool { return findMode(modes, opcode, 1) == 0 })
}

func (t *terminal) Read(p *kernel.Process) (text.Text, error) { return t.channel.stdin.Read(p) }

func (t *terminal) Write(p *kernel.Process, data text.Text) error {
	t.channel.writeStream(p, shell.KindData, 0, data.ReplaceAll("\n", "\r\n"))
	return nil
}

// loadHistory implements bash.HistoryLoader.
func (t *terminal) loadHistory(content string, isKnown bool) {
	t.savedHistory = protocol.TrimHistory(content)
	t.editor.LoadHistory(t.savedHistory, isKnown && len(t.savedHistory) == len(content))
}

// readLine implements bash.LineReader.
func (t *terminal) readLine(prompt text.Text) (string, error) {
	c, p := t.channel, t.channel.process
	t.editor.ColumnCount, t.editor.IsMultibyte = t.ColumnCount, p.HasMultibyteLocale()
	t.editor.HasUnknownHistory = t.editor.HasUnknownHistory || p.HasHistorySettings || prompt.Data == bash.ContinuationPrompt // bash joins the lines
	c.writeStream(p, shell.KindData, 0, t.editor.Start(prompt))
	c.endExchange()
	if prompt := c.findLastOutput(); prompt != nil {
		protocol.SetSavedHistory(prompt, t.savedHistory)
	}
	t.savedHistory = ""
	t.isEditing = true
	defer func() { t.isEditing, t.translatedLine = false, "" }()
	t.keyCount -= int64(len(t.partialLine)) // receiveKeys counts them again
	t.receiveKeys(string(t.partialLine))
	t.partialLine, t.report = nil, lineReport{}
	for p.SpendBudget(t.editor.EstimateRedrawCost()) {
		if t.unreadKeys == "" {
			keys, _ := c.stdin.Read(p) // a queue has no errors
			t.unreadKeys = cmp.Or(keys.Data, "\x04")
		}
		result := t.feedEditor()
		p.EscalateUnless(!result.IsApproximate)
		c.writeStream(p, shell.KindData, protocol.Opaque, text.New(result.Echo))
		t.reportEncoding(result.Echo)
		if result.Outcome == readline.Accepted || result.Outcome == readline.Interrupted {
			t.reportEditedLine()
		}
		c.writeStream(p, shell.KindData, 0, text.New(result.Trailer))
		switch result.Outcome {
		case readline.Accepted:
			return cmp.Or(t.translatedLine, result.Line), nil
		case readline.Interrupted:
			return "", bash.ErrInterrupted
		case readline.EndOfFile:
			return "", io.EOF
		}
	}
	return "", io.EOF
}

// replaceLine changes the line that the next Enter submits, without echo.
func (t *terminal) replaceLine(line string) {
	if t.isEditing {
		t.translatedLine = line
	} else {
		t.partialLine = []byte(line)
	}
}

func (t *terminal) receiveKeys(keys string) {
	if t.isEditing && keys != "" {
		t.keyCount += int64(len(keys))
		t.pushKeys(keys)
		return
	}
	var echo strings.Builder
	for _, key := range []byte(keys) {
		if t.keyCount++; key > unicode.MaxASCII || shell.IsControlKey(rune(key)) && strings.IndexByte("\r\n\x03\x04", key) < 0 {
			t.typedAheadOffset = t.keyCount
		}
		echo.WriteString(t.applyCanonicalKey(key))
	}
	t.channel.queueStream(shell.KindData, protocol.Opaque, text.New(echo.String()))
	t.channel.KeepOutput()
}

func (t *terminal) applyCanonicalKey(key byte) (echo string) {
	system := t.channel.session.system
	if t.isQuoted {
		t.isQuoted = false
		system.EscalateUnless(false)
		return t.insertCanonicalKey(key)
	}
	switch key {
	case '\r', '\n':
		t.partialLine, echo = append(t.partialLine, '\n'), "\r\n"
		fallthrough
	case '\x04':
		t.pushKeys(string(t.partialLine))
		t.partialLine = nil
	case '\x03':
		t.partialLine, t.unreadKeys, echo = nil, "", "^C"
		for t.channel.stdin.GetChunkCount() > 0 { // A signal discards all unread input.
			t.channel.stdin.Pop()
		}
		if t.ForegroundID == t.channel.process.GroupID {
			system.MarkUnsupported() // bash handles the signal
		} else {
			system.SignalGroup(t.ForegroundID, "INT")
		}
	case t.eraseKey:
		if len(t.partialLine) > 0 {
			t.partialLine, echo = t.partialLine[:t.findLastCharacter()], "\b \b"
		}
	default:
		if shell.IsControlKey(rune(key)) && key != '\t' {
			return t.applyControlKey(key)
		}
		echo = t.insertCanonicalKey(key)
	}
	return echo
}

func (t *terminal) resize(size shell.Size) {
	c := t.channel
	if size == c.setup.Terminal.Size {
		return
	}
	t.editor.RowCount = getRowCount(size)
	c.session.system.EscalateUnless(isImitatedSize(size))
	if c.setup.Terminal.Size, t.ColumnCount = size, getColumnCount(size); t.isEditing {
		result := t.editor.Resize(t.ColumnCount)
		c.session.system.EscalateUnless(!result.IsApproximate)
		c.queueStream(shell.KindData, 0, text.New(result.Echo))
	}
}

// hangUp kills a shell that has not exited, and its jobs with it.
func (t *terminal) hangUp() {
	t.IsClosed = true
	t.channel.session.system.RecordLogin(t.startTime)
	for _, p := range t.channel.session.system.ListProcesses() {
		if p.Terminal == &t.Terminal && !t.channel.process.HasExited {
			p.Kill("HUP")
		}
	}
}
