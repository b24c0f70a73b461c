package agent

import (
	"context"
	"fmt"
	"log/slog"
	"slices"

	"decoysplice/internal/cluster/config"
)

// acceptsSettings reports whether applySettingsLocked suffices. A bundled host that the
// agent has not started reads its own settings when its operator restarts it.
func (h *hostState) acceptsSettings(settings config.DecoyHost) bool {
	return h.IsEquivalent(settings) || h.keepsSlots() && h.HasSameLink(settings)
}

// applySettingsLocked ends only the slots of the decoys that host loses.
func (l *leaseTable) applySettingsLocked(host *hostState, settings config.DecoyHost) {
	var members []*decoyState
	for _, entry := range settings.Decoys {
		member := &decoyState{Decoy: entry, host: host, slots: map[*slot]struct{}{}}
		if index := slices.IndexFunc(host.decoys, func(d *decoyState) bool { return d.Name == entry.Name && d.Tier == entry.Tier }); index >= 0 {
			member = host.decoys[index]
		}
		member.SessionLimit, member.Persona, member.Protocols, member.isDrained = entry.SessionLimit, entry.Persona, entry.Protocols, entry.Drained
		members = append(members, member)
	}
	for _, member := range host.decoys {
		if !slices.Contains(members, member) {
			l.revokeDecoySlotsLocked(member)
		}
	}
	host.decoys = members
	host.vmSettings.Store(new(settings.GetVM()))
}

// deferReplacement reports whether host, a virtual machine that needs a reset for settings,
// first drains. The caller holds inventoryMutex.
func (a *Agent) deferReplacement(host *hostState, settings config.DecoyHost) (isDeferred bool) {
	if !host.HasSameLink(settings) {
		return false
	}
	if host.replacementDelay != nil {
		return host.replacementDelay.Err() == nil
	}
	a.table.updateHosts(func() {
		if isDeferred = host.hasVisitsLocked(); isDeferred {
			host.phase = max(host.phase, phaseDraining)
		}
	})
	if !isDeferred {
		return false
	}
	slog.Info("virtual machine is draining", "host", host.Name, "cause", "its settings have changed")
	ctx, cancel := context.WithTimeout(context.Background(), settings.GetVM().DrainTimeout)
	host.replacementDelay = ctx
	go func() {
		_ = a.table.waitUntil(ctx, func() bool { return !host.hasVisitsLocked() }) // drain_timeout ends the others
		cancel()
		a.inventoryMutex.Lock()
		defer a.inventoryMutex.Unlock()
		if err := a.setHostsLocked(a.inventory); err != nil {
			slog.Error("a virtual machine keeps its earlier settings", "host", host.Name, "error", err)
		}
	}()
	return true
}

// keepDecoys returns settings with the decoys that the running machine has.
func (h *hostState) keepDecoys(settings config.DecoyHost) config.DecoyHost {
	entries := slices.Clone(h.Decoys)
	for index, entry := range entries {
		entries[index].Drained = !slices.ContainsFunc(settings.Decoys, func(next config.Decoy) bool { return next.Name == entry.Name && !next.Drained })
	}
	settings.Decoys = entries
	return settings
}

// isRunningLocked is false for a decoy that the inventory has added since its host's start.
func (d *decoyState) isRunningLocked() bool {
	return d.host.runningDecoys == nil || d.host.runningDecoys[d.Name].Tier == d.Tier
}

// lacksProtocolLocked goes by the host's report. A protocol that the inventory has removed works until the host's restart.
func (d *decoyState) lacksProtocolLocked(protocolName string) bool {
	return d.host.runningDecoys != nil && !slices.Contains(d.host.runningDecoys[d.Name].Protocols, protocolName)
}

// checkDecoysLocked reports a decoy, or a protocol of one, that only a restart of the host adds.
func (h *hostState) checkDecoysLocked() error {
	for _, member := range h.decoys {
		if !member.isRunningLocked() {
			return fmt.Errorf("decoy host %s does not run the %s decoy %s: restart it with the current deployment file", h.Name, member.Tier, member.Name)
		}
		for _, name := range member.Protocols {
			if member.lacksProtocolLocked(name) && !slices.Contains(h.runningDecoys[member.Name].ListedProtocols, name) {
				return fmt.Errorf("decoy host %s does not serve %s on the decoy %s: restart it with the current deployment file", h.Name, name, member.Name)
			}
		}
	}
	return nil
}
