package steer

import "time"

// settingsLagTimeout is far below the return_ttl for which other proxies also ask the owners that a lagging one uses.
const settingsLagTimeout = 10 * time.Second

// requiredVersion is the settings version that a switch has had for settingsLagTimeout. The switch
// measures that time, because a proxy that was stopped or cut off cannot tell how long it has lagged.
type requiredVersion struct {
	version, latestVersion int64
	// pending has the later versions, the oldest first.
	pending []receivedVersion
}

type receivedVersion struct {
	version     int64
	receiveTime time.Time
}

// updateVersion returns the required version. The first one is required at once, since its age is unknown.
func (r *requiredVersion) updateVersion(latestVersion int64) int64 {
	if r.latestVersion == 0 {
		r.version = latestVersion
	} else if latestVersion != r.latestVersion {
		r.pending = append(r.pending, receivedVersion{version: latestVersion, receiveTime: time.Now()})
	}
	r.latestVersion = latestVersion
	for len(r.pending) > 0 && time.Since(r.pending[0].receiveTime) >= settingsLagTimeout {
		r.version, r.pending = r.pending[0].version, r.pending[1:]
	}
	return r.version
}
