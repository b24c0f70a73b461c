// Package sandbox starts and controls sandboxes: sets of Linux namespaces that
// look like a Debian server from inside. Process 1 of a sandbox runs package
// guest, from this executable or from a smaller one that it embeds.
package sandbox

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy/hostmodel"
	"decoysplice/internal/decoy/sandbox/control"
	"decoysplice/internal/decoy/sandbox/image"
	"decoysplice/internal/decoy/sandbox/intercept"
	"decoysplice/internal/decoy/sandbox/procfiles"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

// Options configures a sandbox.
type Options struct {
	// Images fill the root file system, in order.
	Images []image.Image
	// SharedFiles is optional, and must have been made from Images.
	SharedFiles *SharedFiles
	Limits      control.Limits
	// User names the only account that has a user id if HasIDRanges is false.
	User string
	// Background lowers the sandbox's CPU priority until RestorePriority. It has
	// no effect without the privilege to restore it.
	Background bool
}

// Sandbox is a running sandbox. It is safe for concurrent use.
type Sandbox struct {
	process       *os.Process
	control       *controlConn
	hostID        int
	limits        control.Limits
	procDirectory procDirectory
	processes     processTable
	interceptor   intercept.Handler
	procFiles     procfiles.Registration
	// ctx ends when the guest has exited.
	ctx context.Context

	limitsOnce, closeOnce sync.Once
	isBackground          bool
	// serverHostID is the host's id for Options.User, or 0 if that is root.
	serverHostID int
}

// Start returns a booted sandbox whose only network interface is loopback.
func Start(ctx context.Context, options Options) (*Sandbox, error) {
	launch, err := allocateIDs(image.ResolveAccount(options.User))
	if err != nil {
		return nil, err
	}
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
	sandbox := &Sandbox{
		process: process, control: conn, hostID: launch.HostID, limits: options.Limits,
		isBackground: options.Background && mayRestorePriority(),
	}
	if uid := image.ResolveAccount(options.User).UID; uid != 0 {
		sandbox.serverHostID = launch.HostID + uid
	}
	if err := sandbox.boot(ctx, options); err != nil {
		sandbox.Close()
		return nil, fmt.Errorf("boot sandbox: %w", err)
	}
	return sandbox, nil
}

func (s *Sandbox) boot(ctx context.Context, options Options) error {
	if s.isBackground {
		s.SetYielding(true)
		if err := s.setNice(niceIncrement); err != nil {
			return err
		}
	}
	// A host that runs out of memory must kill sandbox processes first.
	if err := os.WriteFile(s.getProcPath("oom_score_adj"), []byte("1000"), 0); err != nil {
		return err
	}
	exitPipe, remote, err := openPipe(readEnd)
	if err != nil {
		return err
	}
	defer unix.Close(remote)
	var cancel context.CancelCauseFunc
	s.ctx, cancel = context.WithCancelCause(context.Background())
	go func() {
		s.processes.receiveExits(exitPipe)
		cancel(errGuestExited)
	}()
	descriptors := []int{remote}
	for _, layer := range options.Images {
		descriptors = append(descriptors, int(layer.Archive.Fd()), int(layer.Index.Fd()))
	}
	boot := &control.Boot{ImageCount: len(options.Images), Limits: options.Limits, SingleID: !HasIDRanges()}
	if HasIDRanges() {
		userNamespace, err := os.Open(s.getProcPath("ns/user"))
		if err != nil {
			return err
		}
		defer userNamespace.Close()
		s.procFiles, err = procfiles.Register(s.process.Pid)
		if err != nil {
			return err
		}
		for mountPoint, mount := range createPrivilegedMounts(userNamespace, s.hostID, options.SharedFiles) {
			defer mount.Close()
			boot.MountPoints, descriptors = append(boot.MountPoints, mountPoint), append(descriptors, int(mount.Fd()))
		}
	}
	reply, err := s.control.call(ctx, boot, descriptors...)
	if err != nil {
		return err
	}
	if len(reply.Descriptors) == 0 {
		return errors.New("guest answered without a descriptor for /proc")
	}
	s.procDirectory.file = os.NewFile(uintptr(reply.Descriptors[0]), "/proc")
	if len(reply.Descriptors) == 1 {
		return nil
	}
	return s.interceptor.Start(s.ctx, reply.Descriptors[1])
}

func (s *Sandbox) getProcPath(name string) string {
	return "/proc/" + strconv.Itoa(s.process.Pid) + "/" + name
}

// call returns a reply that carries expectedCount descriptors.
func (s *Sandbox) call(ctx context.Context, request control.Request, expectedCount int) (control.Reply, error) {
	reply, err := s.control.call(ctx, request)
	if err == nil && len(reply.Descriptors) != expectedCount {
		control.CloseDescriptors(reply.Descriptors...)
		return control.Reply{}, fmt.Errorf("guest answered %T with %d descriptors, expected %d", request, len(reply.Descriptors), expectedCount)
	}
	return reply, err
}

// OpenNetworkNamespace returns the sandbox's network namespace.
func (s *Sandbox) OpenNetworkNamespace() (*os.File, error) {
	return os.Open(s.getProcPath("ns/net"))
}

// SetNetworkHook makes the first program that may inspect the network
// configuration wait for prepare, which does not run after Close.
func (s *Sandbox) SetNetworkHook(prepare func()) { s.interceptor.SetNetworkHook(prepare) }

// Bind gives the sandbox the host name and boot time of binding. Processes that
// are already running keep the host's boot time. Bind does not wait for the
// guest: a failure there ends the sandbox.
func (s *Sandbox) Bind(binding protocol.Binding) error {
	s.interceptor.Bind(binding)
	s.procFiles.Bind(binding)
	host := hostmodel.NewHost(binding)
	request := &control.Bind{
		Hostname:  binding.Hostname,
		MachineID: host.GetMachineID(),
		BootID:    host.GetBootID(),
		LastPID:   shell.NewPIDPlan(binding).Advance(),
	}
	if !binding.BootTime.IsZero() {
		request.BootTime = int(binding.BootTime.UnixNano())
	}
	return s.control.post(request)
}

// Dial connects to a server inside the sandbox. Both addresses of flow become
// local there, so no packet leaves its loopback interface.
func (s *Sandbox) Dial(ctx context.Context, flow control.Dial) (net.Conn, error) {
	reply, err := s.call(ctx, &flow, 1)
	if err != nil {
		return nil, err
	}
	return ConvertToConn(reply.Descriptors[0])
}

// Close kills all processes of the sandbox and waits until they have exited.
// The kernel then frees its file systems and namespaces.
func (s *Sandbox) Close() error {
	var err error
	s.closeOnce.Do(func() {
		s.SetNetworkHook(nil)
		s.procFiles.Close()
		s.procDirectory.file.Close()
		_ = s.setNice(niceIncrement) // the guest's exit frees the files, at any priority
		_ = s.process.Kill()         // fails only if the guest has already exited
		s.control.close()
		_, err = s.process.Wait()
	})
	return err
}
