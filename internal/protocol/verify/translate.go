package verify

import (
	"bytes"
	"math"
	"slices"
	"strings"

	"decoysplice/internal/protocol"
)

// TranslateInput replaces the identifiers that the attacker knows by the
// decoy's. It must see every input of the leg once, in order, because a command
// determines where its output holds identifiers. File contents stay unchanged;
// if they would need translation, every later Compare diverges.
func (v *Verifier) TranslateInput(input protocol.Message) protocol.Message {
	if v.canTranslate(input) && v.inspectTypedUpload(input) {
		return input
	}
	if input.Has(protocol.Submit) {
		v.trackCommand(input)
	}
	if !v.canTranslate(input) {
		return input
	}
	v.inspectUpload(input)
	current := translation{identifiers: &v.identifiers, direction: protocol.Input, selected: v.selectRules(input.Command)}
	translated := input
	// Keys stay as typed, so that their echo does. The terminal retypes the
	// line when it gets the Translated flag.
	if !input.Has(protocol.Interactive) {
		translated.Data = v.translateData(&current, input)
	}
	if input.Has(protocol.Opaque) && !input.Has(protocol.Interactive) {
		return translated
	}
	command := current.translateValue(protocol.ValueText, annotatedText{data: []byte(input.Command)})
	if string(command) != input.Command {
		translated.Command = string(command)
		translated.Flags |= protocol.Translated
	}
	if max(len(translated.Data), len(translated.Command)) > protocol.MaxDataSize {
		return input
	}
	return translated
}

// TranslateOutput replaces the decoy's identifiers by those that the attacker
// knows. It must see every output of the leg once, in order.
func (v *Verifier) TranslateOutput(output protocol.Message) protocol.Message {
	v.trackOutput(output)
	if !v.canTranslate(output) || v.channels[output.Channel].hasBinaryOutput {
		return output
	}
	current := translation{identifiers: &v.identifiers, direction: protocol.Output, selected: v.getChannelRules(output.Channel)}
	data := v.translateData(&current, output)
	if output.Has(protocol.Stream) && !output.Has(protocol.Opaque) {
		data = v.translateSplitTokens(output, data)
	}
	output.Data, output.Fields = data, current.relocateFields(output.Fields, len(data)-len(output.Data))
	return output
}

// HasTranslation reports whether any identifier differs between the two sides.
func (v *Verifier) HasTranslation() bool { return v.identifiers.hasTranslation() }

func (v *Verifier) canTranslate(message protocol.Message) bool {
	return v.identifiers.hasTranslation() && message.Kind >= protocol.FirstKind
}

func (v *Verifier) translateData(current *translation, message protocol.Message) []byte {
	text := part{message}.annotate(v.types)
	return v.codec.Rewrite(current.direction, message, func(value protocol.Value) []byte {
		if isContent(message, value) {
			return value.Data
		}
		return current.translateValue(value.Name, text.selectRange(value.Data))
	}).Data
}

// translation is the state of translating one message.
type translation struct {
	identifiers *identifierMap
	direction   protocol.Direction
	selected    ruleSet
	shifts      []shift
}

// shift moves the bytes of a message from offset on.
type shift struct{ offset, distance int }

// relocateFields returns fields with offsets into the translated message, which
// grew by growth bytes. If the codec resized a length field too, the offsets are
// unknown and there is no result.
func (t *translation) relocateFields(fields []protocol.Field, growth int) []protocol.Field {
	getDistance := func(offset int) (distance int) {
		for _, current := range t.shifts {
			if current.offset <= offset {
				distance += current.distance
			}
		}
		return distance
	}
	if getDistance(math.MaxInt) != growth {
		return nil
	}
	fields = slices.Clone(fields)
	for index, field := range fields {
		fields[index].Offset += getDistance(field.Offset)
		fields[index].Length += getDistance(field.Offset+field.Length) - getDistance(field.Offset)
	}
	return fields
}

func (t *translation) translateValue(name string, text annotatedText) []byte {
	if valueType := t.selected.findValueType(name); valueType != nil {
		return t.replaceSpans(text, []span{{end: len(text.data), valueType: valueType}})
	}
	spans := t.identifiers.tokens[t.direction].findTokens(text.data)
	if len(t.identifiers.positionalTypes) == 0 {
		return t.replaceSpans(text, spans)
	}
	addSpan := func(candidate span, offset int) {
		candidate.start += offset
		candidate.end += offset
		if candidate.start < 0 || candidate.end > len(text.data) {
			return
		}
		// A field also claims a position that it leaves unchanged, so that a
		// gauge which equals an identifier is not taken for a reference.
		if _, changed := t.identifiers.translate(t.direction, candidate.valueType, text.data[candidate.start:candidate.end]); changed || !candidate.reference {
			spans = insertSpan(spans, candidate)
		}
	}
	addDeclared := func(roles patternRole) {
		offset := 0
		for line := range bytes.Lines(text.data) {
			for declared := range t.selected.findSpans(roles, t.identifiers.positionalTypes, name, line) {
				addSpan(declared, offset)
			}
			offset += len(line)
		}
	}
	if t.direction == protocol.Input {
		addDeclared(roleInput)
	} else {
		addDeclared(roleField)
		for _, reported := range text.reported {
			addSpan(reported, -text.offset)
		}
		addDeclared(roleReference | roleInput)
	}
	return t.replaceSpans(text, spans)
}

// replaceSpans returns the data of value with the identifiers at spans
// translated. It copies the data only if one changes.
func (t *translation) replaceSpans(value annotatedText, spans []span) []byte {
	text := value.data
	var result []byte
	position := 0
	for _, field := range spans {
		replacement, changed := t.identifiers.translate(t.direction, field.valueType, text[field.start:field.end])
		if !changed {
			continue
		}
		result = append(result, text[position:field.start]...)
		if growth, unpaddedSize := len(replacement)-(field.end-field.start), len(result); growth != 0 {
			if field.rightAligned {
				result = adjustPadding(result, -growth)
			}
			t.shifts = append(t.shifts, shift{value.offset + field.start, len(result) - unpaddedSize}, shift{value.offset + field.end, growth})
		}
		result, position = append(result, replacement...), field.end
	}
	if position == 0 {
		return text
	}
	return append(result, text[position:]...)
}

// adjustPadding adds count trailing spaces to text, or removes -count. It keeps
// the space that separates two columns.
func adjustPadding(text []byte, count int) []byte {
	if count >= 0 {
		return append(text, strings.Repeat(" ", count)...)
	}
	minimumLength := len(bytes.TrimRight(text, " "))
	if minimumLength > 0 && text[minimumLength-1] != '\n' && text[minimumLength-1] != '\r' {
		minimumLength++
	}
	return text[:min(len(text), max(len(text)+count, minimumLength))]
}
