package store

import (
	"errors"
	"io/fs"
	"log/slog"

	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/segment"
)

const fenceFileName = "fences"

// LoadFences returns the saved fences of each writer. Other nodes have them too, so an
// unreadable file counts as empty.
func (s *Store) LoadFences() map[string]record.Fences {
	fences := map[string]record.Fences{}
	encoded, err := fs.ReadFile(s.options.Volume, fenceFileName)
	if err == nil {
		err = segment.DecodeChecksummed(encoded, &fences)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("ignoring an invalid file", "file", fenceFileName, "error", err)
		_ = s.options.Volume.Remove(versionFileName) // Writers then treat the disk as replaced.
	}
	return fences
}

// SaveFences durably replaces the fences.
func (s *Store) SaveFences(fences map[string]record.Fences) error {
	return replaceFile(s.options.Volume, fenceFileName, segment.EncodeChecksummed(fences))
}
