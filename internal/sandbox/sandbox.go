// Package sandbox starts and controls sandboxes: sets of Linux namespaces that
// look like a Debian server from inside. Process 1 of a sandbox runs package
// guest, from this executable or from a smaller one that it embeds.
package sandbox

import (
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"

	"decoysplice/internal/link"
	"decoysplice/internal/protocol"
	"decoysplice/internal/sandbox/control"
	"decoysplice/internal/sandbox/image"
)

// Options configures a sandbox.
type Options struct {
	// Images fill the root file system, in order.
	Images []image.Image
	Limits control.Limits
	// User names the only account that has a user id if HasIDRanges is false.
	User string
	// Background lowers the sandbox's CPU priority until RestorePriority. It has
	// no effect without the privilege to restore it.
	Background bool
}

// Sandbox is a running sandbox. It is safe for concurrent use.
type Sandbox struct {
	process      *os.Process
	control      *control.Conn
	closeOnce    sync.Once
	isBackground bool
	// serverHostID is the host's id for Options.User, or 0 if that is root.
	serverHostID int
}

// Start returns a booted sandbox whose only network interface is loopback.
func Start(ctx context.Context, options Options) (*Sandbox, error) {
	conn, remote, err := control.NewPair()
	if err != nil {
		return nil, err
	}
	hostID := allocateHostID()
	process, err := launchGuest(ctx, control.Launch{User: options.User, HostID: hostID}, remote)
	remote.Close()
	if err != nil {
		conn.Close()
		return nil, fmt.Errorf("start sandbox: %w", err)
	}
	sandbox := &Sandbox{process: process, control: conn, isBackground: options.Background && mayRestorePriority()}
	if uid := image.ResolveAccount(options.User).UID; uid != 0 {
		sandbox.serverHostID = hostID + uid
	}
	if err := sandbox.boot(ctx, options, hostID); err != nil {
		sandbox.Close()
		return nil, fmt.Errorf("boot sandbox: %w", err)
	}
	return sandbox, nil
}

func (s *Sandbox) boot(ctx context.Context, options Options, hostID int) error {
	if s.isBackground {
		if err := s.setNice(niceIncrement); err != nil {
			return err
		}
	}
	// A host that runs out of memory must kill sandbox processes first.
	if err := os.WriteFile(s.getProcPath("oom_score_adj"), []byte("1000"), 0); err != nil {
		return err
	}
	var files []*os.File
	for _, layer := range options.Images {
		files = append(files, layer.Archive, layer.Index)
	}
	boot := &control.Boot{ImageCount: len(options.Images), Limits: options.Limits, SingleID: !HasIDRanges()}
	if HasIDRanges() {
		for mountPoint, mount := range createPrivilegedMounts(s.getProcPath("ns/user"), hostID) {
			defer mount.Close()
			boot.MountPoints, files = append(boot.MountPoints, mountPoint), append(files, mount)
		}
	}
	return s.call(ctx, control.Request{Boot: boot}, files...)
}

func (s *Sandbox) getProcPath(name string) string {
	return "/proc/" + strconv.Itoa(s.process.Pid) + "/" + name
}

// call sends a request whose reply carries no files.
func (s *Sandbox) call(ctx context.Context, request control.Request, files ...*os.File) error {
	reply, err := s.control.Call(ctx, request, files...)
	control.CloseFiles(reply.Files)
	return err
}

// OpenNetworkNamespace returns the sandbox's network namespace.
func (s *Sandbox) OpenNetworkNamespace() (*os.File, error) {
	return os.Open(s.getProcPath("ns/net"))
}

// Bind gives the sandbox the host name and boot time of binding. Processes that
// are already running keep the host's boot time. Bind does not wait for the
// guest: a failure there ends the sandbox and is the error of the next call.
func (s *Sandbox) Bind(binding protocol.Binding) error {
	return s.control.Post(control.Request{Bind: &binding})
}

// OpenShell logs in as binding.Login.User and returns a connection that speaks
// the messages of package shell. Prompts are not delimited.
func (s *Sandbox) OpenShell(ctx context.Context, binding protocol.Binding) (protocol.Conn, error) {
	local, remote, err := control.NewSocketPair(unix.SOCK_STREAM)
	if err != nil {
		return nil, err
	}
	defer remote.Close()
	conn, err := control.ConvertToConn(local)
	if err != nil {
		return nil, err
	}
	if err := s.call(ctx, control.Request{OpenShell: &binding}, remote); err != nil {
		conn.Close()
		return nil, err
	}
	return &shellConn{Conn: link.NewConn(conn)}, nil
}

// Run runs command to completion. Its stdout goes to the file stdout, if that
// is not nil. The error for a failed command quotes its other output.
func (s *Sandbox) Run(ctx context.Context, command control.Command, stdout *os.File) error {
	stderr, err := image.CreateMemoryFile("stderr")
	if err != nil {
		return err
	}
	defer stderr.Close()
	if stdout == nil {
		stdout = stderr
	}
	if err := s.call(ctx, control.Request{Run: &command}, stdout, stderr); err != nil {
		const maxQuotedSize = 2048
		output, _ := io.ReadAll(io.NewSectionReader(stderr, 0, maxQuotedSize))
		return fmt.Errorf("%w, with output %q", err, output)
	}
	return nil
}

// Dial connects to a server inside the sandbox. Both addresses of flow become
// local there, so no packet leaves its loopback interface.
func (s *Sandbox) Dial(ctx context.Context, flow control.Flow) (net.Conn, error) {
	reply, err := s.control.Call(ctx, control.Request{Dial: &flow})
	if err != nil {
		return nil, err
	}
	if len(reply.Files) != 1 {
		control.CloseFiles(reply.Files)
		return nil, fmt.Errorf("guest returned %d sockets, expected 1", len(reply.Files))
	}
	return control.ConvertToConn(reply.Files[0])
}

// Close kills all processes of the sandbox and waits until they have exited.
// The kernel then frees its file systems and namespaces.
func (s *Sandbox) Close() error {
	var err error
	s.closeOnce.Do(func() {
		_ = s.setNice(niceIncrement) // the guest's exit frees the files, at any priority
		_ = s.process.Kill()         // fails only if the guest has already exited
		s.control.Close()
		_, err = s.process.Wait()
	})
	return err
}
