package protocol

import (
	"fmt"
	"strconv"
	"strings"
)

// Only the shell emulator knows which keys of a terminal a prompt has read. It reports
// that in empty Fields. A key offset counts the Data of the channel's Interactive inputs.

const editedLinePrefix, refusedKeyOffsetPrefix = "edited_line=", "refused_key_offset="

const singleByteEchoPrefix = "single_byte_echo="

// EditedLine is a line for whose keys a full machine's readline may build another Text.
type EditedLine struct {
	// StartOffset and EndOffset are key offsets. The range includes the Enter key.
	StartOffset, EndOffset int64
	Text                   string
}

// SetEditedLine adds line to echo, which is that of its Enter key.
func SetEditedLine(echo *Message, line EditedLine) {
	appendFieldText(echo, editedLinePrefix, fmt.Sprintf("%d %d:%s", line.StartOffset, line.EndOffset, line.Text))
}

// GetEditedLine returns the argument of SetEditedLine.
func GetEditedLine(echo Message) (EditedLine, bool) {
	offsets, text, found := strings.Cut(joinFieldText(editedLinePrefix, MaxDataSize, echo), ":")
	if !found {
		return EditedLine{}, false
	}
	line := EditedLine{Text: text}
	_, err := fmt.Sscan(offsets, &line.StartOffset, &line.EndOffset)
	return line, err == nil
}

// SetRefusedKeyOffset adds to refusal the key offset after its command's last Enter key.
func SetRefusedKeyOffset(refusal *Message, offset int64) {
	appendFieldText(refusal, refusedKeyOffsetPrefix, strconv.FormatInt(offset, 10))
}

// GetRefusedKeyOffset returns the argument of SetRefusedKeyOffset, or 0 if there is none.
func GetRefusedKeyOffset(refusal Message) int64 {
	offset, _ := strconv.ParseInt(joinFieldText(refusedKeyOffsetPrefix, MaxDataSize, refusal), 10, 64)
	return offset
}

// MarkSingleByteEcho reports that a prompt in a single-byte locale has produced echo, for non-ASCII text.
func MarkSingleByteEcho(echo *Message) {
	if !IsSingleByteEcho(*echo) {
		appendFieldText(echo, singleByteEchoPrefix, "1")
	}
}

// IsSingleByteEcho reports whether echo was passed to MarkSingleByteEcho.
func IsSingleByteEcho(echo Message) bool {
	return joinFieldText(singleByteEchoPrefix, MaxDataSize, echo) != ""
}
