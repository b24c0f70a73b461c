package export

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"

	"decoysplice/internal/analysis/index"
	"decoysplice/internal/base/atomicfile"
)

const (
	checkpointVersion = 1
	// CheckpointSuffix follows the path of an EventFile in the path of its checkpoint.
	CheckpointSuffix = ".checkpoint"
)

// checkpoint says that the first Size bytes of the file with Inode end at Position.
type checkpoint struct {
	Version  int            `json:"version"`
	Inode    uint64         `json:"inode"`
	Size     int64          `json:"size"`
	Position index.Position `json:"position"`
}

// EventFile is a log of events that can be continued after a crash with no gap
// and no duplicate. It may be rotated by renaming.
type EventFile struct {
	path string
	file *os.File
	last checkpoint
}

// OpenEventFile opens or creates the file at path, and removes what was written
// after its last checkpoint.
func OpenEventFile(path string) (*EventFile, error) {
	f := &EventFile{path: path, last: checkpoint{Version: checkpointVersion}}
	if err := f.reopenFile(); err != nil {
		return nil, err
	}
	if err := f.restoreCheckpoint(); err != nil {
		return nil, errors.Join(fmt.Errorf("resume from %s: %w", path+CheckpointSuffix, err), f.Close())
	}
	return f, nil
}

func (f *EventFile) reopenFile() error {
	file, err := os.OpenFile(f.path, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o640)
	if err != nil {
		return err
	}
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return errors.Join(fmt.Errorf("another process is writing %s: %w", f.path, err), file.Close())
	}
	if f.file != nil {
		err = f.file.Close()
	}
	f.file = file
	return err
}

func (f *EventFile) restoreCheckpoint() error {
	encoded, err := os.ReadFile(f.path + CheckpointSuffix)
	if err == nil {
		err = json.Unmarshal(encoded, &f.last)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if f.last.Version != checkpointVersion {
		return fmt.Errorf("version is %d, expected %d", f.last.Version, checkpointVersion)
	}
	var info unix.Stat_t
	if err := unix.Fstat(int(f.file.Fd()), &info); err != nil {
		return err
	}
	if info.Ino == f.last.Inode && info.Size > f.last.Size {
		if err := f.file.Truncate(f.last.Size); err != nil {
			return err
		}
	}
	return f.SaveCheckpoint(f.last.Position)
}

// GetPosition returns the position of the last checkpoint.
func (f *EventFile) GetPosition() index.Position { return f.last.Position }

// Write implements io.Writer.
func (f *EventFile) Write(data []byte) (int, error) { return f.file.Write(data) }

// SaveCheckpoint syncs the file, and records that it has all events before
// position. If the file has been rotated, later writes go to a new one.
func (f *EventFile) SaveCheckpoint(position index.Position) error {
	var opened, named unix.Stat_t
	err := errors.Join(f.file.Sync(), unix.Fstat(int(f.file.Fd()), &opened))
	if err == nil && (unix.Stat(f.path, &named) != nil || named.Ino != opened.Ino) {
		err = errors.Join(f.reopenFile(), unix.Fstat(int(f.file.Fd()), &opened))
	}
	if err != nil {
		return err
	}
	f.last = checkpoint{Version: checkpointVersion, Inode: opened.Ino, Size: opened.Size, Position: position}
	encoded, err := json.Marshal(f.last)
	if err != nil {
		return err
	}
	return atomicfile.Write(f.path+CheckpointSuffix, encoded, 0o600)
}

// Close releases the file.
func (f *EventFile) Close() error { return f.file.Close() }
