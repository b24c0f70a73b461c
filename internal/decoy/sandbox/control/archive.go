package control

import (
	"encoding/binary"
	"io"
)

// TerminalDirectory is the only part of /dev that an archive lacks.
const TerminalDirectory = "/dev/pts"

// ModeSubtree is the Mode of an entry that is followed by a whole tree, which has the files of the
// directory at its Path. That keeps paths below the limit of system calls.
const ModeSubtree = 0o170000

// ArchiveEntry is a record in the output of Save. Unlike the requests, it is stored on disk.
// The format is not tar, because archive/tar writes neither sparse files nor sockets.
type ArchiveEntry struct {
	// Path is relative to its tree, and empty at the end of one.
	Path string
	// Mode includes the type. It is 0 for a hard link to Target, which is relative to the outermost tree.
	Mode, UID, GID int
	Target         string
	// IsPartial marks the first of a directory's two entries, which enclose its files.
	IsPartial bool
	Size      int
	// IsAllocated is set if the file has no holes.
	IsAllocated bool
	// Flags is the result of FS_IOC_GETFLAGS.
	Flags int
	// Times holds the seconds and nanoseconds of the access time and of the modification time.
	Times [4]int
	// Attributes holds the name and the value of each extended attribute.
	Attributes []string
}

func (e *ArchiveEntry) listFields() []any {
	return []any{
		&e.Path, &e.Mode, &e.UID, &e.GID, &e.Target, &e.IsPartial, &e.Size, &e.IsAllocated, &e.Flags,
		&e.Times[0], &e.Times[1], &e.Times[2], &e.Times[3], &e.Attributes,
	}
}

// WriteArchiveEntry is the inverse of ReadArchiveEntry.
func WriteArchiveEntry(output io.Writer, entry ArchiveEntry) error {
	record := appendFields(nil, entry.listFields()...)
	_, err := output.Write(append(binary.LittleEndian.AppendUint32(nil, uint32(len(record))), record...))
	return err
}

// ReadArchiveEntry reads no more than the entry.
func ReadArchiveEntry(input io.Reader) (entry ArchiveEntry, err error) {
	var size uint32
	if err := binary.Read(input, binary.LittleEndian, &size); err != nil {
		return entry, err
	}
	var d decoder
	d.packet, d.err = io.ReadAll(io.LimitReader(input, int64(size)))
	d.readFields(entry.listFields()...)
	return entry, d.err
}

// CheckIdle fails if the sandbox has state that is in no file.
type CheckIdle struct{}

func (*CheckIdle) listFields() (requestCode, []any) { return codeCheckIdle, nil }

// The reserve is what the machine's own scripts get beyond Limits.DiskBytes.
const (
	DiskReserveBytes      = 192 << 20
	DiskReserveInodeCount = 12 << 10
)

// SetDiskQuota limits the root file system to Limits.DiskBytes and its inodes plus these amounts, or else to its current use.
type SetDiskQuota struct {
	ExtraBytes, ExtraInodeCount uint64
	// LeavesFreeSpace raises the limit to a little above the current use, within the reserve.
	LeavesFreeSpace bool
}

func (r *SetDiskQuota) listFields() (requestCode, []any) {
	return codeSetDiskQuota, []any{&r.ExtraBytes, &r.ExtraInodeCount, &r.LeavesFreeSpace}
}
