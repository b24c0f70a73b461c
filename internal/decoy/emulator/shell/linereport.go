package shell

import (
	"strings"

	"decoysplice/internal/decoy/emulator/shell/readline"
	"decoysplice/internal/decoy/emulator/shell/text"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

// lineReport describes the keys that the latest prompt has read.
type lineReport struct {
	protocol.EditedLine
	hasControlKey, isApproximate bool
	// hasMetaKey is set if the editor has inserted a byte that readline takes as a Meta key.
	hasMetaKey bool
}

// pushKeys queues a chunk of stdin that ends with the last received key.
func (t *terminal) pushKeys(keys string) {
	t.chunkOffsets = append(t.listChunkOffsets(), t.keyCount)
	t.channel.stdin.Push(text.New(keys))
}

// listChunkOffsets returns the key offsets that delimit the last read chunk and the unread ones.
func (t *terminal) listChunkOffsets() []int64 {
	return t.chunkOffsets[len(t.chunkOffsets)-t.channel.stdin.GetChunkCount()-2:]
}

// feedEditor passes the start of unreadKeys to the editor, and extends the report.
func (t *terminal) feedEditor() readline.Result {
	result, rest := t.editor.Feed(t.unreadKeys)
	keys, offsets, r := t.unreadKeys[:len(t.unreadKeys)-len(rest)], t.listChunkOffsets(), &t.report
	if r.EndOffset == 0 {
		r.StartOffset = offsets[0]
	}
	r.EndOffset, r.Text, t.unreadKeys = offsets[1]-int64(len(rest)), result.Line, rest
	r.hasControlKey = r.hasControlKey || result.Outcome == readline.Editing && strings.ContainsFunc(keys, shell.IsControlKey)
	r.isApproximate = r.isApproximate || result.IsApproximate
	r.hasMetaKey = r.hasMetaKey || !t.editor.IsMultibyte && result.Echo != "" && !shell.IsASCII(keys[:1]) // Pasted text has no echo yet.
	return result
}

// reportEncoding follows the output of echo, which is the editor's.
func (t *terminal) reportEncoding(echo string) {
	if t.editor.IsMultibyte || !t.report.hasMetaKey && shell.IsASCII(echo) {
		return
	}
	if output := t.channel.findLastOutput(); output != nil && output.Has(protocol.Opaque) {
		protocol.MarkSingleByteEcho(output)
	}
}

// reportEditedLine follows the echo of the Enter key or Ctrl-C that ends a line. It omits a line
// that was edited ahead of its prompt: the line discipline would echo any other keys, so a slot must get the same ones.
func (t *terminal) reportEditedLine() {
	if t.typedAheadOffset > t.report.StartOffset && t.typedAheadOffset <= t.report.EndOffset {
		return
	}
	if echo := t.channel.findLastOutput(); echo != nil && echo.Has(protocol.Opaque) && (t.report.hasControlKey && t.report.isApproximate || t.report.hasMetaKey) {
		protocol.SetEditedLine(echo, t.report.EditedLine)
	}
}
