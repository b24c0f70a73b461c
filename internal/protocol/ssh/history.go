package ssh

import (
	"slices"

	"decoysplice/internal/persona"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

// isAddedUser reports whether a visit has created the account of user. It then usually
// has the .bashrc of /etc/skel, which sets HISTCONTROL. The bundled accounts do not.
func isAddedUser(p *persona.Persona, user string) bool {
	return user != "root" && len(p.ListPasswords(protocolName, user)) == 0 && p.FindOpenAccount(protocolName, user) == nil &&
		p.Services[protocolName]["authorized_keys."+user] == ""
}

// updateSavedHistory precedes each run of keys. The lines of earlier logins are recallable unless bash may have read a newer file.
func (c *serverConn) updateSavedHistory(stdin *stdinState) {
	host, ok := c.host.(protocol.HistoryHost)
	if !ok {
		return
	}
	switch isFull := host.IsOnFullMachine(); {
	case !isFull && stdin.Editor.History == nil:
		stdin.Editor.LoadHistory(host.GetSavedHistory())
		stdin.HasOutdatedHistory = c.HasAppendedHistory
	case isFull && stdin.HasOutdatedHistory:
		unloadHistory(&stdin.Editor, host.GetSavedHistory())
		stdin.HasOutdatedHistory = false
	}
}

// unloadHistory reverts editor.LoadHistory(content), and a current recall of one of its lines.
func unloadHistory(editor *shell.LineEditor, content string) {
	loaded := shell.LineEditor{IgnoresBoth: editor.IgnoresBoth}
	loaded.LoadHistory(content)
	lineCount := len(loaded.History)
	if len(editor.History) < lineCount || !slices.Equal(editor.History[:lineCount], loaded.History) {
		return
	}
	editor.History, editor.HistorySize = editor.History[lineCount:], editor.HistorySize-loaded.HistorySize
	if editor.HistoryDepth > len(editor.History) {
		editor.Line, editor.Cursor, editor.HistoryDepth = nil, 0, len(editor.History)
	}
}
