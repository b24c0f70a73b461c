package control

import "golang.org/x/sys/unix"

// GetBirthKey identifies a file that was copied up, which an overlay shows with its inode number in the lower layer. Files can share it.
func GetBirthKey(status *unix.Statx_t) uint64 {
	return uint64(status.Btime.Sec)*1e9 + uint64(status.Btime.Nsec)
}

// OverBudgetPrefix begins the error of a scan that has exceeded a bound.
const OverBudgetPrefix = "the scan exceeds its budget: "

// ScanOptions is common to TakeChanges and Snapshot.
type ScanOptions struct {
	// DropsBaseline makes every file new. A scan after an error needs it.
	DropsBaseline bool
	// MappedFiles has the inode number and the GetBirthKey of each file that programs have mapped for writing since the previous request.
	// Such writes leave no trace in a file's status. If that list is incomplete, ReadsAllFiles is set.
	MappedFiles   []uint64
	ReadsAllFiles bool
	// SplicedFiles is MappedFiles for the targets of sendfile and splice, whose events an overlay keeps from its upper layer.
	// If that list is incomplete, VisitsAllFiles is set.
	SplicedFiles   []uint64
	VisitsAllFiles bool
	// ClockTick is 0 if each change that follows a stat has another change time. Otherwise those times are rounded to it.
	ClockTick int
	// MaxPendingBytes bounds the changes that the guest keeps for TakeChanges.
	MaxPendingBytes int
}

func (o *ScanOptions) listFields() []any {
	return []any{&o.DropsBaseline, &o.MappedFiles, &o.ReadsAllFiles, &o.SplicedFiles, &o.VisitsAllFiles, &o.ClockTick, &o.MaxPendingBytes}
}

// TakeChanges is answered with the series of FileChange since the previous one in Reply.Text, and with Reply.ScanState.
type TakeChanges struct {
	ScanOptions
	// NeedsInstant makes the result a state that all files had at once. Otherwise only the directories have one.
	NeedsInstant bool
	// Uploads has two numbers for each SFTP server: its Start.ProcessID, and the lowest offset of any file that it
	// was asked to change from the start of the previous scan to that of this one.
	Uploads []uint64
}

func (r *TakeChanges) listFields() (requestCode, []any) {
	return codeTakeChanges, append(r.ScanOptions.listFields(), &r.NeedsInstant, &r.Uploads)
}

// Bits of Reply.ScanState.
const (
	// IsUnstable reports that programs changed files during each pass. The changes need those of another scan.
	IsUnstable = 1 << iota
	// HasVolatileTable reports the definition of a database's table whose rows may be in no file.
	HasVolatileTable
	// NeedsWatch asks for WatchFiles.
	NeedsWatch
)

// WriteChanges carries a pipe, which gets the changes that were too large for the reply to TakeChanges.
type WriteChanges struct{}

func (*WriteChanges) listFields() (requestCode, []any) { return codeWriteChanges, nil }

// WatchFiles carries a fanotify group that reports each change of the upper layer with its file handle.
type WatchFiles struct{}

func (*WatchFiles) listFields() (requestCode, []any) { return codeWatchFiles, nil }

// Snapshot carries a pipe, which gets a series of FileChange that creates all files. It is answered with Reply.ScanState.
// It also scans, so the next result of TakeChanges continues both this series and the previous result.
type Snapshot struct{ ScanOptions }

func (r *Snapshot) listFields() (requestCode, []any) { return codeSnapshot, r.ScanOptions.listFields() }
