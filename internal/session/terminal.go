package session

import (
	"bytes"
	"slices"

	"decoysplice/internal/protocol"
)

// continuationPrompt is PS2. The output of the lines before it follows a later line.
const continuationPrompt = "> "

// extendRiskyCommand reports whether input isRisky, or continues a terminal's command that is.
func (q *inputQueue) extendRiskyCommand(input protocol.Message, isRisky bool) bool {
	if !input.Has(protocol.Interactive) || !input.Has(protocol.Submit) {
		return isRisky
	}
	if slices.Contains(q.riskyTerminals, input.Channel) {
		return true
	}
	if isRisky {
		q.riskyTerminals = append(q.riskyTerminals, input.Channel)
	}
	return isRisky
}

// observeTerminalOutput is given each delivered output.
func (q *inputQueue) observeTerminalOutput(x *exchange, output protocol.Message) {
	if history := protocol.GetSavedHistory(output); history != "" && len(q.savedHistories) < channelLimit && q.savedHistories[x.channel] == "" {
		q.savedHistories[x.channel] = history
	}
	if len(output.Data) > 0 {
		x.isContinued = bytes.HasSuffix(output.Data, []byte(continuationPrompt))
	}
	if output.Has(protocol.End) && !x.isContinued {
		q.riskyTerminals = slices.DeleteFunc(q.riskyTerminals, func(number uint32) bool { return number == x.channel })
	}
}
