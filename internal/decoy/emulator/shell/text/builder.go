package text

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"decoysplice/internal/protocol"
)

// Builder concatenates texts. The zero value is ready for use.
type Builder struct {
	data   strings.Builder
	fields []protocol.Field
}

// Append adds part.
func (b *Builder) Append(part Text) {
	for _, field := range part.Fields {
		field.Offset += b.data.Len()
		b.fields = append(b.fields, field)
	}
	b.data.WriteString(part.Data)
}

// AppendString adds data that is not volatile.
func (b *Builder) AppendString(data string) { b.data.WriteString(data) }

// AppendFormat is like fmt.Fprintf. Its %s, with an optional width, also takes a Text.
func (b *Builder) AppendFormat(format string, arguments ...any) {
	for len(arguments) > 0 {
		start := strings.IndexByte(format, '%')
		end := start + 1 + strings.IndexAny(format[start:], "cdfosx")
		b.AppendString(format[:start])
		verb := format[start:end]
		if strings.Contains(verb, "*") {
			verb, arguments = strings.Replace(verb, "*", fmt.Sprint(arguments[0]), 1), arguments[1:]
		}
		if value, ok := arguments[0].(Text); ok {
			width, _ := strconv.Atoi(verb[1 : len(verb)-1]) // zero if there is none
			b.AppendSpaces(width - value.Len())
			b.Append(value)
			b.AppendSpaces(-width - value.Len())
		} else {
			fmt.Fprintf(&b.data, verb, arguments[0])
		}
		format, arguments = format[end:], arguments[1:]
	}
	b.AppendString(format)
}

// AppendSpaces adds count spaces, if count is positive.
func (b *Builder) AppendSpaces(count int) { b.AppendString(strings.Repeat(" ", max(count, 0))) }

// Len returns the length so far.
func (b *Builder) Len() int { return b.data.Len() }

// Build returns the text so far.
func (b *Builder) Build() Text { return Text{b.data.String(), slices.Clip(b.fields)} }

// Format returns the result of Builder.AppendFormat.
func Format(format string, arguments ...any) Text {
	var formatted Builder
	formatted.AppendFormat(format, arguments...)
	return formatted.Build()
}
