package control

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"

	"decoysplice/internal/base/atomicfile"
	"decoysplice/internal/cluster/pki"
)

// CacheFileName names the file in a node's directory that holds its last state.
const CacheFileName = "cluster-state.json"

const cacheFormatVersion = 1

type cacheFile struct {
	FormatVersion int `json:"format_version"`
	Update
	// Accepted is State.accepted.
	Accepted *Settings `json:"accepted,omitempty"`
	// Revocations is State.knownRevocations.
	Revocations pki.Revocations `json:"revocations,omitempty"`
}

func saveState(path string, state State) error {
	content, err := json.Marshal(cacheFile{
		FormatVersion: cacheFormatVersion, Update: Update{Settings: &state.Settings, Table: &state.Table, Signature: state.signature},
		Accepted: state.accepted, Revocations: state.knownRevocations,
	})
	if err != nil {
		return err
	}
	return atomicfile.Write(path, content, 0o600)
}

func (m *Member) cacheState(state State) {
	err := saveState(m.cachePath, state)
	if err != nil && m.checkCache() == nil {
		slog.Warn("cannot cache the cluster state", "path", m.cachePath, "error", err)
	}
	m.cacheErr.Store(&err)
}

// checkCache returns an error while a restart would find earlier settings and revocations.
func (m *Member) checkCache() error {
	if err := m.cacheErr.Load(); err != nil && *err != nil {
		return fmt.Errorf("the cluster state is not cached: %w", *err)
	}
	return nil
}

// restoreState returns the cached state, or fallback if there is no valid one.
func restoreState(path string, fallback State) (State, error) {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return fallback, nil
	}
	if err != nil {
		return fallback, err
	}
	var cache cacheFile
	if err := json.Unmarshal(content, &cache); err != nil {
		return fallback, err
	}
	if cache.FormatVersion != cacheFormatVersion {
		return fallback, fmt.Errorf("format_version is %d, expected %d", cache.FormatVersion, cacheFormatVersion)
	}
	fallback.accepted, fallback.knownRevocations = cache.Accepted, cache.Revocations
	return fallback.applyUpdate(cache.Update)
}
