// Package sandbox starts and controls sandboxes: sets of Linux namespaces that
// look like a Debian server from inside. Process 1 of a sandbox runs package
// guest, from this executable or from a smaller one that it embeds.
package sandbox

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"decoysplice/internal/base/fairshare"
	"decoysplice/internal/decoy/hostmodel"
	"decoysplice/internal/decoy/sandbox/audit"
	"decoysplice/internal/decoy/sandbox/cgroup"
	"decoysplice/internal/decoy/sandbox/control"
	"decoysplice/internal/decoy/sandbox/guest"
	"decoysplice/internal/decoy/sandbox/hardware"
	"decoysplice/internal/decoy/sandbox/intercept"
	"decoysplice/internal/decoy/sandbox/layout"
	"decoysplice/internal/decoy/sandbox/procfiles"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

// syntheticProcessLimit bounds the zombies of package layout, which the kernel
// counts toward the process limit.
const syntheticProcessLimit = 96

// Options configures a sandbox.
type Options struct {
	// Layers are the lower layers of the root file system, the top one first.
	Layers []*Layer
	// Layout must have been made from the last of Layers.
	Layout *layout.Layout
	Limits control.Limits
	// User names the only account that has a user id if HasIDRanges is false.
	User string
	// SSHBanner is what port 22 sends inside the sandbox. If it is empty, the port
	// is left to a real sshd.
	SSHBanner string
	// OwnsKernel makes the sandbox's root the machine's own, with every capability. It
	// then isolates nothing, and only gives an identity to a virtual machine for one visit.
	OwnsKernel bool
}

// instance is the guest process and its namespaces, which outlast a reset.
type instance struct {
	options Options
	process *os.Process
	hostID  int
	// startTime precedes the times of all files that are in no layer.
	startTime     time.Time
	procDirectory procDirectory
	processes     processTable
	group         cgroup.Group
	interceptor   intercept.Handler
	procFiles     procfiles.Registration
	imitations    imitations
	// hasRelayedSys is false if the guest has mounted its own sysfs.
	hasRelayedSys bool
	// machine is that of the latest Bind.
	machine hardware.Machine
	// guestContext ends when the guest has exited.
	guestContext context.Context
	// schedulingMutex orders the changes of isYielding.
	schedulingMutex sync.Mutex
	isYielding      atomic.Bool
	closeOnce       sync.Once
}

// Sandbox is a running sandbox, from its start or a reset until the next reset. It
// is safe for concurrent use.
type Sandbox struct {
	// freezeMutex is held during RunFrozen, and guards sleepers.
	freezeMutex sync.Mutex
	sleepers    sleeperState
	*instance
	control *controlConn
	// ctx ends at a reset, or when the guest has exited.
	ctx    context.Context
	cancel context.CancelCauseFunc

	hasStartedProcess atomic.Bool
	isShutDown        atomic.Bool
	isRestored        bool
	// source is nil before Bind.
	source      atomic.Pointer[netip.Addr]
	lastSession atomic.Pointer[session]
	// scriptCount counts the calls of Run that are in progress.
	scriptCount atomic.Int32
	lateReplay  lateReplay
	// Bind sets these for StartRecording.
	isReplacement bool
	bindTime      time.Time
	identityFiles []control.File
	// sessionCount counts the calls of newDeltaBatch.
	sessionCount  atomic.Int64
	appliedDeltas appliedDeltas
	reserve       diskReserve
	scans         scanState
	// checkTime is the end of the latest state check, which sets the times of files, in Unix nanoseconds.
	checkTime atomic.Int64
}

func newSandbox(running *instance, conn *controlConn) *Sandbox {
	s := &Sandbox{instance: running, control: conn}
	s.ctx, s.cancel = context.WithCancelCause(running.guestContext)
	return s
}

// Start returns a booted sandbox whose only network interface is loopback.
func Start(ctx context.Context, options Options) (*Sandbox, error) {
	return startGuest(ctx, options, nil)
}

