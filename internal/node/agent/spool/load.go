package spool

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"decoysplice/internal/base/atomicfile"
	"decoysplice/internal/base/boltfile"
	"decoysplice/internal/capture/record"
)

// loadFile replaces a damaged file. If it cannot write, it still opens the file to
// forward the stored events.
func (s *Spool) loadFile(path string) error {
	err := s.openFile(path, false)
	if boltfile.IsDamage(err) {
		slog.Error("the spool is damaged, and only its readable events are logged", "path", path, "error", err)
		if err = s.replaceFile(path); err == nil {
			err = s.openFile(path, false)
		}
	}
	if err != nil && s.openFile(path, true) == nil {
		slog.Error("the spool is read-only", "path", path, "error", err)
		return nil
	}
	return err
}

func (s *Spool) openFile(path string, isReadOnly bool) error {
	opened, err := openDatabase(path, isReadOnly)
	if err != nil {
		return err
	}
	size, err := opened.loadContent(s.values)
	if err != nil {
		return errors.Join(err, opened.closeFile())
	}
	s.database, s.size = opened, size
	return nil
}

// replaceFile keeps the file at path with the suffix .damaged, and its readable content
// in a new one. After a crash, the next start repeats that.
func (s *Spool) replaceFile(path string) error {
	newPath, damagedPath := path+".partial", path+".damaged"
	for _, name := range []string{newPath, damagedPath} {
		if err := os.Remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	target, err := openDatabase(newPath, false)
	if err != nil {
		return err
	}
	if source, openErr := openDatabase(path, true); openErr == nil {
		_, _ = source.loadContent(s.values) // It keeps the readable values.
		err = errors.Join(copyBatches(source, target), source.closeFile())
	} else {
		slog.Error("no event of the damaged spool is readable", "path", path, "error", openErr)
	}
	if err = errors.Join(err, target.applyChanges(changeSet{values: s.values}), target.closeFile(), os.Link(path, damagedPath)); err != nil {
		return err
	}
	if err = os.Rename(newPath, path); err != nil {
		return err
	}
	return atomicfile.SyncDirectory(filepath.Dir(path))
}

func copyBatches(source, target database) error {
	keys, _ := source.listQueues() // The others are lost.
	for _, key := range keys {
		reader := laneReader{database: source, queue: key}
		for group, _ := reader.readGroup(); group.size > 0; group, _ = reader.readGroup() { // The rest is lost.
			if err := target.applyChanges(changeSet{batches: map[queueKey][]record.Batch{key: group.batches}}); err != nil {
				return err
			}
		}
	}
	return nil
}
