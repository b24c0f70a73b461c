package vm

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"syscall"

	"github.com/digitalocean/go-qemu/qmp"
	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy/sandbox"
)

// qemuCommand collects the arguments and descriptors of a QEMU process. Its
// errors are returned by start.
type qemuCommand struct {
	command    *exec.Cmd
	ownedFiles []*os.File
	// readableFiles holds those that the process opens again by their paths.
	readableFiles []*os.File
	monitor       *qmp.SocketMonitor
	err           error
}

func newQEMUCommand() *qemuCommand {
	command := exec.Command(qemuProgram, "-nodefaults", "-no-user-config", "-no-reboot", "-display", "none", "-serial", "stdio",
		"-sandbox", "on,obsolete=deny,elevateprivileges=deny,spawn=deny,resourcecontrol=deny")
	command.Dir, command.Env, command.SysProcAttr = "/", []string{}, buildProcessAttributes()
	return &qemuCommand{command: command}
}

// buildProcessAttributes leaves a guest that takes over QEMU with no network and no
// capability over the agent's rules.
func buildProcessAttributes() *syscall.SysProcAttr {
	const nobodyID = 65534
	attributes := &syscall.SysProcAttr{Setpgid: true, Pdeathsig: unix.SIGKILL, Cloneflags: unix.CLONE_NEWNET | unix.CLONE_NEWIPC}
	if !sandbox.HasIDRanges() {
		attributes.Cloneflags |= unix.CLONE_NEWUSER
		return attributes
	}
	attributes.Credential = &syscall.Credential{Uid: nobodyID, Gid: nobodyID}
	var device unix.Stat_t
	err := unix.Stat("/dev/kvm", &device)
	if err == nil && device.Gid != 0 {
		attributes.Credential.Groups = []uint32{device.Gid}
	}
	return attributes
}

func (c *qemuCommand) addArguments(arguments ...string) {
	c.command.Args = append(c.command.Args, arguments...)
}

// passFile returns the descriptor that file has in the process.
func (c *qemuCommand) passFile(file *os.File) uintptr {
	c.command.ExtraFiles = append(c.command.ExtraFiles, file)
	return uintptr(unix.Stderr + len(c.command.ExtraFiles))
}

// passPath passes a read-only descriptor, because the process cannot enter the agent's directories.
func (c *qemuCommand) passPath(path string) uintptr {
	file, err := os.Open(path)
	c.ownedFiles, c.err = append(c.ownedFiles, file), errors.Join(c.err, err)
	c.readableFiles = append(c.readableFiles, file)
	return c.passFile(file)
}

func getDescriptorPath(descriptor uintptr) string { return fmt.Sprint("/proc/self/fd/", descriptor) }

func (c *qemuCommand) closeFiles() {
	for _, file := range c.ownedFiles {
		file.Close()
	}
}

// qemuProcess is a QEMU that has been started.
type qemuProcess struct {
	*os.Process
	// running ends when the process has exited.
	running context.Context
	console *console
	// monitor is nil unless the command had addMonitor.
	monitor *qmp.SocketMonitor
}

func (c *qemuCommand) start(hostName string) (*qemuProcess, error) {
	if c.err != nil {
		return nil, c.err
	}
	running, reportExit := context.WithCancelCause(context.Background())
	output, started := newConsole(hostName), make(chan error)
	c.command.Stdout, c.command.Stderr = output, output
	go func() {
		// The kernel sends Pdeathsig when the parent thread exits. The thread stays
		// locked, so that its restriction ends with it.
		runtime.LockOSThread()
		if err := restrictThread(c.command.Path, c.readableFiles); err != nil {
			started <- err
			reportExit(err)
			return
		}
		started <- c.command.Start()
		_ = c.command.Wait() // ProcessState has the result
		reportExit(fmt.Errorf("QEMU has ended (%s) after the output %q", c.command.ProcessState, output.getTail()))
	}()
	if err := <-started; err != nil {
		return nil, fmt.Errorf("start QEMU in its own namespaces: %w", err)
	}
	return &qemuProcess{Process: c.command.Process, running: running, console: output, monitor: c.monitor}, nil
}

// waitForMessage waits for BootMessage or ReadyMessage.
func (p *qemuProcess) waitForMessage(ctx context.Context, message string) error {
	select {
	case <-p.console.messages[message].seen.Done():
		return nil
	case <-p.running.Done():
		return context.Cause(p.running)
	case <-ctx.Done():
		return fmt.Errorf("wait for %q after the output %q: %w", message, p.console.getTail(), context.Cause(ctx))
	}
}

// kill returns when the process has exited. It accepts a nil process.
func (p *qemuProcess) kill() {
	if p != nil {
		_ = p.Kill() // fails only if the process has exited
		<-p.running.Done()
	}
}