// startGuest restores the files in archive, unless that is nil.
func startGuest(ctx context.Context, options Options, archive *savedFiles) (*Sandbox, error) {
	launch, err := allocateIDs(options.Layout.ResolveAccount(options.User))
	if err != nil {
		return nil, err
	}
	if options.OwnsKernel {
		launch = control.Launch{}
	}
	cgroup.Prepare()
	conn, remote, err := newControlPair()
	if err != nil {
		return nil, err
	}
	process, err := launchGuest(ctx, launch, remote)
	unix.Close(remote)
	if err != nil {
		conn.close()
		return nil, fmt.Errorf("start sandbox: %w", err)
	}
	guestContext, reportExit := context.WithCancelCause(context.Background())
	sandbox := newSandbox(&instance{options: options, machine: hardware.Default, process: process, hostID: launch.HostID, startTime: audit.GetFileClock(), guestContext: guestContext}, conn)
	sandbox.interceptor.RootHostID, sandbox.interceptor.IDs = launch.HostID, launch
	if launch.Account.UID != 0 {
		sandbox.interceptor.RootHostID = -1
	}
	if err := sandbox.boot(ctx, reportExit, archive); err != nil {
		sandbox.Close()
		return nil, fmt.Errorf("boot sandbox: %w", err)
	}
	return sandbox, nil
}

func (s *Sandbox) boot(ctx context.Context, reportExit context.CancelCauseFunc, archive *savedFiles) error {
	if err := s.applyKernelLimits(); err != nil {
		return err
	}
	exitPipe, remote, err := openPipe(readEnd)
	if err != nil {
		return err
	}
	defer unix.Close(remote)
	go func() {
		s.processes.receiveExits(exitPipe.getFile())
		reportExit(errGuestExited)
	}()
	boot := &control.Boot{Skeleton: s.options.Layout.ListSkeleton(), ListensForSSH: s.options.SSHBanner != "", Limits: s.options.Limits, SingleID: !HasIDRanges()}
	boot.OwnsKernel = s.options.OwnsKernel
	if boot.SingleID {
		boot.Skeleton = append(boot.Skeleton, s.options.Layout.ListKernelFiles()...)
	}
	boot.Limits.ProcessCount += syntheticProcessLimit
	for _, layer := range s.options.Layers {
		boot.Layers = append(boot.Layers, layer.path)
	}
	descriptors := []int{remote}
	mounts, err := s.prepareMounts()
	for mountPoint, mount := range mounts {
		defer mount.Close()
		boot.MountPoints, descriptors = append(boot.MountPoints, mountPoint), append(descriptors, int(mount.Fd()))
	}
	if err != nil {
		return err
	}
	if mounts[guest.ProcFilesMount] != nil {
		boot.Skeleton = append(boot.Skeleton, layout.ListNetworkFiles()...)
		s.hasRelayedSys = !boot.OwnsKernel
	}
	if archive != nil {
		boot.IsRestored, boot.Skeleton, descriptors = true, removeArchivedFiles(boot.Skeleton), append(descriptors, int(archive.pipe.Fd()))
		boot.HasChanges = archive.hasChanges
	}
	reply, err := s.control.call(ctx, boot, descriptors...)
	if err != nil {
		return err
	}
	if len(reply.Descriptors) <= reply.SocketCount {
		return fmt.Errorf("guest answered with %d descriptors, expected more than %d", len(reply.Descriptors), reply.SocketCount)
	}
	s.procDirectory.file = os.NewFile(uintptr(reply.Descriptors[0]), "/proc")
	if HasIDRanges() {
		// Unlike its entries, the root of a procfs is an inode of this sandbox alone.
		err = unix.Fchownat(reply.Descriptors[0], "", s.hostID, s.hostID, unix.AT_EMPTY_PATH)
	}
	for _, socket := range reply.Descriptors[1:][:reply.SocketCount] {
		err = errors.Join(err, s.serveSSHBanner(socket))
	}
	s.interceptor.DescribeSystem = s.procFiles.DescribeSystem
	for _, listener := range reply.Descriptors[1+reply.SocketCount:] {
		err = errors.Join(err, s.interceptor.Start(s.guestContext, listener))
	}
	return err
}

