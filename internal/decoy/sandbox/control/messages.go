// Package control is the protocol between a machine and its guests and launcher.
// Both ends come from the same build, so their versions cannot differ.
package control

import (
	"net/netip"
)

// Request is a pointer to one of the request types of this package. The comment
// of each names the descriptors that accompany it.
type Request interface {
	// listFields returns the type's code and a pointer to each field.
	listFields() (requestCode, []any)
}

type requestCode byte

const (
	codeLaunch requestCode = iota
	codeBoot
	codeBind
	codeEnsureAccount
	codeReadLoginMessage
	codeOpenTerminal
	codeStart
	codeRaiseLastPID
	codeSignal
	codeLogOut
	codeDial
	codeReset
	codeAddProcesses
	codeSetHostname
	codeOpenUpperLayer
	codeRestoreFileTimes
	codeSave
	codeReadKernelState
	codeTakeDeltas
	codeShutDown
	codeCompleteReboot
	codeSetRecovery
	codeCheckFiles
	codeSnapshot
	codeCheckIdle
	codeRemoveProcesses
	codeSetDiskQuota
	codeTakeChanges
	codeWriteChanges
	codeWatchFiles
)

var requestConstructors = [...]func() Request{
	codeLaunch:           func() Request { return new(Launch) },
	codeBoot:             func() Request { return new(Boot) },
	codeBind:             func() Request { return new(Bind) },
	codeEnsureAccount:    func() Request { return new(EnsureAccount) },
	codeReadLoginMessage: func() Request { return new(ReadLoginMessage) },
	codeOpenTerminal:     func() Request { return new(OpenTerminal) },
	codeStart:            func() Request { return new(Start) },
	codeRaiseLastPID:     func() Request { return new(RaiseLastPID) },
	codeSignal:           func() Request { return new(Signal) },
	codeLogOut:           func() Request { return new(LogOut) },
	codeDial:             func() Request { return new(Dial) },
	codeReset:            func() Request { return new(Reset) },
	codeAddProcesses:     func() Request { return new(AddProcesses) },
	codeSetHostname:      func() Request { return new(SetHostname) },
	codeOpenUpperLayer:   func() Request { return new(OpenUpperLayer) },
	codeRestoreFileTimes: func() Request { return new(RestoreFileTimes) },
	codeSave:             func() Request { return new(Save) },
	codeReadKernelState:  func() Request { return new(ReadKernelState) },
	codeTakeDeltas:       func() Request { return new(TakeDeltas) },
	codeShutDown:         func() Request { return new(ShutDown) },
	codeCompleteReboot:   func() Request { return new(CompleteReboot) },
	codeSetRecovery:      func() Request { return new(SetRecovery) },
	codeCheckFiles:       func() Request { return new(CheckFiles) },
	codeSnapshot:         func() Request { return new(Snapshot) },
	codeCheckIdle:        func() Request { return new(CheckIdle) },
	codeRemoveProcesses:  func() Request { return new(RemoveProcesses) },
	codeSetDiskQuota:     func() Request { return new(SetDiskQuota) },
	codeTakeChanges:      func() Request { return new(TakeChanges) },
	codeWriteChanges:     func() Request { return new(WriteChanges) },
	codeWatchFiles:       func() Request { return new(WatchFiles) },
}

// Launch is the only request to a launcher. It carries the control socket of the
// new guest, and is answered with Reply.PID.
type Launch struct {
	// HostID is the first of the IDCount host ids of the sandbox. With no ids, it
	// has no user namespace of its own.
	HostID, IDCount int
	// Account has the only id if IDCount is 1.
	Account Account
}

func (r *Launch) listFields() (requestCode, []any) {
	return codeLaunch, []any{&r.HostID, &r.IDCount, &r.Account}
}

// File is a file that the guest creates.
type File struct {
	// Path is relative for a synthetic file, which programs see only through
	// read-only mounts. One without a leading dot covers its namesake in /proc.
	Path string
	// Mode includes the type: a directory, a regular file or a symbolic link.
	Mode, UID, GID int
	// Delay is the file's time, in seconds after Bind.FileTime.
	Delay int
	// Content is the target of a symbolic link.
	Content string
}

// The synthetic files that have no namesake in /proc.
const (
	BootIDPath      = ".boot_id"
	SysPath         = ".sys"
	EmptyPath       = ".empty"
	NetworkLinkPath = ".net"
)

// CounterPaths lists files below /proc whose counters include all sandboxes. Package procfiles serves each under its last element.
var CounterPaths = []string{
	"vmstat", "zoneinfo", "buddyinfo", "diskstats", "interrupts", "softirqs", "cgroups", "pressure/cpu", "pressure/io", "pressure/memory",
	"sys/fs/file-nr", "sys/fs/inode-nr", "sys/fs/inode-state", "sys/fs/dentry-state", "sys/kernel/pty/nr",
}

// DeviceMount names the mount for /dev in Boot.MountPoints.
const DeviceMount = "dev"

