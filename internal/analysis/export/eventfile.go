package export

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"time"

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
	Version int    `json:"version"`
	Inode   uint64 `json:"inode"`
	// BirthTime tells the file from a later one with its inode. It is 0 if unknown.
	BirthTime int64          `json:"birth_time,omitempty"`
	Size      int64          `json:"size"`
	Position  index.Position `json:"position"`
	// Filter is nil unless BindFilter has been called.
	Filter *string `json:"filter,omitempty"`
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
	if err := f.truncateUnsaved(); err != nil {
		return err
	}
	return f.SaveCheckpoint(f.last.Position)
}

// truncateUnsaved removes what follows the checkpoint from its file, which a rotation
// may have moved within the directory or to a subdirectory.
func (f *EventFile) truncateUnsaved() error {
	directory := filepath.Dir(f.path)
	siblings, _ := fs.Glob(os.DirFS(directory), "*") // The patterns are valid.
	nested, _ := fs.Glob(os.DirFS(directory), "*/*")
	for _, name := range append(siblings, nested...) {
		path := filepath.Join(directory, name)
		found, err := describeFile(unix.AT_FDCWD, path)
		if err != nil || found.Inode != f.last.Inode || found.Size <= f.last.Size {
			continue
		}
		if name == filepath.Base(f.path) || found.BirthTime != 0 && found.BirthTime == f.last.BirthTime || f.last.BirthTime == 0 && hasEventAt(path, f.last.Size) {
			return truncateFile(path, f.last.Size)
		}
	}
	return nil
}

func hasEventAt(path string, offset int64) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	var fields jsonObject
	return json.NewDecoder(io.NewSectionReader(file, offset, math.MaxInt64)).Decode(&fields) == nil && fields["eventid"] != nil
}

func truncateFile(path string, size int64) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	return errors.Join(file.Truncate(size), file.Sync(), file.Close())
}

// describeFile returns a checkpoint at the end of the file at path, or of descriptor if path is empty.
func describeFile(descriptor int, path string) (checkpoint, error) {
	var status unix.Statx_t
	err := unix.Statx(descriptor, path, unix.AT_EMPTY_PATH, unix.STATX_INO|unix.STATX_SIZE|unix.STATX_BTIME, &status)
	birthTime := time.Unix(status.Btime.Sec, int64(status.Btime.Nsec)).UnixNano()
	return checkpoint{Version: checkpointVersion, Inode: status.Ino, BirthTime: birthTime, Size: int64(status.Size)}, err
}

// BindFilter fails if the checkpoint was made with another filter, whose position has
// passed events that this one selects.
func (f *EventFile) BindFilter(filter string) error {
	if f.last.Filter != nil && *f.last.Filter != filter {
		return fmt.Errorf("%s%s has the filters %q, expected %q; use another file, or delete both", f.path, CheckpointSuffix, *f.last.Filter, filter)
	}
	f.last.Filter = &filter
	return nil
}

// GetPosition returns the position of the last checkpoint.
func (f *EventFile) GetPosition() index.Position { return f.last.Position }

// Write implements io.Writer.
func (f *EventFile) Write(data []byte) (int, error) { return f.file.Write(data) }

// FollowRotation makes later writes go to a new file if the current one has been renamed.
// All earlier writes must have a checkpoint.
func (f *EventFile) FollowRotation() error {
	if !f.isRotated() {
		return nil
	}
	return f.SaveCheckpoint(f.last.Position)
}

func (f *EventFile) isRotated() bool {
	opened, openedErr := f.file.Stat()
	named, err := os.Stat(f.path)
	return openedErr != nil || err != nil || !os.SameFile(opened, named)
}

// SaveCheckpoint syncs the file, and records that it has all events before
// position. If the file has been rotated, later writes go to a new one.
func (f *EventFile) SaveCheckpoint(position index.Position) error {
	err, filter := f.file.Sync(), f.last.Filter
	if err == nil && f.isRotated() {
		err = f.reopenFile()
	}
	if err == nil {
		f.last, err = describeFile(int(f.file.Fd()), "")
	}
	if err != nil {
		return err
	}
	f.last.Position, f.last.Filter = position, filter
	encoded, err := json.Marshal(f.last)
	if err != nil {
		return err
	}
	return atomicfile.Write(f.path+CheckpointSuffix, encoded, 0o600)
}

// Close releases the file.
func (f *EventFile) Close() error { return f.file.Close() }
