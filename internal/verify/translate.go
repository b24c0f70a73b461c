package verify

import (
	"bytes"
	"maps"
	"slices"
	"strings"

	"decoysplice/internal/protocol"
)

const (
	// maxIdleChannelCount is the number of channel contexts above which those
	// with no open command are dropped.
	maxIdleChannelCount = 64
	maxCarrierCount     = 64
)

// channelContext holds the rules of the commands that a channel is answering.
type channelContext struct {
	selected  ruleSet
	openCount int
}

// TranslateInput replaces the identifiers that the attacker knows by the
// decoy's. It must see every input of the leg once, in order, because a command
// determines where its output holds identifiers.
func (v *Verifier) TranslateInput(input protocol.Message) protocol.Message {
	if !input.Has(protocol.Submit) && !v.canTranslate(input) {
		return input
	}
	selected := v.selectRules(input.Command)
	if input.Has(protocol.Submit) {
		v.trackCommand(input, selected)
	}
	if !v.canTranslate(input) {
		return input
	}
	translated := input
	// Keys stay as typed, so that their echo does. The terminal retypes the
	// line when it gets the Translated flag.
	if !input.Has(protocol.Interactive) {
		translated.Data = v.translateData(protocol.Input, selected, input)
	}
	if input.Has(protocol.Opaque) && !input.Has(protocol.Interactive) {
		return translated
	}
	command := v.translateValue(protocol.Input, selected, protocol.ValueText, annotatedText{data: []byte(input.Command)})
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
// knows. An identifier that is split between two messages is not recognized.
func (v *Verifier) TranslateOutput(output protocol.Message) protocol.Message {
	v.trackOutput(output)
	if !v.canTranslate(output) {
		return output
	}
	selected := v.channels[output.Channel].selected
	if selected == nil {
		selected = v.selectRules("")
	}
	data := v.translateData(protocol.Output, selected, output)
	if len(data) != len(output.Data) {
		output.Fields = relocateFields(output.Fields, output.Data, data)
	}
	output.Data = data
	return output
}

// relocateFields returns the fields that lie before the first or after the last
// difference between original and translated, with offsets into translated.
func relocateFields(fields []protocol.Field, original, translated []byte) []protocol.Field {
	var relocated []protocol.Field
	prefixLength := measureCommonPrefix(original, translated)
	for _, field := range fields {
		switch {
		case field.Offset+field.Length < prefixLength:
			relocated = append(relocated, field)
		case field.Offset > 0 && bytes.HasSuffix(translated, original[field.Offset-1:]):
			field.Offset += len(translated) - len(original)
			relocated = append(relocated, field)
		}
	}
	return relocated
}

// canTranslate is true for an Opaque frame, which can have a named value, such
// as a file handle, beside its contents.
func (v *Verifier) canTranslate(message protocol.Message) bool {
	isOpaqueStream := message.Has(protocol.Opaque) && message.Has(protocol.Stream)
	return v.identifiers.hasTranslation() && message.Kind >= protocol.FirstKind && !isOpaqueStream
}

func isOpaqueText(message protocol.Message, value protocol.Value) bool {
	return message.Has(protocol.Opaque) && value.Name == protocol.ValueText
}

func (v *Verifier) translateData(direction protocol.Direction, selected ruleSet, message protocol.Message) []byte {
	text := part{message}.annotate(v.types)
	return v.codec.Rewrite(direction, message, func(value protocol.Value) []byte {
		if isOpaqueText(message, value) {
			return value.Data
		}
		return v.translateValue(direction, selected, value.Name, text.selectRange(value.Data))
	}).Data
}

func (v *Verifier) translateValue(direction protocol.Direction, selected ruleSet, name string, text annotatedText) []byte {
	if valueType := selected.findValueType(name); valueType != nil {
		return v.replaceSpans(direction, text.data, []span{{end: len(text.data), valueType: valueType}})
	}
	spans := v.identifiers.tokens[direction].findTokens(text.data)
	if !v.identifiers.hasPositionalTranslation {
		return v.replaceSpans(direction, text.data, spans)
	}
	addSpan := func(candidate span, offset int) {
		candidate.start += offset
		candidate.end += offset
		if candidate.start < 0 || candidate.end > len(text.data) {
			return
		}
		// A field also claims a position that it leaves unchanged, so that a
		// gauge which equals an identifier is not taken for a reference.
		if _, changed := v.identifiers.translate(direction, candidate.valueType, text.data[candidate.start:candidate.end]); changed || !candidate.reference {
			spans = insertSpan(spans, candidate)
		}
	}
	addDeclared := func(roles patternRole) {
		offset := 0
		for line := range bytes.Lines(text.data) {
			for declared := range selected.findSpans(roles, name, line) {
				addSpan(declared, offset)
			}
			offset += len(line)
		}
	}
	if direction == protocol.Input {
		addDeclared(roleInput)
	} else {
		addDeclared(roleField)
		for _, reported := range text.reported {
			addSpan(reported, -text.offset)
		}
		addDeclared(roleReference | roleInput)
	}
	return v.replaceSpans(direction, text.data, spans)
}

// replaceSpans returns text with the identifiers at spans translated, or text
// itself if none changes.
func (v *Verifier) replaceSpans(direction protocol.Direction, text []byte, spans []span) []byte {
	var result []byte
	position := 0
	for _, field := range spans {
		replacement, changed := v.identifiers.translate(direction, field.valueType, text[field.start:field.end])
		if !changed {
			continue
		}
		result = append(result, text[position:field.start]...)
		if field.rightAligned {
			result = adjustPadding(result, field.end-field.start-len(replacement))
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

// trackCommand records the rules for the output of input. Pipelined commands
// share the union of their rules until all have been answered.
func (v *Verifier) trackCommand(input protocol.Message, selected ruleSet) {
	if v.channels == nil {
		v.channels = map[uint32]channelContext{}
	}
	if len(v.channels) > maxIdleChannelCount {
		maps.DeleteFunc(v.channels, func(_ uint32, context channelContext) bool { return context.openCount == 0 })
	}
	context := v.channels[input.Channel]
	if context.openCount > 0 {
		for _, earlier := range context.selected {
			if !slices.Contains(selected, earlier) {
				selected = append(selected, earlier)
			}
		}
	}
	if context.openCount == 0 || !input.Has(protocol.Continue|protocol.Interactive) {
		context.openCount++
	}
	v.channels[input.Channel] = channelContext{selected: selected, openCount: context.openCount}
}

func (v *Verifier) trackOutput(output protocol.Message) {
	if !output.Has(protocol.End) {
		return
	}
	if context := v.channels[output.Channel]; context.openCount > 0 {
		context.openCount--
		v.channels[output.Channel] = context
	}
}

// addCarriers records the names in command, such as files, that may hold the
// identifier of pair. The output of a later command that uses one of them is
// searched for identifiers of that type.
func (v *Verifier) addCarriers(pair identifierPair, command string) {
	if pair.valueType.carrier == nil || len(command) > maxLineSize {
		return
	}
	for _, match := range pair.valueType.carrier.FindAllStringSubmatch(command, -1) {
		keyword, anywhere := strings.ToLower(match[1]), pair.valueType.anywhere
		known := slices.ContainsFunc(v.carriers, func(carrier *rule) bool {
			return carrier.keywords[0] == keyword && carrier.patterns[0] == anywhere
		})
		if !known && keyword != "" && len(v.carriers) < maxCarrierCount {
			v.carriers = append(v.carriers, &rule{keywords: []string{keyword}, valueName: protocol.ValueText, patterns: []*pattern{anywhere}})
		}
	}
}
