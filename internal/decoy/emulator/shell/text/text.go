// Package text provides strings that carry their volatile ranges. Every value in
// the shell emulator is one, so a range follows it through variables, pipes,
// file names and file contents.
package text

import (
	"regexp"
	"slices"
	"sort"
	"strings"
	"unsafe"

	"decoysplice/internal/protocol"
)

// Field types of package verify.
const (
	Date            = "date"
	Duration        = "duration"
	Epoch           = "epoch"
	FileTime        = "file_time"
	Gauge           = "gauge"
	PID             = "pid"
	ProcessState    = "process_state"
	Random          = "random"
	Seconds         = "seconds"
	StoredTimestamp = "row_timestamp"
	TempName        = "temp_name"
	TimeOfDay       = "time_of_day"
	Timestamp       = "timestamp"
	Uptime          = "uptime"
	UUID            = "uuid"
)

// Fragment is protocol.FragmentType.
const Fragment = protocol.FragmentType

// Text is an immutable string. Its Fields are sorted and do not overlap.
type Text struct {
	Data   string
	Fields []protocol.Field
}

// New returns data with no volatile range.
func New(data string) Text { return Text{Data: data} }

// Borrow returns data without copying it. data must never change afterwards,
// which holds for the data of a message.
func Borrow(data []byte) Text { return New(unsafe.String(unsafe.SliceData(data), len(data))) }

// GetBytes returns the data without copying it. The result must not be changed.
func (t Text) GetBytes() []byte { return unsafe.Slice(unsafe.StringData(t.Data), t.Len()) }

// NewField returns data as one volatile value of fieldType.
func NewField(fieldType, data string) Text {
	return Text{data, []protocol.Field{{Length: len(data), Type: fieldType}}}
}

// Len returns the length in bytes.
func (t Text) Len() int { return len(t.Data) }

// EstimateMemory returns the bytes that t occupies, for limits.
func (t Text) EstimateMemory() int {
	const headerSize, fieldSize = 48, 32
	return headerSize + len(t.Data) + fieldSize*len(t.Fields)
}

// Clone returns a copy that does not keep a longer string alive.
func (t Text) Clone() Text { return Text{strings.Clone(t.Data), t.Fields} }

// Slice returns the bytes in [start, end).
func (t Text) Slice(start, end int) Text {
	result := Text{Data: t.Data[start:end]}
	first := sort.Search(len(t.Fields), func(index int) bool { return t.Fields[index].Offset+t.Fields[index].Length > start })
	for _, field := range t.Fields[first:] {
		if field.Offset >= end {
			break
		}
		if field.Offset < start || field.Offset+field.Length > end {
			field = t.cutField(field, start, end)
		}
		if field.Length > 0 {
			field.Offset -= start
			result.Fields = append(result.Fields, field)
		}
	}
	return result
}

// cutField returns what remains of field in [start, end), which covers only a part
// of it. The result is empty if a replay reproduces that part exactly.
func (t Text) cutField(field protocol.Field, start, end int) protocol.Field {
	if !isTimeDependent(field) {
		return protocol.Field{}
	}
	narrowed := t.narrowField(field)
	field = t.findVaryingPart(field)
	start, end = max(start, field.Offset), min(end, field.Offset+field.Length)
	if start == narrowed.Offset && end-start == narrowed.Length {
		return narrowed
	}
	return protocol.Field{Offset: start, Length: max(end-start, 0), Type: Fragment}
}

// findVaryingPart leaves out the date of a clock, but not the fraction of a number.
func (t Text) findVaryingPart(field protocol.Field) protocol.Field {
	if field.Type == Seconds || field.Type == Gauge {
		return field
	}
	return t.narrowField(field)
}

// SliceFrom returns the bytes from start on.
func (t Text) SliceFrom(start int) Text { return t.Slice(start, t.Len()) }

var timeOfDayPattern = regexp.MustCompile(`\d\d:\d\d(:\d\d)?`)

