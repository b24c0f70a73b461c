package sandbox

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy/sandbox/control"
)

// scanState belongs to TakeChanges and Snapshot, whose calls must not overlap.
type scanState struct {
	// sentInodeCount is the part of ListMappedInodes that the guest has.
	sentInodeCount int
	// clockTick replaces that of the kernel, unless it is 0.
	clockTick time.Duration
}

// hasExactChangeTimes holds from Linux 6.13, where a change that follows a stat never repeats a change time.
var hasExactChangeTimes = sync.OnceValue(func() bool {
	var name unix.Utsname
	var major, minor int
	_ = unix.Uname(&name) // An empty release counts as an old one.
	_, _ = fmt.Sscanf(unix.ByteSliceToString(name.Release[:]), "%d.%d", &major, &minor)
	return major > 6 || major == 6 && minor >= 13
})

// SetClockTick makes scans round change times to tick, as a kernel with a coarse clock does.
func (s *Sandbox) SetClockTick(tick time.Duration) { s.scans.clockTick = tick }

// callScan completes options, which is part of the request that call sends.
func (s *Sandbox) callScan(options *control.ScanOptions, call func() (control.Reply, error)) (control.Reply, error) {
	inodes, isComplete := s.interceptor.ListMappedInodes()
	options.MappedInodes, options.ReadsAllFiles, options.ClockTick = nil, !isComplete, int(s.scans.clockTick)
	for _, inode := range inodes[s.scans.sentInodeCount:] {
		options.MappedInodes = binary.AppendUvarint(options.MappedInodes, inode)
	}
	if !hasExactChangeTimes() {
		options.ClockTick = max(options.ClockTick, 1)
	}
	defer s.group.BoostWeight()()
	reply, err := call()
	if err == nil {
		s.scans.sentInodeCount = len(inodes)
	}
	return reply, err
}

// IsOverBudget reports whether err is that of a scan which has found too many changes, or too large files with changes.
func IsOverBudget(err error) bool {
	cause, _ := errors.AsType[requestError](err)
	return strings.Contains(string(cause), control.OverBudgetPrefix)
}

// ChangeRequest holds the arguments of TakeChanges.
type ChangeRequest struct {
	// DropsBaseline asks for all files. It must be set at first, and after an error.
	DropsBaseline bool
	// NeedsInstant is as in control.TakeChanges, and ServerPrograms as in RunFrozen.
	NeedsInstant   bool
	ServerPrograms []string
}

// TakeChanges appends the series of control.FileChange since its previous call, which also continues each Snapshot since then.
// It freezes the programs only if they change files during several scans. The end of ctx does not end the sandbox.
func (s *Sandbox) TakeChanges(ctx context.Context, changes []byte, request ChangeRequest) ([]byte, error) {
	isStable := false
	scan := func() error {
		sent := control.TakeChanges{ScanOptions: control.ScanOptions{DropsBaseline: request.DropsBaseline}, NeedsInstant: request.NeedsInstant}
		mappedCount := s.countMappedInodes()
		call := func() (control.Reply, error) { return s.control.call(s.ctx, &sent) }
		reply, err := s.callScan(&sent.ScanOptions, call)
		// A file that was mapped meanwhile may differ from the instant of the others.
		isStable = reply.ScanState&control.IsUnstable == 0 && (!request.NeedsInstant || mappedCount == s.countMappedInodes())
		request.DropsBaseline, sent = false, control.TakeChanges{IsContinued: true}
		for changes = append(changes, reply.Text...); err == nil && reply.ScanState&control.HasMoreChanges != 0; changes = append(changes, reply.Text...) {
			reply, err = call()
		}
		if err == nil && len(changes) > control.MaxPendingBytes {
			err = requestError(fmt.Sprint(control.OverBudgetPrefix, "several scans have found ", len(changes), " bytes"))
		}
		return err
	}
	err := scan()
	// A sleeping program that wakes is stopped by the next freeze.
	for attemptCount := 0; !isStable && (err == nil || errors.Is(err, ErrWoken)); attemptCount++ {
		if ctx.Err() != nil || attemptCount == attemptLimit {
			return nil, errors.Join(errors.New("programs change files during each scan"), ctx.Err())
		}
		var scanErr error
		err = s.RunFrozen(s.ctx, request.ServerPrograms, func() error {
			scanErr = scan()
			return scanErr
		})
		if scanErr != nil || isStable { // Such a scan has checked its own result.
			return changes, scanErr
		}
	}
	return changes, err
}

func (s *Sandbox) countMappedInodes() int {
	inodes, _ := s.interceptor.ListMappedInodes()
	return len(inodes)
}

// Snapshot writes a series of control.FileChange that creates all files, for use inside RunFrozen. Unless request.TemplateDirectory
// is empty, that does not depend on the top layer. Errors of output and the end of ctx are as in Save.
func (s *Sandbox) Snapshot(ctx context.Context, request control.Snapshot, output io.Writer) error {
	reply, err := s.callScan(&request.ScanOptions, func() (control.Reply, error) { return s.control.saveFiles(ctx, &request, output) })
	if err == nil && reply.ScanState&control.IsUnstable != 0 {
		return requestError("programs have changed files during each pass of the snapshot")
	}
	return err
}
