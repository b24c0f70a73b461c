package verify

import (
	"bytes"
	"slices"

	"decoysplice/internal/protocol"
)

// splitToken is the part of a token that the next message of a stream is
// expected to start with. Both values have one length.
type splitToken struct {
	kind             protocol.Kind
	expected, actual string
}

// translateSplitTokens returns translated, the translated data of output, with
// the parts of tokens at its two ends translated as well.
//
// Output is never held back, because the program may be waiting for an answer
// to it. So the start of a token is translated on evidence alone: the message
// has the whole token earlier, after the same text.
func (v *Verifier) translateSplitTokens(output protocol.Message, translated []byte) []byte {
	context, known := v.channels[output.Channel]
	if !known {
		return translated
	}
	if pending := context.split; pending.kind == output.Kind {
		context.split = splitToken{}
		if bytes.HasPrefix(output.Data, []byte(pending.actual)) && bytes.HasPrefix(translated, []byte(pending.actual)) {
			translated = append([]byte(pending.expected), translated[len(pending.actual):]...)
		}
	}
	if token, valueType, size := v.identifiers.tokens[protocol.Output].findTrailingToken(output.Data); size > 0 {
		expected, _ := v.identifiers.translate(protocol.Output, valueType, token)
		if len(expected) == len(token) && bytes.HasSuffix(translated, token[:size]) {
			translated = append(slices.Clip(translated[:len(translated)-size]), expected[:size]...)
			context.split = splitToken{kind: output.Kind, expected: expected[size:], actual: string(token[size:])}
		}
	}
	v.channels[output.Channel] = context
	return translated
}

// findTrailingToken returns a token whose first size bytes end text, if the
// whole token occurs shortly before with the same bytes in front of it.
func (x *tokenIndex) findTrailingToken(text []byte) (token []byte, valueType *fieldType, size int) {
	const windowSize, contextSize = 1024, 5
	text = text[max(len(text)-windowSize, 0):]
	spans := x.findTokens(text)
	for _, found := range spans {
		unclaimedSize := len(text) - spans[len(spans)-1].end
		for size = min(found.end-found.start-1, unclaimedSize); size > 0 && found.start >= contextSize; size-- {
			if bytes.HasSuffix(text, text[found.start-contextSize:found.start+size]) {
				return text[found.start:found.end], found.valueType, size
			}
		}
	}
	return nil, nil, 0
}
