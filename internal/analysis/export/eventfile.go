package export

import (
	"bytes"
	"crypto/rand"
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

// fileEnd is the end of one file at some time.
type fileEnd struct {
	Inode uint64 `json:"inode"`
	// BirthTime tells the file from a later one with its inode. It is 0 if unknown.
	BirthTime int64 `json:"birth_time,omitempty"`
	Size      int64 `json:"size"`
}

// checkpoint says that the events up to fileEnd end at Position.
type checkpoint struct {
	Version int `json:"version"`
	fileEnd
	Position index.Position `json:"position"`
	// Token is random.
	Token string `json:"token,omitempty"`
	// Filter is nil unless BindFilter has been called.
	Filter *string `json:"filter,omitempty"`
}

// EventFile is a log of events that can be continued after a crash with no gap
// and no duplicate. It may be rotated by renaming, and in any way while it is closed.
type EventFile struct {
	path string
	file *os.File
	last checkpoint
}

// OpenEventFile opens or creates the file at path, and completes an interrupted page.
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
	file, err := os.OpenFile(f.path, os.O_CREATE|os.O_WRONLY, 0o640) // sendfile refuses O_APPEND.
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
	page, err := f.readPendingPage()
	path, isFound := f.findFile(page.Start)
	if err == nil && isFound {
		page.writtenSize, err = countEqualBytes(path, page.Start.Size, page.lines)
	}
	// A file that a rotation has truncated still includes offset 0.
	if !isFound || page.Start.Size == 0 && page.writtenSize == 0 {
		if copiedSize, isCopied := f.measureRotatedCopy(page); isCopied {
			page.writtenSize, isFound = copiedSize, false
		}
	}
	keptSize := bytes.LastIndexByte(page.lines[:page.writtenSize], '\n') + 1
	if err == nil && isFound {
		err = truncateFile(path, page.Start.Size+int64(keptSize))
	}
	if err != nil {
		return err
	}
	return f.AppendPage(page.lines[keptSize:], page.Next)
}

// listNearbyFiles returns the paths in the file's directory and its subdirectories.
func (f *EventFile) listNearbyFiles() (paths []string) {
	directory := filepath.Dir(f.path)
	siblings, _ := fs.Glob(os.DirFS(directory), "*") // The patterns are valid.
	nested, _ := fs.Glob(os.DirFS(directory), "*/*")
	for _, name := range append(siblings, nested...) {
		paths = append(paths, filepath.Join(directory, name))
	}
	return paths
}

// findFile returns the path of the file that includes end, which a rotation
// may have moved within the directory or to a subdirectory.
func (f *EventFile) findFile(end fileEnd) (_ string, isFound bool) {
	for _, path := range f.listNearbyFiles() {
		found, err := describeFile(unix.AT_FDCWD, path)
		if err != nil || found.Inode != end.Inode || found.Size < end.Size {
			continue
		}
		if end.BirthTime != 0 && found.BirthTime == end.BirthTime || end.BirthTime == 0 && (path == filepath.Clean(f.path) || hasEventAt(path, end.Size)) {
			return path, true
		}
	}
	return "", false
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
	if status, err := os.Stat(path); err != nil || status.Size() == size {
		return err // A rotated file may be read-only.
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	return errors.Join(file.Truncate(size), file.Sync(), file.Close())
}

// describeFile returns the end of the file at path, or of descriptor if path is empty.
func describeFile(descriptor int, path string) (fileEnd, error) {
	var status unix.Statx_t
	err := unix.Statx(descriptor, path, unix.AT_EMPTY_PATH, unix.STATX_INO|unix.STATX_SIZE|unix.STATX_BTIME, &status)
	birthTime := time.Unix(status.Btime.Sec, int64(status.Btime.Nsec)).UnixNano()
	return fileEnd{Inode: status.Ino, BirthTime: birthTime, Size: int64(status.Size)}, err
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

// FollowRotation makes later writes go to a new file if the current one has been renamed.
func (f *EventFile) FollowRotation() error {
	if !f.isRotated() {
		return nil
	}
	return f.saveCheckpoint(f.last.Position)
}

func (f *EventFile) isRotated() bool {
	opened, openedErr := f.file.Stat()
	named, err := os.Stat(f.path)
	return openedErr != nil || err != nil || !os.SameFile(opened, named)
}

// saveCheckpoint syncs the file, and records that it has all events before
// position. If the file has been rotated, later writes go to a new one.
func (f *EventFile) saveCheckpoint(position index.Position) error {
	err := f.file.Sync()
	if err == nil && f.isRotated() {
		err = f.reopenFile()
	}
	if err == nil {
		f.last.fileEnd, err = describeFile(int(f.file.Fd()), "")
	}
	if err != nil {
		return err
	}
	f.last.Position, f.last.Token = position, rand.Text()
	encoded, err := json.Marshal(f.last)
	if err != nil {
		return err
	}
	return atomicfile.Write(f.path+CheckpointSuffix, encoded, 0o600)
}

// Close releases the file.
func (f *EventFile) Close() error { return f.file.Close() }
