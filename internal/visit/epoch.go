package visit

import "decoysplice/internal/cluster/config"

// Epoch says which change of the owners a node knows. An owner does not serve a proxy that has
// missed one, since the others may no longer keep that owner's records current.
type Epoch = config.OwnersEpoch

// SetEpoch ignores an epoch that is older than one from the settings or from a proxy.
func (d *Directory) SetEpoch(next Epoch) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if next.SettingsVersion <= d.epoch.SettingsVersion {
		return
	}
	previous := d.epoch
	if d.epoch = next; !previous.Precedes(next) {
		return
	}
	for _, e := range d.entries {
		for c := range e.members {
			c.updateOutdatedLocked()
		}
	}
	d.notifyWatchersLocked()
}

// isOutdated reports whether a caller with epoch has missed a change.
func (d *Directory) isOutdated(epoch Epoch) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return epoch.Precedes(d.epoch)
}

// updateOutdatedLocked maintains Directory.outdatedKeepers.
func (c *memberConn) updateOutdatedLocked() {
	d := c.directory
	hadAny := len(d.outdatedKeepers) > 0
	if c.keepsVisit && c.ownersEpoch.Precedes(d.epoch) {
		d.outdatedKeepers[c] = struct{}{}
	} else {
		delete(d.outdatedKeepers, c)
	}
	if hadAny != (len(d.outdatedKeepers) > 0) {
		d.notifyWatchersLocked()
	}
}

// isOutdated reports whether the owner knew of a later change when the member joined it. An earlier
// membership continues, since it keeps the other proxies from dropping the former owners.
func (o *ownerLink) isOutdated() bool { return o.member.ownersEpoch.Precedes(o.view.JoinEpoch) }
