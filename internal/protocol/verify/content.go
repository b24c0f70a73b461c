package verify

import (
	"bytes"
	"slices"

	"decoysplice/internal/protocol"
)

const (
	// uploadOverlapSize is how much of an upload is searched again with its next
	// message, for an identifier or a command that spans both.
	uploadOverlapSize = 4096
	// maxUploadCount bounds the channels whose overlap is stored.
	maxUploadCount = 256
)

// upload is the end of the file contents that a channel has received.
type upload struct {
	overlap  []byte
	isBinary bool
}

// isContent reports whether value is file contents or echo, which never change.
func isContent(message protocol.Message, value protocol.Value) bool {
	return value.Name == protocol.ValueContent || message.Has(protocol.Opaque) && value.Name == protocol.ValueText
}

// inspectUpload searches the file contents in input for identifiers that differ
// on the decoy. Any other input ends the upload on its channel.
func (v *Verifier) inspectUpload(input protocol.Message) {
	if !input.Has(protocol.Opaque) || input.Has(protocol.Interactive) {
		v.finishUpload(input.Channel)
		return
	}
	v.codec.Rewrite(protocol.Input, input, func(value protocol.Value) []byte {
		if isContent(input, value) {
			content, isLast := bytes.CutSuffix(value.Data, []byte{0}) // scp ends a file with this byte.
			for piece := range slices.Chunk(content, maxLineSize-uploadOverlapSize) {
				v.appendUpload(input.Channel, piece)
			}
			if isLast {
				v.finishUpload(input.Channel)
			}
		}
		return value.Data
	})
}

func (v *Verifier) appendUpload(channel uint32, content []byte) {
	current, isKnown := v.uploads[channel]
	if !isKnown && len(v.uploads) == maxUploadCount {
		for other := range v.uploads {
			v.finishUpload(other)
		}
	}
	current.isBinary = current.isBinary || bytes.IndexByte(content, 0) >= 0
	if !current.isBinary || v.identifiers.tokens[protocol.Input] != nil {
		window := slices.Concat(current.overlap, content)
		// The next message may continue a trailing number.
		v.checkContent(bytes.TrimRight(window, "0123456789"), current.isBinary)
		current.overlap = append(current.overlap[:0], window[max(len(window)-uploadOverlapSize, 0):]...)
	}
	if v.uploads == nil {
		v.uploads = map[uint32]upload{}
	}
	v.uploads[channel] = current
}

func (v *Verifier) finishUpload(channel uint32) {
	if current, isKnown := v.uploads[channel]; isKnown {
		v.checkContent(current.overlap, current.isBinary)
		delete(v.uploads, channel)
	}
}

// checkContent sets uploadDivergence if content has a token that differs on the
// decoy, or is text with such a number where a command would have it translated.
func (v *Verifier) checkContent(content []byte, isBinary bool) {
	if v.uploadDivergence != nil {
		return
	}
	current := translation{identifiers: &v.identifiers, direction: protocol.Input}
	var translated []byte
	if isBinary || len(v.identifiers.positionalTypes) == 0 {
		translated = current.replaceSpans(annotatedText{data: content}, v.identifiers.tokens[protocol.Input].findTokens(content))
	} else {
		current.selected = v.selectRules(string(content))
		translated = current.translateValue(protocol.ValueText, annotatedText{data: content})
	}
	if !bytes.Equal(translated, content) {
		v.uploadDivergence = newDivergence(content, translated, "an uploaded file contains an identifier that differs on the follower")
	}
}

// inspectTypedUpload reports whether input is typed into a command that copies
// its terminal to a file. If so, it searches the line as file contents.
func (v *Verifier) inspectTypedUpload(input protocol.Message) bool {
	const interruptAndEOFKeys = "\x03\x04"
	context := v.channels[input.Channel]
	if context.openCount == 0 || context.hasStdinEnded || !input.Has(protocol.Interactive|protocol.Continue) {
		return false
	}
	if !input.Has(protocol.Submit) {
		context.hasStdinEnded = bytes.ContainsAny(input.Data, interruptAndEOFKeys)
		v.channels[input.Channel] = context
		return false
	}
	if !v.selectRules(context.command).storesStdin() {
		return false
	}
	v.checkContent([]byte(input.Command), false)
	return true
}
