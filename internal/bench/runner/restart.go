package runner

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"decoysplice/internal/bench/history"
)

// claimDirectory marks the run directory as used, or loads the observations of
// the process that used it for the same run.
func (r *hostRun) claimDirectory() error {
	err := history.ReadJSON(r.getPath(observationsFileName), &r.observed)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		if err := os.Mkdir(r.getPath(historyDirectoryName), 0o755); err != nil {
			return fmt.Errorf("a prepared directory serves one run: %w", err)
		}
		return r.linkDataDirectory()
	case err != nil:
		return err
	case !r.observed.Manifest.StartTime.Equal(r.StartTime) || r.observed.HostIndex != r.HostIndex:
		return fmt.Errorf("a prepared directory serves one run: %s has start time %d and index %d", r.Directory, r.observed.Manifest.StartTime.Unix(), r.observed.HostIndex)
	case r.observed.GeneratorIndex != nil:
		return errors.New("a host that runs attackers cannot restart, because the histories of their open sessions are lost")
	}
	r.isRestart = true
	return nil
}

func (r *hostRun) linkDataDirectory() error {
	if r.DataDirectory == "" {
		return nil
	}
	target, err := filepath.Abs(r.DataDirectory)
	if err == nil {
		err = os.Mkdir(target, 0o700)
	}
	if err != nil {
		return fmt.Errorf("create the data directory: %w", err)
	}
	return os.Symlink(target, r.getPath(dataDirectoryName))
}

// saveObservations replaces the file atomically, because the process can be
// killed at any time. While faults run, the caller holds the mutex.
func (r *hostRun) saveObservations() error {
	path := r.getPath(observationsFileName)
	if err := history.WriteJSON(path+".new", r.observed); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}
