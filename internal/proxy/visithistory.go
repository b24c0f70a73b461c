package proxy

import (
	"encoding/json"
	"slices"
	"time"

	"decoysplice/internal/cluster/rules"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

// An SSH login creates its account and a login record. Neither is worth a slot, so the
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
		})
	}
}