// prepareMounts returns the mounts to close, also with an error.
func (s *Sandbox) prepareMounts() (map[string]*os.File, error) {
	if !HasIDRanges() {
		return nil, nil
	}
	userNamespace, err := os.Open(s.getProcPath("ns/user"))
	if err != nil {
		return nil, err
	}
	defer userNamespace.Close()
	s.procFiles, err = procfiles.Register(s.process.Pid)
	if err != nil {
		return nil, err
	}
	mounts := map[string]*os.File{}
	return mounts, addPrivilegedMounts(mounts, userNamespace, s.hostID, s.options.Layers)
}

func (s *Sandbox) resolveAccount(name string) control.Account {
	return s.options.Layout.ResolveAccount(name)
}

func (s *Sandbox) getProcPath(name string) string {
	return "/proc/" + strconv.Itoa(s.process.Pid) + "/" + name
}

// call returns a reply that carries expectedCount descriptors.
func (s *Sandbox) call(ctx context.Context, request control.Request, expectedCount int) (control.Reply, error) {
	defer s.group.BoostWeight()() // The guest shares the weight of its busy programs.
	reply, err := s.control.call(ctx, request)
	if err == nil && len(reply.Descriptors) != expectedCount {
		control.CloseDescriptors(reply.Descriptors...)
		return control.Reply{}, fmt.Errorf("guest answered %T with %d descriptors, expected %d", request, len(reply.Descriptors), expectedCount)
	}
	return reply, err
}

// GetContext returns a context that ends at a reset, or when the guest has exited.
func (s *Sandbox) GetContext() context.Context { return s.ctx }

// OpenNetworkNamespace returns the sandbox's network namespace.
func (s *Sandbox) OpenNetworkNamespace() (*os.File, error) {
	return os.Open(s.getProcPath("ns/net"))
}

// Bind gives the sandbox the identity of binding. Processes that are already running
// keep the host's boot time. Bind does not wait for the guest: a failure there ends the sandbox.
func (s *Sandbox) Bind(binding protocol.Binding, network NetworkHooks) error {
	s.source.Store(new(fairshare.GetSourceKey(binding.Source.Addr())))
	binding.Kernel = s.selectKernel(binding)
	s.interceptor.SetKernel(hostmodel.GetKernel(binding))
	s.interceptor.NoteHostname(binding.Hostname)
	s.procFiles.Bind(binding, s.hostID, s.options.Layout.GetFileTime(binding))
	s.interceptor.Bind(binding)
	var openListeners func()
	if len(binding.Listeners) > 0 {
		openListeners = func() { s.openListeners(binding) }
	}
	addProcesses := func() { s.addSyntheticProcesses(binding) }
	s.interceptor.SetHooks(intercept.Hooks{
		PrepareNetwork:     network.PrepareInterfaces,
		PrepareDestination: network.PrepareDestination,
		PrepareListeners:   openListeners,
		PrepareConnection:  network.PrepareConnection,
		PrepareProcesses:   addProcesses,
		UpdateProcesses:    addProcesses,
		ReadKernelLog:      func() string { return layout.FormatKernelLog(binding) },
		SetHostname:        func(name string) error { return s.setHostname(s.ctx, name) },
	})
	const loginProcessLimit = 256 // A real server and its scripts fork before the first planned PID.
	request := &control.Bind{Hostname: binding.Hostname, LastPID: shell.NewPIDPlan(binding).Advance() - loginProcessLimit, Files: s.options.Layout.ListIdentityFiles(binding)}
	hostKeys, err := s.options.Layout.ListHostKeyFiles(binding)
	if err != nil {
		return fmt.Errorf("format the host keys: %w", err)
	}
	request.Files = append(request.Files, hostKeys...)
	s.addHardware(request, binding)
	s.setTimeCorrection(slices.Clone(request.Files), s.options.Layout.GetFileTime(binding))
	if s.isRestored {
		request.Files = removeArchivedFiles(request.Files)
	}
	s.bindTime, s.identityFiles, s.isReplacement = audit.GetFileClock(), request.Files, binding.IsReplacement
	s.lateReplay.endTime.Store(0)
	if !binding.BootTime.IsZero() {
		request.BootTime = int(binding.BootTime.UnixNano())
	}
	request.FileTime = int(s.options.Layout.GetFileTime(binding).Unix())
	useDescriptor(s.procDirectory.file, func(directory int) {
		fileTime := unix.Timespec{Sec: int64(request.FileTime)}
		_ = unix.UtimesNanoAt(directory, ".", []unix.Timespec{fileTime, fileTime}, 0) // fails without root
	})
	if err := s.control.post(request); err != nil {
		return err
	}
	return s.addInitialFiles(binding)
}

