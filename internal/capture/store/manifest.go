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
	// Releases covers those that have expired, or whose loss an operator has accepted.
	Releases record.ReleaseHistory `json:"releases,omitempty"`
	// Lost holds those that no node had in the last complete audit.
	Lost record.BatchSet `json:"lost"`
	// AcceptanceTime is when an operator last accepted a loss.
	AcceptanceTime time.Time `json:"acceptance_time,omitzero"`
	// Receipts has some batches of nodes of other cells, by the node's name. It is replaced, and never modified.
	Receipts map[string]record.BatchSet `json:"receipts,omitempty"`
}

// ListExpected returns the batches that need a copy. They include those whose release is revoked.
func (m Manifest) ListExpected() record.BatchSet {
	return m.Expected.Union(m.Releases.GetChange(1)).Subtract(m.Releases.ListReleased())
}

type manifestFile struct {
	Version int `json:"version"`
	Manifest
	// Released is the result of Releases. Files of earlier releases have only this.
	Released record.BatchSet `json:"released"`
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
	file.Releases.AddChange(0, file.Released.Union(expired.Batches))
	file.Releases.ReleaseBatches(expired.Batches.Subtract(expired.Restorable))
	return file.Manifest, err
}

// SaveManifest durably replaces the manifest.
func (s *Store) SaveManifest(manifest Manifest) error {
	file := manifestFile{Version: manifestFileVersion, Manifest: manifest, Released: manifest.Releases.ListReleased()}
	if len(manifest.Releases) == 1 {
		file.Releases = nil // It equals Released.
	}
	return replaceFile(s.options.Volume, manifestFileName, segment.EncodeChecksummed(file))
}

// SelectExpired returns the members of batches that the current retention has deleted.
func (s *Store) SelectExpired(batches record.BatchSet) record.BatchSet {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return batches.Intersect(s.expired)
}

// ListExpired returns the batches that the current retention has deleted, and those that a shorter one has.
func (s *Store) ListExpired() (expired, restorable record.BatchSet) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.expired.Clone(), s.restorable.Clone()
}
