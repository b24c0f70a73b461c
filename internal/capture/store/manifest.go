package store

import (
	"errors"
	"io/fs"
	"log/slog"
	"syscall"
	"time"

	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/segment"
)

const (
	manifestFileName    = "manifest"
	manifestFileVersion = 1
)

// Manifest is what a node knows about the batches of the whole log, so that their
// loss is detected even if no copy is left.
type Manifest struct {
	// Expected holds the batches that a writer or a capture node has reported as stored.
	Expected record.BatchSet `json:"expected"`
	// Released holds those that have expired, or whose loss an operator has accepted.
	Released record.BatchSet `json:"released"`
	// Lost holds those that no node had in the last complete audit.
	Lost record.BatchSet `json:"lost"`
	// AcceptanceTime is when an operator last accepted a loss.
	AcceptanceTime time.Time `json:"acceptance_time,omitzero"`
}

type manifestFile struct {
	Version int `json:"version"`
	Manifest
}

// LoadManifest returns the manifest in a node's directory, with the node's expired
// batches as released. Other nodes have manifests too, so a damaged file counts as empty.
func LoadManifest(directory fs.FS) (Manifest, error) {
	encoded, err := fs.ReadFile(directory, manifestFileName)
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.EIO) {
		return Manifest{}, err
	}
	var file manifestFile
	decodeErr := segment.DecodeChecksummed(encoded, &file)
	if err == nil && (decodeErr != nil || file.Version != manifestFileVersion) {
		slog.Warn("ignoring an invalid manifest", "file", manifestFileName, "version", file.Version, "error", decodeErr)
		file = manifestFile{}
	}
	expired, err := loadExpired(directory)
	file.Released.AddSet(expired.Batches)
	return file.Manifest, err
}

// SaveManifest durably replaces the manifest.
func (s *Store) SaveManifest(manifest Manifest) error {
	return replaceFile(s.options.Volume, manifestFileName, segment.EncodeChecksummed(manifestFile{Version: manifestFileVersion, Manifest: manifest}))
}

// SelectExpired returns the members of batches that retention has deleted.
func (s *Store) SelectExpired(batches record.BatchSet) record.BatchSet {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return batches.Intersect(s.expired).Union(batches.Intersect(s.restorable))
}

// ListExpired returns the batches that retention has deleted.
func (s *Store) ListExpired() record.BatchSet {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.expired.Union(s.restorable)
}
