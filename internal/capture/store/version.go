package store

import (
	"io/fs"
	"time"

	"decoysplice/internal/capture/segment"
)

const versionFileName = "version"

// DiskVersion lets a writer tell a replaced or restored disk from one that was only restarted.
type DiskVersion struct {
	// CreationTime identifies the disk. It is zero for one that had segments but no version.
	CreationTime time.Time `json:"creation_time,omitzero"`
	// Counter rises with each save.
	Counter uint64 `json:"counter"`
}

// LoadDiskVersion returns the saved version, or else saves the first of a new disk.
func (s *Store) LoadDiskVersion() (version DiskVersion) {
	encoded, err := fs.ReadFile(s.options.Volume, versionFileName)
	if err == nil && segment.DecodeChecksummed(encoded, &version) == nil {
		return version
	}
	if version = (DiskVersion{}); s.GetStatus().BatchCount == 0 {
		version.CreationTime = time.Now()
	}
	_ = s.SaveDiskVersion(version) // Otherwise the next start looks like a replacement.
	return version
}

// SaveDiskVersion durably replaces the version.
func (s *Store) SaveDiskVersion(version DiskVersion) error {
	return replaceFile(s.options.Volume, versionFileName, segment.EncodeChecksummed(version))
}
