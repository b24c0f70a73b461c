package proxy

import (
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"time"

	"decoysplice/internal/cluster/rules"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

// An SSH login creates its account, a login record and a history file. None is worth a slot, so the
// visit's owners keep them, and the visit's next machine starts with them.

// observeLoginLocked precedes each input of the machine.
func (r *relay) observeLoginLocked(input protocol.Message) {
	if r.binding.Protocol != "ssh" || input.Kind != shell.KindSetup || r.machine.GetTier() == protocol.Full {
		return
	}
	var setup shell.Setup
	if json.Unmarshal(input.Data, &setup) == nil && setup.Terminal != nil {
		r.recordLogin(true)
	}
	// An emulator has only the account of its own login.
	isOtherUser := func(user string) bool { return user != r.binding.Login.User }
	if !r.machine.IsEscalated() && slices.ContainsFunc(r.binding.EarlierLogins.ListAccounts(), isOtherUser) {
		r.machine.Escalate(time.Since(r.binding.StartTime), &rules.Trigger{Rule: visitTrigger.Rule, HoldTimeout: getUnsupportedTimeout(r.binding.Protocol)})
	}
}

func (r *relay) recordLogin(hasTerminal bool) {
	if r.binding.Protocol == "ssh" {
		r.visit.member.RecordLogin(protocol.EarlierLogin{
			User: r.binding.Login.User, StartTime: r.binding.StartTime.UnixMilli(), EndTime: time.Now().UnixMilli(), HasTerminal: hasTerminal,
			History: r.getFinalHistoryLocked(),
		})
	}
}

// GetSavedHistory implements protocol.HistoryHost.
func (c *connection) GetSavedHistory() string {
	return c.binding.EarlierLogins.GetHistory(c.binding.Login.User).Content
}

// IsOnFullMachine implements protocol.HistoryHost.
func (c *connection) IsOnFullMachine() bool { return c.hasFullOutput.Load() }

// terminalHistory collects what the emulator's shells append to .bash_history.
type terminalHistory struct {
	// saved is that of the terminals that have ended, and unsaved that of the others, by channel.
	saved   string
	unsaved map[uint32]string
}

func (h *terminalHistory) observeOutput(output protocol.Message) {
	change := protocol.GetHistoryChange(output)
	if change == (protocol.HistoryChange{}) {
		return
	}
	if h.unsaved == nil {
		h.unsaved = map[uint32]string{}
	}
	if change.IsReset {
		delete(h.unsaved, output.Channel)
	}
	if change.Text != "" {
		h.unsaved[output.Channel] = protocol.TrimHistory(h.unsaved[output.Channel]+change.Text, protocol.SavedHistorySizeLimit)
	}
	if output.Kind == shell.KindClose {
		h.saveChannel(output.Channel)
	}
}

func (h *terminalHistory) saveChannel(channelNumber uint32) {
	h.saved = protocol.TrimHistory(h.saved+h.unsaved[channelNumber], protocol.SavedHistorySizeLimit)
	delete(h.unsaved, channelNumber)
}

// getFinalHistoryLocked is empty before the session's end. It is also empty if a replay could
// diverge: neither an external host nor the open emulators of a split visit get the file.
func (r *relay) getFinalHistoryLocked() string {
	if r.closeReason == "" || r.binding.HasExternalMachines || r.visit.member.GetStatus().IsSplit {
		return ""
	}
	for _, channelNumber := range slices.Sorted(maps.Keys(r.history.unsaved)) {
		r.history.saveChannel(channelNumber)
	}
	return strings.ToValidUTF8(r.history.saved, "?") // The visit's state is JSON.
}
