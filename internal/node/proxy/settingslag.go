package proxy

import (
	"fmt"
	"log/slog"
	"sync"
)

// settingsLag keeps new flows from a proxy that may not know where their visits are.
type settingsLag struct {
	mutex          sync.Mutex
	appliedVersion int64
	isReported     bool
}

func (l *settingsLag) setAppliedVersion(version int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.appliedVersion, l.isReported = version, false
}

// checkVersion allows no lag behind requiredVersion, since the switches have already allowed for it.
func (l *settingsLag) checkVersion(requiredVersion int64) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if requiredVersion <= l.appliedVersion {
		return nil
	}
	err := fmt.Errorf("the proxy has settings version %d, but a switch requires %d: check that it reaches the controllers", l.appliedVersion, requiredVersion)
	if !l.isReported {
		l.isReported = true
		slog.Warn("taking no new flows", "cause", err)
	}
	return err
}
