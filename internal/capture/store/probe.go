package store

import (
	"errors"
	"fmt"
	"sync"
	"syscall"
	"time"
)

const (
	probeFileName = "probe"
	// probeTimeout is the duration of a probe after which the disk counts as hung.
	probeTimeout = 30 * time.Second
)

// volumeProbe holds the state of ProbeVolume.
type volumeProbe struct {
	mutex sync.Mutex
	// startTime is zero unless a probe is in progress.
	startTime time.Time
	err       error
}

// ProbeVolume writes and syncs a small file, so that an idle node also detects a failed
// disk. Calls must not overlap.
func (s *Store) ProbeVolume() {
	s.probe.mutex.Lock()
	s.probe.startTime = time.Now()
	s.probe.mutex.Unlock()
	err := writeFile(s.options.Volume, probeFileName, []byte{'\n'})
	if err == nil {
		err = s.options.Volume.Sync(probeFileName)
	}
	if isOutOfSpace(err) || isProcessLimit(err) {
		err = nil
	}
	s.probe.mutex.Lock()
	defer s.probe.mutex.Unlock()
	s.probe.startTime, s.probe.err = time.Time{}, err
}

// CheckVolume returns an error if the last probe has failed, or the current one hangs.
func (s *Store) CheckVolume() error {
	s.probe.mutex.Lock()
	defer s.probe.mutex.Unlock()
	if !s.probe.startTime.IsZero() && time.Since(s.probe.startTime) > probeTimeout {
		return fmt.Errorf("the disk has not completed a write for %s", probeTimeout)
	}
	if s.probe.err != nil {
		return fmt.Errorf("the disk has failed: %w", s.probe.err)
	}
	return nil
}

func isOutOfSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

func isProcessLimit(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM)
}
