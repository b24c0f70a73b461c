package sandbox

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy/sandbox/audit"
	"decoysplice/internal/decoy/sandbox/control"
	"decoysplice/internal/decoy/sandbox/layout"
	"decoysplice/internal/protocol"
)

// KernelState is what a saved sandbox had besides its files.
type KernelState struct {
	Hostname string `json:"hostname"`
	LastPID  int    `json:"last_pid"`
}

// ReadKernelState is the inverse of SetKernelState.
func (s *Sandbox) ReadKernelState(ctx context.Context) (KernelState, error) {
	reply, err := s.call(ctx, &control.ReadKernelState{}, 0)
	return KernelState{Hostname: reply.Text, LastPID: reply.PID}, err
}

// ListLayers returns Options.Layers.
func (s *Sandbox) ListLayers() []*Layer { return s.options.Layers }

// Save writes the files that differ from the layers to archive. It fails if the sandbox
// has programs, cron jobs or IPC objects. No program may be started meanwhile. An error of archive
// does not end the sandbox, nor does the end of ctx, unless the guest then hangs.
func (s *Sandbox) Save(ctx context.Context, archive io.Writer) error {
	if s.interceptor.HasMessageQueues() && !s.isShutDown.Load() {
		return errors.New("the sandbox may have message queues")
	}
	defer s.group.BoostWeight()()
	_, err := s.control.saveFiles(ctx, &control.Save{}, archive)
	return err
}

// IsIdle reports whether the files hold all state of the sandbox.
func (s *Sandbox) IsIdle(ctx context.Context) bool {
	_, err := s.call(ctx, &control.CheckIdle{}, 0)
	return err == nil && !s.interceptor.HasMessageQueues()
}

// ShutDown gives all programs exitTimeout to terminate. Save then has no conditions.
func (s *Sandbox) ShutDown(ctx context.Context, exitTimeout time.Duration) error {
	_, err := s.call(ctx, &control.ShutDown{ExitTimeout: int(exitTimeout)}, 0)
	s.isShutDown.Store(err == nil)
	return err
}

// CompleteReboot follows the Bind of a sandbox that was restored from a Save after ShutDown.
func (s *Sandbox) CompleteReboot(ctx context.Context, binding protocol.Binding) error {
	s.startMonitoring()
	binding.Kernel = s.selectKernel(binding)
	defer s.appliedDeltas.beginInterval()() // A scan must not report what the guest writes. The watch has the writes of programs.
	if _, err := s.call(ctx, &control.CompleteReboot{BootRecords: layout.EncodeBootRecords(binding)}, 0); err != nil {
		return err
	}
	state, err := s.ReadKernelState(ctx)
	s.interceptor.NoteHostname(state.Hostname)
	return err
}

func (c *controlConn) saveFiles(ctx context.Context, request control.Request, archive io.Writer) (reply control.Reply, _ error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return reply, err
	}
	var copying errgroup.Group
	copying.Go(func() error {
		defer reader.Close()
		_, err := io.Copy(archive, reader)
		return err
	})
	// The closed pipe fails the guest's next write, for which a starved one needs longer than call would wait.
	const hangTimeout = 30 * time.Second
	callContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() {
		reader.Close()
		time.AfterFunc(hangTimeout, cancel)
	})()
	reply, err = c.call(callContext, request, int(writer.Fd()))
	writer.Close()
	if _, isFromGuest := errors.AsType[requestError](err); err != nil && !isFromGuest {
		reader.Close() // A guest that has not answered may never close its copy of writer.
		_ = copying.Wait()
		return reply, err
	}
	if err = cmp.Or(copying.Wait(), err); err != nil {
		return reply, cmp.Or(ctx.Err(), err)
	}
	return reply, nil
}

// savedFiles is the input of a restore.
type savedFiles struct {
	pipe       *os.File
	hasChanges bool
}

// Restore is Start for the result of a Save with the same layers. Bind keeps its files.
func Restore(ctx context.Context, options Options, archive io.Reader) (*Sandbox, error) {
	return restoreSandbox(ctx, options, false, func(pipe io.Writer) error {
		_, err := io.Copy(pipe, archive)
		return err
	})
}

// RestoreChanges is Restore for a series of control.FileChange, which writeChanges supplies.
func RestoreChanges(ctx context.Context, options Options, writeChanges func(io.Writer) error) (*Sandbox, error) {
	return restoreSandbox(ctx, options, true, writeChanges)
}

func restoreSandbox(ctx context.Context, options Options, hasChanges bool, writeFiles func(io.Writer) error) (*Sandbox, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	var copying errgroup.Group
	copying.Go(func() error {
		defer writer.Close()
		return writeFiles(writer)
	})
	restored, err := startGuest(ctx, options, &savedFiles{reader, hasChanges})
	reader.Close()
	if copyErr := copying.Wait(); err == nil && copyErr != nil {
		err = errors.Join(fmt.Errorf("read the archive: %w", copyErr), restored.Close())
	} else if copyErr != nil && !errors.Is(copyErr, unix.EPIPE) {
		err = errors.Join(err, copyErr)
	}
	if err != nil {
		return nil, err
	}
	restored.isRestored = true
	WaitForFileClock()
	return restored, nil
}

// WaitForFileClock makes all files older than the next Bind, so that a recording does not report them.
func WaitForFileClock() {
	for endTime := time.Now(); !audit.GetFileClock().After(endTime); {
		time.Sleep(time.Millisecond)
	}
}

// SetKernelState follows the Bind of a restored sandbox.
func (s *Sandbox) SetKernelState(ctx context.Context, state KernelState) error {
	return errors.Join(s.setHostname(ctx, state.Hostname), s.SetNextPID(state.LastPID+1))
}

func removeArchivedFiles(files []control.File) []control.File {
	return slices.DeleteFunc(files, func(file control.File) bool { return path.IsAbs(file.Path) && file.Path != control.TerminalDirectory })
}