// selectKernel prefers the persona's kernel to the image's. The result is nil for the real one.
func (s *Sandbox) selectKernel(binding protocol.Binding) *protocol.Kernel {
	if s.options.OwnsKernel {
		return nil // modprobe needs the real release
	}
	return cmp.Or(binding.Kernel, s.options.Layout.GetKernel())
}

func (s *Sandbox) setHostname(ctx context.Context, name string) error {
	_, err := s.call(ctx, &control.SetHostname{Name: name}, 0)
	if err == nil {
		s.interceptor.NoteHostname(name)
	}
	return err
}

// addSyntheticProcesses runs on demand, because each costs a task and a mount.
func (s *Sandbox) addSyntheticProcesses(binding protocol.Binding) {
	s.interceptor.PrepareListeners()
	_, err := s.call(s.ctx, &control.AddProcesses{Files: s.options.Layout.ListProcesses(hostmodel.NewHost(binding), s.describeImitations(binding))}, 0)
	if errors.As(err, new(requestError)) {
		slog.Warn("slot has an incomplete process table", "error", err)
	}
}

// Probe returns when the guest has answered a request that has no effect.
func (s *Sandbox) Probe(ctx context.Context) error {
	_, err := s.call(ctx, &control.RaiseLastPID{}, 0)
	return err
}

// SetNextPID gives pid to the next process, unless the sandbox has passed that number.
func (s *Sandbox) SetNextPID(pid int) error {
	return s.control.post(&control.RaiseLastPID{PID: pid - 1})
}

// Dial connects to a server inside the sandbox. Both addresses of flow become
// local there, so no packet leaves its loopback interface. The end of ctx does not end the sandbox.
func (s *Sandbox) Dial(ctx context.Context, flow control.Dial) (net.Conn, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	type result struct {
		reply control.Reply
		err   error
	}
	results := make(chan result)
	go func() {
		s.interceptor.PrepareGuestSocket()
		reply, err := s.call(context.WithoutCancel(ctx), &flow, 1)
		select {
		case results <- result{reply, err}:
		case <-ctx.Done():
			control.CloseDescriptors(reply.Descriptors...)
		}
	}()
	select {
	case dialed := <-results:
		if dialed.err != nil {
			return nil, dialed.err
		}
		return ConvertToConn(dialed.reply.Descriptors[0])
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// Close kills all processes of the sandbox and waits until they have exited.
// The kernel then frees its file systems and namespaces.
func (s *Sandbox) Close() error {
	var err error
	s.closeOnce.Do(func() {
		s.procFiles.Close()
		s.procDirectory.file.Close()
		_ = s.process.Kill() // fails only if the guest has already exited
		s.control.close()
		s.interceptor.SetHooks(intercept.Hooks{})
		_, err = s.process.Wait()
		err = errors.Join(err, s.group.Remove())
	})
	return err
}