// narrowField returns the part of field that is a typed value by itself.
func (t Text) narrowField(field protocol.Field) protocol.Field {
	value := t.Data[field.Offset:][:field.Length]
	switch field.Type {
	case Date, FileTime, Timestamp:
		if match := timeOfDayPattern.FindStringIndex(value); match != nil {
			return protocol.Field{Offset: field.Offset + match[0], Length: match[1] - match[0], Type: TimeOfDay}
		}
	case Uptime:
		if _, rest, hasDays := strings.Cut(value, ","); hasDays {
			length := len(strings.TrimLeft(rest, " "))
			field.Offset, field.Length = field.Offset+field.Length-length, length
		}
	case Seconds, Gauge:
		if length := strings.IndexAny(value, ".%"); length > 0 {
			field.Length = length
		}
	}
	return field
}

// TrimRight removes trailing bytes that are in cutset.
func (t Text) TrimRight(cutset string) Text {
	return t.Slice(0, len(strings.TrimRight(t.Data, cutset)))
}

// Split returns the parts between occurrences of separator, which is not empty.
func (t Text) Split(separator string) []Text {
	var parts []Text
	start := 0
	for part := range strings.SplitSeq(t.Data, separator) {
		parts = append(parts, t.Slice(start, start+len(part)))
		start += len(part) + len(separator)
	}
	return parts
}

// SplitWords returns the parts between runs of spaces, tabs and newlines.
func (t Text) SplitWords() []Text {
	var words []Text
	start := 0
	for index := range t.Len() + 1 {
		if index == t.Len() || IsBlank(t.Data[index]) {
			if index > start {
				words = append(words, t.Slice(start, index))
			}
			start = index + 1
		}
	}
	return words
}

// IsBlank reports whether character separates words.
func IsBlank(character byte) bool { return character == ' ' || character == '\t' || character == '\n' }

// IsPrintable reports whether value has only printable ASCII characters.
func IsPrintable(value string) bool {
	return !strings.ContainsFunc(value, func(character rune) bool { return character < ' ' || character > '~' })
}

// ReplaceAll replaces each occurrence of old, which is not empty.
func (t Text) ReplaceAll(old, replacement string) Text {
	if len(t.Fields) == 0 {
		return New(strings.ReplaceAll(t.Data, old, replacement))
	}
	var replaced Builder
	start := 0
	for part := range strings.SplitSeq(t.Data, old) {
		if start > 0 {
			replaced.AppendString(replacement)
		}
		replaced.Append(t.Slice(start, start+len(part)))
		start += len(part) + len(old)
	}
	return replaced.Build()
}

// Join concatenates parts with separator between them.
func Join(parts []Text, separator string) Text {
	if len(parts) == 1 {
		return parts[0]
	}
	var joined Builder
	size := 0
	for _, part := range parts {
		size += part.Len() + len(separator)
	}
	joined.data.Grow(size)
	for index, part := range parts {
		if index > 0 {
			joined.AppendString(separator)
		}
		joined.Append(part)
	}
	return joined.Build()
}

// Concat concatenates parts.
func Concat(parts ...Text) Text { return Join(parts, "") }

// IsInsideField reports whether cutting t at offset would split a field. The days of an uptime may be cut off.
func (t Text) IsInsideField(offset int) bool {
	return slices.ContainsFunc(t.Fields, func(field protocol.Field) bool {
		if field.Type == Uptime {
			field = t.narrowField(field)
		}
		return field.Offset < offset && offset < field.Offset+field.Length
	})
}

// DeriveNumber returns number, a result of arithmetic on operands. It is a gauge
// if an operand is. isReproducible is false if an operand has another volatile type.
func DeriveNumber(number string, operands ...Text) (result Text, isReproducible bool) {
	result = New(number)
	for _, operand := range operands {
		for _, field := range operand.Fields {
			if field.Type != Gauge || strings.Contains(number, "e") {
				return New(number), false
			}
			digits := strings.TrimPrefix(number, "-")
			result.Fields = []protocol.Field{{Offset: len(number) - len(digits), Length: len(digits), Type: Gauge}}
		}
	}
	return result, true
}

// DependsOnTime reports whether a later run would produce another value at some field.
func (t Text) DependsOnTime() bool { return slices.ContainsFunc(t.Fields, isTimeDependent) }

func isTimeDependent(field protocol.Field) bool {
	return !slices.Contains([]string{PID, Random, StoredTimestamp, TempName, UUID}, field.Type)
}

// HasField reports whether t has a field of one of fieldTypes.
func (t Text) HasField(fieldTypes ...string) bool {
	return slices.ContainsFunc(t.Fields, func(field protocol.Field) bool { return slices.Contains(fieldTypes, field.Type) })
}
