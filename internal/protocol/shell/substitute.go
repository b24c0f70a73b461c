package shell

import (
	"fmt"
	"slices"
	"strings"

	"decoysplice/internal/protocol"
)

// forkFailure has the output and status of bash at its process limit. Only a login shell's name starts with "-".
const forkFailure = `(exec >&2; for r in 'retry: ' 'retry: ' 'retry: ' 'retry: ' ''; do echo "${0%%[a-z/]*}bash: fork: ${r}Resource temporarily unavailable"; done; exit 254)`

// BuildSubstitutes implements protocol.Descriptor.BuildSubstitutes.
func BuildSubstitutes(refused []protocol.Message, refusal protocol.Message) []protocol.Message {
	if refusal.Command == "" {
		return protocol.SubstituteData(buildFailingSFTPRequest)(refused, refusal)
	}
	completed, rest := protocol.SplitRefusal(refusal.Command)
	return buildShellSubstitutes(refused, completed, rest, protocol.GetFailureText(refusal))
}

// buildShellSubstitutes runs the part of the command that is completed, and fails in place of rest.
func buildShellSubstitutes(refused []protocol.Message, completed, rest, failureText string) []protocol.Message {
	failure := forkFailure
	if failureText != "" {
		failure = "(echo " + quoteText(failureText) + " >&2; exit 1)"
	}
	if refused[0].Has(protocol.Interactive) {
		failure = "{ history -s " + quoteText(completed+rest) + "; " + failure + "; }"
	}
	lines := []string{completed + failure}
	if len(refused) > 1 { // Empty lines keep the line numbers and the continuation prompts.
		lines = strings.Split(completed+strings.Repeat("\\\n", strings.Count(rest, "\n"))+failure, "\n")
	}
	substitutes := slices.Clone(refused)
	for index, input := range refused {
		text := lines[index]
		if input.Kind == KindData && !input.Has(protocol.Interactive) {
			text += "\n"
		}
		substitutes[index] = Codec{}.Rewrite(protocol.Input, input, func(protocol.Value) []byte { return []byte(text) })
	}
	return substitutes
}

// quoteText returns a word of bash that has no editing key and no history expansion.
func quoteText(text string) string {
	quoted := []byte("$'")
	for _, character := range []byte(text) {
		if character < ' ' || character > '~' || strings.IndexByte(`!'\`, character) >= 0 {
			quoted = fmt.Appendf(quoted, `\x%02x`, character)
		} else {
			quoted = append(quoted, character)
		}
	}
	return string(quoted) + "'"
}

// buildFailingSFTPRequest returns SSH_FXP_FSTAT of an empty handle, with the id of refused.
func buildFailingSFTPRequest(refused protocol.Message) []byte {
	if refused.Kind != KindSFTP || len(refused.Data) < 9 {
		return nil
	}
	return slices.Concat([]byte{0, 0, 0, 9, 8}, refused.Data[5:9], make([]byte, 4))
}
