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
	command string
	// selected is nil until a translation needs the rules of command.
	selected  ruleSet
	openCount int
	split     splitToken
	// hasStdinEnded is set once a key has ended the terminal input of command.
	hasStdinEnded bool
	// hasBinaryOutput is set once the output is evidently no text, such as an archive with checksums.
	hasBinaryOutput bool
}

func (v *Verifier) getChannelRules(channel uint32) ruleSet {
	context, known := v.channels[channel]
	if context.selected == nil {
		if context.selected = v.selectRules(context.command); known {
			v.channels[channel] = context
		}
	}
	return context.selected
}

// trackCommand records the rules for the output of input. Pipelined commands
// share the union of their rules until all have been answered.
func (v *Verifier) trackCommand(input protocol.Message) {
	v.trackAssignments(input.Command)
	if v.channels == nil {
		v.channels = map[uint32]channelContext{}
	}
	if len(v.channels) > maxIdleChannelCount {
		maps.DeleteFunc(v.channels, func(_ uint32, context channelContext) bool { return context.openCount == 0 })
	}
	context := v.channels[input.Channel]
	var selected ruleSet
	if context.openCount > 0 {
		selected = v.selectRules(input.Command)
		for _, earlier := range v.getChannelRules(input.Channel) {
			if !slices.Contains(selected, earlier) {
				selected = append(selected, earlier)
			}
		}
	}
	if context.openCount == 0 || !input.Has(protocol.Continue|protocol.Interactive) {
		context.openCount++
	}
	v.channels[input.Channel] = channelContext{command: input.Command, selected: selected, openCount: context.openCount}
}

func (v *Verifier) trackOutput(output protocol.Message) {
	const binaryPadding = "\x00\x00\x00\x00\x00\x00\x00\x00" // single zeros also separate names
	if context, isKnown := v.channels[output.Channel]; isKnown && output.Has(protocol.Stream) && v.HasTranslation() && bytes.Contains(output.Data, []byte(binaryPadding)) {
		context.hasBinaryOutput = true
		v.channels[output.Channel] = context
	}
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