// Devices lists the character devices in /dev that work.
var Devices = []struct {
	Name         string
	Major, Minor uint32
}{{"full", 1, 7}, {"null", 1, 3}, {"random", 1, 8}, {"tty", 5, 0}, {"urandom", 1, 9}, {"zero", 1, 5}}

// Boot is the first request to a guest. It carries a pipe for Exit records, and a
// detached mount for each of MountPoints, and with IsRestored a pipe with the output of
// an earlier Save. It is answered with the directory /proc,
// Reply.SocketCount listeners on port 22 and, if there is one, the seccomp listener.
type Boot struct {
	// Layers holds the host's paths of the root's lower layers, the top one first.
	// The guest binds each that is not in MountPoints.
	Layers      []string
	MountPoints []string
	// Skeleton is created in order.
	Skeleton []File
	// ListensForSSH asks for the listeners.
	ListensForSSH bool
	Limits        Limits
	// SingleID is true if the user namespace maps only the guest's own ids.
	SingleID bool
	// OwnsKernel leaves out the restrictions of a shared kernel.
	OwnsKernel bool
	// HasChanges is set if the pipe has a series of FileChange instead.
	IsRestored, HasChanges bool
}

func (r *Boot) listFields() (requestCode, []any) {
	return codeBoot, []any{
		&r.Layers, &r.MountPoints, &r.Skeleton, &r.ListensForSSH, &r.SingleID, &r.OwnsKernel, &r.IsRestored, &r.HasChanges,
		&r.Limits.DiskBytes, &r.Limits.MemoryBytes, &r.Limits.ProcessCount, &r.Limits.CPUPercent,
	}
}

// Limits bounds the resources of one sandbox.
type Limits struct {
	// DiskBytes is the size of the root file system.
	DiskBytes uint64
	// MemoryBytes limits the sum over all processes.
	MemoryBytes uint64
	// ProcessCount includes threads.
	ProcessCount uint64
	// CPUPercent is the share of one core above which the sandbox loses its priority.
	CPUPercent uint64
}

// Bind sets the sandbox's identity.
type Bind struct {
	Hostname string
	// BootTime is in Unix nanoseconds. With 0, the sandbox keeps the host's.
	BootTime int
	LastPID  int
	// FileTime is in Unix seconds.
	FileTime int
	// Files are created or overwritten.
	Files []File
	// SystemDirectory, unless it is empty, is the entry of the image's /sys that covers /sys/devices/system.
	SystemDirectory string
}

func (r *Bind) listFields() (requestCode, []any) {
	return codeBind, []any{&r.Hostname, &r.BootTime, &r.LastPID, &r.FileTime, &r.Files, &r.SystemDirectory}
}

// Reset kills all programs and removes all files that Boot did not create. It fails
// unless the sandbox is then in its state after Boot.
type Reset struct{}

func (*Reset) listFields() (requestCode, []any) { return codeReset, nil }

// Save carries a pipe, to which the guest writes all files that are not in its layers.
// It fails if the sandbox has other state, unless it follows ShutDown.
type Save struct{}

func (*Save) listFields() (requestCode, []any) { return codeSave, nil }

// ShutDown terminates all programs, and keeps cron from starting others. It kills those
// that remain after ExitTimeout nanoseconds.
type ShutDown struct{ ExitTimeout int }

func (r *ShutDown) listFields() (requestCode, []any) { return codeShutDown, []any{&r.ExitTimeout} }

// CompleteReboot writes BootRecords to utmp and wtmp, applies /etc/hostname, and
// starts what the visit has set to run at a boot.
type CompleteReboot struct{ BootRecords string }

func (r *CompleteReboot) listFields() (requestCode, []any) {
	return codeCompleteReboot, []any{&r.BootRecords}
}

// SetRecovery carries a listening socket, unless it changes only the timeouts. If the control socket
// closes, the guest performs ShutDown, and waits up to WaitTimeout nanoseconds for a connection that
// replaces it. That can be from a later build, so the codes of this request, of RaiseLastPID and of Save are fixed.
type SetRecovery struct {
	ExitTimeout, WaitTimeout int
	// Dump precedes that ShutDown if it has Arguments, and gets DumpTimeout nanoseconds. Only those, Environment and Account apply.
	Dump        Start
	DumpTimeout int
}

func (r *SetRecovery) listFields() (requestCode, []any) {
	return codeSetRecovery, []any{&r.ExitTimeout, &r.WaitTimeout, &r.Dump.Arguments, &r.Dump.Environment, &r.Dump.Account, &r.DumpTimeout}
}

// ReadKernelState is answered with the last PID in Reply.PID and the host name in Reply.Text.
type ReadKernelState struct{}

func (*ReadKernelState) listFields() (requestCode, []any) { return codeReadKernelState, nil }

// AddProcesses creates synthetic processes from the files of their directories.
type AddProcesses struct{ Files []File }

