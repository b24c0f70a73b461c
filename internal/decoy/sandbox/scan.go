package sandbox

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy/sandbox/control"
)

// scanState belongs to TakeChanges and Snapshot, whose calls must not overlap.
type scanState struct {
	// unconfirmed has the lists of files of the requests that have failed, and so may not have reached the guest.
	unconfirmed control.ScanOptions
	// clockTick replaces that of the kernel, unless it is 0.
	clockTick               time.Duration
	hasTriedWatch, hasWatch bool
	// uploads has the *uploadTracker of each SFTP server by process.id. Sessions change it at any time.
	uploads sync.Map
}

var getKernelVersion = sync.OnceValue(func() []int {
	var name unix.Utsname
	var major, minor int
	_ = unix.Uname(&name) // An empty release counts as an old one.
	_, _ = fmt.Sscanf(unix.ByteSliceToString(name.Release[:]), "%d.%d", &major, &minor)
	return []int{major, minor}
})

func isKernelAtLeast(major, minor int) bool {
	return slices.Compare(getKernelVersion(), []int{major, minor}) >= 0
}

// SetClockTick makes scans round change times to tick, as a kernel with a coarse clock does.
func (s *Sandbox) SetClockTick(tick time.Duration) { s.scans.clockTick = tick }

// callScan completes options, which is part of the request that call sends.
func (s *Sandbox) callScan(options *control.ScanOptions, call func() (control.Reply, error)) (control.Reply, error) {
	options.MappedFiles, options.SplicedFiles = s.scans.unconfirmed.MappedFiles, s.scans.unconfirmed.SplicedFiles
	s.interceptor.TakeFileLists(options)
	options.ClockTick = int(s.scans.clockTick)
	if !isKernelAtLeast(6, 13) { // From then, a change that follows a stat never repeats a change time.
		options.ClockTick = max(options.ClockTick, 1)
	}
	defer s.group.BoostWeight()()
	reply, err := call()
	if s.scans.unconfirmed = *options; err == nil {
		s.scans.unconfirmed.MappedFiles, s.scans.unconfirmed.SplicedFiles = nil, nil
	}
	return reply, err
}

// IsOverBudget reports whether err is that of a scan which has found too many changes, or too large files with changes.
func IsOverBudget(err error) bool {
	cause, _ := errors.AsType[requestError](err)
	return strings.Contains(string(cause), control.OverBudgetPrefix)
}

// ScanRequest holds the arguments of TakeChanges and Snapshot.
type ScanRequest struct {
	// DropsBaseline asks for all files. It must be set at first, and after an error of TakeChanges.
	DropsBaseline bool
	// MaxBytes bounds the next result of TakeChanges.
	MaxBytes int
	// HasDatabase asks for a state that all files had at one instant, from which a server can recover.
	HasDatabase bool
	// ServerPrograms is as in RunFrozen.
	ServerPrograms []string
}

func (r ScanRequest) getOptions() control.ScanOptions {
	return control.ScanOptions{DropsBaseline: r.DropsBaseline, MaxPendingBytes: r.MaxBytes}
}

// ErrVolatileTable is the result of TakeChanges for a database that has rows in no file.
var ErrVolatileTable = errors.New("a table has an engine without a log")

// TakeChanges returns the series of control.FileChange since its previous call, which also continues each Snapshot since then.
// It freezes the programs only if they change files during each pass of a scan. The end of ctx does not end the sandbox.
func (s *Sandbox) TakeChanges(ctx context.Context, request ScanRequest) ([]byte, error) {
	var changes bytes.Buffer
	scan := func() error {
		defer func() { request.DropsBaseline = false }()
		return s.scanFiles(request, &changes)
	}
	err := scan()
	for errors.Is(err, ErrWoken) && ctx.Err() == nil { // runStopped ends the series.
		err = s.runStopped(request.ServerPrograms, scan)
	}
	return changes.Bytes(), err
}

// scanFiles returns ErrWoken if its changes need those of another scan.
func (s *Sandbox) scanFiles(request ScanRequest, changes *bytes.Buffer) error {
	request.MaxBytes -= changes.Len()
	sent := control.TakeChanges{ScanOptions: request.getOptions(), NeedsInstant: request.HasDatabase, Uploads: s.takeUploads()}
	reply, err := s.callScan(&sent.ScanOptions, func() (control.Reply, error) { return s.control.call(s.ctx, &sent) })
	// A file that was mapped meanwhile may differ from the instant of the others.
	isUnstable := reply.ScanState&control.IsUnstable != 0 || request.HasDatabase && s.interceptor.HasNewMappings()
	if changes.WriteString(reply.Text); reply.PendingSize > 0 {
		changes.Grow(min(reply.PendingSize, request.MaxBytes) + bytes.MinRead)
		_, err = s.control.saveFiles(s.ctx, &control.WriteChanges{}, changes)
	}
	if reply.ScanState&control.NeedsWatch != 0 {
		s.startFileWatch()
	}
	switch {
	case err != nil:
		return err
	case request.HasDatabase && reply.ScanState&control.HasVolatileTable != 0:
		return ErrVolatileTable
	case isUnstable:
		return ErrWoken
	}
	return nil
}

// Snapshot writes a series of control.FileChange that creates all files that are in no layer, for use inside RunFrozen.
// Errors of output and the end of ctx are as in Save.
func (s *Sandbox) Snapshot(ctx context.Context, request ScanRequest, output io.Writer) error {
	sent := control.Snapshot{ScanOptions: request.getOptions()}
	reply, err := s.callScan(&sent.ScanOptions, func() (control.Reply, error) { return s.control.saveFiles(ctx, &sent, output) })
	if err == nil && reply.ScanState&control.IsUnstable != 0 {
		return requestError("programs have changed files during each pass of the snapshot")
	}
	return err
}
