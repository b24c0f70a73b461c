package proxy

import (
	"fmt"
	"log/slog"
	"sync"
	"time"
)

// settingsLagTimeout is far below the return_ttl for which other proxies also ask the owners that a lagging one uses.
const settingsLagTimeout = 10 * time.Second

// settingsLag keeps new flows from a proxy that may not know where their visits are.
type settingsLag struct {
	mutex          sync.Mutex
	appliedVersion int64
	// startTime is when a switch was first found to be ahead of appliedVersion.
	startTime  time.Time
	isReported bool
}

func (l *settingsLag) setAppliedVersion(version int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.appliedVersion, l.startTime, l.isReported = version, time.Time{}, false
}

// checkVersion fails at once for a proxy that has only its own file, which names no former owners of visits.
func (l *settingsLag) checkVersion(switchVersion int64) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if switchVersion <= l.appliedVersion {
		return nil
	}
	if l.startTime.IsZero() {
		l.startTime = time.Now()
	}
	if l.appliedVersion > 0 && time.Since(l.startTime) < settingsLagTimeout {
		return nil
	}
	err := fmt.Errorf("the proxy has settings version %d, but a switch has %d: check that it reaches the controllers", l.appliedVersion, switchVersion)
	if !l.isReported {
		l.isReported = true
		slog.Warn("taking no new flows", "cause", err)
	}
	return err
}
