// Package script renders the operations of a shell's delta as input for Runner, which an external
// machine runs. The emulator renders them, and so no trusted node has to decode a delta.
package script

import (
	_ "embed"
	"fmt"
	"math/bits"
	"strings"
	"time"

	"decoysplice/internal/decoy/statedelta"
	"decoysplice/internal/protocol"
)

// Runner is a program for a POSIX shell. Its input is the Request of a rendering and then the Payload of
// the delta, for any number of deltas. For the Checks of renderings, newest first, it prints each difference.
//
//go:embed runner.sh
var Runner string

const (
	// SizeFactor bounds the ratio of the size of a delta with its rendering to that without it, unless paths are mostly quotes and line breaks.
	SizeFactor = 5
	// textSizeLimit is the size above which data follows the line, since the shell reads a line byte by byte.
	textSizeLimit = 1 << 10
	// checksumSizeLimit bounds the files whose content is checked.
	checksumSizeLimit = 1 << 20
)

// Builder renders one delta. The operations run as User, as the inputs that caused them did.
type Builder struct {
	User     string
	UID, GID uint32

	commands []string
	input    []byte
	// checks is in the order of the operations.
	checks     []string
	hasPayload bool
	// size is that of the latest operation.
	size int
}

func quotePath(path string) string {
	return "'" + strings.NewReplacer("'", `'\''`, "\n", `'"$newline"'`).Replace(path) + "'"
}

func formatForPrintf(data []byte) []byte {
	var format []byte
	for _, character := range data {
		if character < ' ' || character > '~' || strings.IndexByte(`%'\`, character) >= 0 {
			format = fmt.Appendf(format, `\%03o`, character)
		} else {
			format = append(format, character)
		}
	}
	return format
}

func formatTime(value time.Time) string {
	if value.IsZero() {
		return "''"
	}
	return fmt.Sprintf("%d.%09d", value.Unix(), value.Nanosecond())
}

func (b *Builder) addLine(lines *[]string, format string, arguments ...any) {
	line := fmt.Sprintf(format, arguments...)
	*lines, b.size = append(*lines, line), b.size+len(line)+1
}

// Add takes the next operation, and returns the size of its rendering. An account needs none, since the
// agent's login creates it. Login records and directories of shells are left out.
func (b *Builder) Add(o statedelta.Operation) (size int) {
	path := quotePath(o.Path)
	b.size = 0
	switch o.Kind {
	case statedelta.Create:
		if o.Mode&statedelta.TypeMask == statedelta.TypeDirectory {
			b.addLine(&b.commands, "mkdir %s", path)
		} else {
			b.addLine(&b.commands, ": >%s", path)
		}
	case statedelta.Replace:
		b.addLine(&b.commands, ": >%s", path)
		b.addWrite(path, 0, o.Data)
	case statedelta.Write:
		b.addWrite(path, o.Offset, o.Data)
	case statedelta.WritePayload:
		b.hasPayload = true
		b.addLine(&b.commands, "write_input %s %d %d", path, o.Offset, o.Length)
	case statedelta.CopyRange:
		b.addLine(&b.commands, "copy_range %s %d %d %s", path, o.Offset, o.Length, quotePath(o.Source))
	case statedelta.Truncate:
		b.addLine(&b.commands, "truncate -s %d %s", o.Length, path)
	case statedelta.Rename:
		b.addLine(&b.commands, "mv -fT %s %s", quotePath(o.Source), path)
		b.addLine(&b.checks, "expect_removal %s", quotePath(o.Source))
		b.addLine(&b.checks, "expect_file %s;forget_tree %[1]s", path)
	case statedelta.Remove:
		b.addLine(&b.commands, "remove_file %s", path)
		b.addLine(&b.checks, "expect_removal %s", path)
	case statedelta.SetAttributes:
		b.addAttributes(path, o.Attributes)
	case statedelta.AddJob:
		var arguments []string
		for _, argument := range o.ListArguments() {
			arguments = append(arguments, quotePath(argument))
		}
		b.addLine(&b.commands, "[ $(date +%%s) -ge %d ] || (nohup %s </dev/null >/dev/null 2>&1 &)", o.EndTime.Unix(), strings.Join(arguments, " "))
	}
	return b.size
}

func (b *Builder) addWrite(path string, offset int64, data []byte) {
	if len(data) <= textSizeLimit || b.hasPayload { // input precedes the payload
		b.addLine(&b.commands, "write_text %s %d '%s'", path, offset, formatForPrintf(data))
		return
	}
	b.addLine(&b.commands, "write_input %s %d %d", path, offset, len(data))
	b.input, b.size = append(b.input, data...), b.size+len(data)
}

func (b *Builder) addAttributes(path string, a statedelta.Attributes) {
	owner := "''" // the machine may have given User another id
	if a.UID != b.UID || a.GID != b.GID {
		owner = fmt.Sprint(a.UID, ":", a.GID)
	}
	b.addLine(&b.commands, "set_attributes %s %05o %s %s %s", path, a.Mode&^statedelta.TypeMask, owner, formatTime(a.AccessTime), formatTime(a.ModTime))
	size, checksum, mode := "''", "''", "''"
	if a.Comparison != statedelta.CompareNothing {
		size = fmt.Sprint(a.Size)
	}
	if a.Comparison == statedelta.CompareChecksum && a.Size <= checksumSizeLimit {
		checksum = fmt.Sprintf("%08x", bits.ReverseBytes32(a.Checksum))
	}
	if a.HasExplicitMode {
		mode = fmt.Sprintf("%o", a.Mode&^statedelta.TypeMask)
	}
	b.addLine(&b.checks, "expect_file %s %s %s %s", path, size, checksum, mode)
}

// Finish returns the rendering of the operations.
func (b *Builder) Finish() protocol.Rendering {
	var check []byte
	for index := len(b.checks) - 1; index >= 0; index-- {
		check = append(append(check, b.checks[index]...), '\n')
	}
	return protocol.Rendering{Setup: [][]byte{[]byte(b.User)}, Request: append([]byte(strings.Join(b.commands, ";")+"\n"), b.input...), Check: check}
}