// StatCoverPrefix and a PID name a file of AddProcesses that covers only the file stat of that running process.
const StatCoverPrefix = "stat."

func (r *AddProcesses) listFields() (requestCode, []any) { return codeAddProcesses, []any{&r.Files} }

// RemoveProcesses removes the synthetic processes from FirstPID to LastPID. The next program's first child
// then gets FirstPID. It is answered with the previous last PID in Reply.PID.
type RemoveProcesses struct{ FirstPID, LastPID int }

func (r *RemoveProcesses) listFields() (requestCode, []any) {
	return codeRemoveProcesses, []any{&r.FirstPID, &r.LastPID}
}

// SetHostname makes the system call for which programs lack the capability.
type SetHostname struct{ Name string }

func (r *SetHostname) listFields() (requestCode, []any) { return codeSetHostname, []any{&r.Name} }

// OpenUpperLayer is answered with the upper directory of the root's overlay.
type OpenUpperLayer struct{}

func (*OpenUpperLayer) listFields() (requestCode, []any) { return codeOpenUpperLayer, nil }

// EnsureAccount creates an account unless it exists. It is answered with Reply.Account.
type EnsureAccount struct{ Name string }

func (r *EnsureAccount) listFields() (requestCode, []any) { return codeEnsureAccount, []any{&r.Name} }

// ReadLoginMessage is answered with Reply.Text. Empty fields stand for those of the real kernel.
type ReadLoginMessage struct{ KernelRelease, KernelVersion string }

func (r *ReadLoginMessage) listFields() (requestCode, []any) {
	return codeReadLoginMessage, []any{&r.KernelRelease, &r.KernelVersion}
}

// OpenTerminal is answered with the non-blocking master and the slave of a pty,
// and with Reply.TerminalIndex.
type OpenTerminal struct{ UID int }

func (r *OpenTerminal) listFields() (requestCode, []any) { return codeOpenTerminal, []any{&r.UID} }

// Start runs Path, or else Shell. It carries stdin, stdout, stderr and any further descriptors. Its result, even a
// failure to start, is an Exit record.
type Start struct {
	// ProcessID is unique in the sandbox, and is not a PID.
	ProcessID              uint64
	Path                   string
	Arguments, Environment []string
	Account                Account
	// LastPID is applied first, as by RaiseLastPID.
	LastPID int
	// SharesSession keeps the program in the guest's session, and so at its priority.
	SharesSession bool
	// Login is set if stdin is to be the controlling terminal.
	Login Login
}

// Login describes a terminal in utmp and wtmp, which w, who and last read.
type Login struct {
	TerminalIndex int
	User, Host    string
	// Time is in Unix seconds.
	Time int
}

func (r *Start) listFields() (requestCode, []any) {
	return codeStart, []any{
		&r.ProcessID, &r.Path, &r.Arguments, &r.Environment, &r.Account, &r.LastPID, &r.SharesSession,
		&r.Login.TerminalIndex, &r.Login.User, &r.Login.Host, &r.Login.Time,
	}
}

// RaiseLastPID sets the last allocated PID, unless that is already higher.
type RaiseLastPID struct{ PID int }

func (r *RaiseLastPID) listFields() (requestCode, []any) { return codeRaiseLastPID, []any{&r.PID} }

// Signal signals the process group of a program, unless that has exited.
type Signal struct {
	ProcessID uint64
	Number    int
}

func (r *Signal) listFields() (requestCode, []any) { return codeSignal, []any{&r.ProcessID, &r.Number} }

// LogOut ends a Login.
type LogOut struct{ TerminalIndex int }

func (r *LogOut) listFields() (requestCode, []any) { return codeLogOut, []any{&r.TerminalIndex} }

// Dial is answered with the client socket of a TCP connection inside the sandbox.
type Dial struct{ Source, Target netip.AddrPort }

func (r *Dial) listFields() (requestCode, []any) { return codeDial, []any{&r.Source, &r.Target} }

// Reply answers a request.
type Reply struct {
	PID           int
	TerminalIndex int
	SocketCount   int
	ScanState     int
	// PendingSize is the size of the changes that need a WriteChanges.
	PendingSize int
	Account     Account
	Text        string
	// Error is not empty if the request failed.
	Error       string
	Descriptors []int
}

func (r *Reply) listFields() []any {
	return []any{&r.PID, &r.TerminalIndex, &r.SocketCount, &r.ScanState, &r.PendingSize, &r.Account, &r.Text, &r.Error}
}

// RestoreFileTimes moves the file times from StartTime to EndTime back, so that StartTime
// becomes OriginalStartTime and none exceeds OriginalEndTime. All are Unix nanoseconds.
type RestoreFileTimes struct{ StartTime, EndTime, OriginalStartTime, OriginalEndTime int }

func (r *RestoreFileTimes) listFields() (requestCode, []any) {
	return codeRestoreFileTimes, []any{&r.StartTime, &r.EndTime, &r.OriginalStartTime, &r.OriginalEndTime}
}
