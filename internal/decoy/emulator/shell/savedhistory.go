package shell

import (
	"decoysplice/internal/decoy/emulator/shell/text"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

// shellHistory is what a terminal's shell appends to .bash_history when it ends.
type shellHistory struct {
	// unreported is a suffix of content.
	content, unreported string
}

// readHistoryLine implements bash.LineReader.
func (c *channel) readHistoryLine(prompt text.Text) (string, error) {
	line, err := c.terminal.readLine(prompt)
	if h := &c.history; line != "" && len(line) < protocol.SavedHistorySizeLimit {
		h.content = protocol.TrimHistory(h.content+line+"\n", protocol.SavedHistorySizeLimit)
		h.unreported = h.content[max(len(h.content)-len(h.unreported)-len(line)-1, 0):]
	}
	return line, err
}

// reportHistory is given the end of each reply.
func (c *channel) reportHistory(output *protocol.Message) {
	h := &c.history
	change := protocol.HistoryChange{Text: h.unreported}
	switch {
	case h.content == "":
		return
	case c.process.HasHistoryVariables || c.process.Signal == "KILL":
		h.content, change = "", protocol.HistoryChange{IsReset: true}
	case output.Kind == shell.KindClose: // The earlier changes may have gone to another proxy.
		change = protocol.HistoryChange{IsReset: true, Text: h.content}
	}
	h.unreported = ""
	protocol.AddHistoryChange(output, change)
}
