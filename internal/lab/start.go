package lab

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy/full"
	"decoysplice/internal/protocol"
)

// Start starts this host's part of a generated lab and returns when the whole
// lab serves. Of options it reads Directory, Binary, Detach, Rejoin and
// HostIndex. ctx limits only the start.
func Start(ctx context.Context, options Options) (*Lab, error) {
	directory, err := filepath.Abs(options.Directory)
	if err != nil {
		return nil, err
	}
	request, err := prepareLaunch(ctx, directory, options.HostIndex)
	if err != nil {
		return nil, err
	}
	request.Rejoin = options.Rejoin
	command, err := buildSupervisorCommand(options.Binary, directory)
	if err != nil {
		return nil, err
	}
	// The supervisor stops the lab at the end of this pipe. Wait closes it, and
	// so does the death of this process.
	input, err := command.StdinPipe()
	if err != nil {
		return nil, err
	}
	result, err := launchSupervisor(command, directory, request)
	if err != nil {
		return nil, err
	}
	defer result.Close()
	exited := make(chan error, 1)
	go func() { exited <- command.Wait() }()
	defer context.AfterFunc(ctx, func() { input.Close() })()

	encoder := json.NewEncoder(input)
	// A failure of either pipe leaves the message empty.
	_ = encoder.Encode(request)
	if message, _ := io.ReadAll(result); string(message) != readyMessage {
		if exitErr := <-exited; len(message) == 0 {
			return nil, fmt.Errorf("the supervisor failed, see %s: %w", getSupervisorLogPath(directory), exitErr)
		}
		return nil, errors.New(string(message))
	}
	if options.Detach {
		if err := encoder.Encode(true); err != nil {
			return nil, fmt.Errorf("detach the lab: %w", err)
		}
	}
	return Open(directory)
}

func prepareLaunch(ctx context.Context, directory string, hostIndex int) (launchRequest, error) {
	request := launchRequest{HostIndex: hostIndex, PIDLimit: readPIDLimit()}
	plan, err := loadTopology(directory)
	switch {
	case err != nil:
	case hostIndex < 0 || hostIndex >= len(plan.Hosts):
		err = fmt.Errorf("the host index is %d, expected 0 to %d", hostIndex, len(plan.Hosts)-1)
	case plan.AllServices && os.Geteuid() != 0:
		err = errors.New("a shell and a database on one machine need root: run the command with sudo")
	case plan.Real && os.Geteuid() != 0:
		err = errors.New("OpenSSH and Postfix need root: run the command with sudo")
	case len(plan.Hosts) > 1 && os.Geteuid() != 0:
		err = errors.New("the tunnel between hosts needs root: run the command with sudo")
	case len(plan.Hosts) > 1:
		request.HostAddresses, err = resolveHosts(ctx, plan.Hosts)
	}
	runsSandboxes := func(node Node) bool {
		return node.HostIndex == hostIndex && node.Tier == protocol.Full && node.Program == nil && !node.IsGuest
	}
	if err == nil && slices.ContainsFunc(plan.Nodes, runsSandboxes) {
		err = full.PrepareDefaultImage(ctx) // the lab has no route to Debian's mirrors
	}
	if err == nil && slices.ContainsFunc(plan.Nodes, func(node Node) bool { return node.HostIndex == hostIndex && node.IsGuest }) {
		err = prepareGuests(ctx)
	}
	return request, err
}

func buildSupervisorCommand(binary, directory string) (command *exec.Cmd, err error) {
	if binary == "" {
		if binary, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	// In its own session, the lab does not get the terminal's Ctrl-C, and can
	// stop its nodes in order.
	attributes := &syscall.SysProcAttr{Setsid: true, Cloneflags: unix.CLONE_NEWPID | unix.CLONE_NEWNS | unix.CLONE_NEWNET}
	if uid, gid := os.Geteuid(), os.Getegid(); uid != 0 {
		attributes.Cloneflags |= unix.CLONE_NEWUSER
		attributes.UidMappings = []syscall.SysProcIDMap{{ContainerID: 0, HostID: uid, Size: 1}}
		attributes.GidMappings = []syscall.SysProcIDMap{{ContainerID: 0, HostID: gid, Size: 1}}
	}
	command = exec.Command(binary, "lab", "supervise", "--dir", directory)
	command.SysProcAttr = attributes
	return command, nil
}

func getSupervisorLogPath(directory string) string {
	return filepath.Join(directory, LogDirectoryName, "supervisor.log")
}

// launchSupervisor starts command and returns the other end of its resultFD.
func launchSupervisor(command *exec.Cmd, directory string, request launchRequest) (*os.File, error) {
	lock, err := lockDirectory(directory)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	if err := os.MkdirAll(filepath.Join(directory, LogDirectoryName), 0o755); err != nil {
		return nil, err
	}
	log, err := openLog(getSupervisorLogPath(directory))
	if err != nil {
		return nil, err
	}
	defer log.Close()
	var hostNamespace *os.File
	if len(request.HostAddresses) > 0 {
		if hostNamespace, err = os.Open("/proc/thread-self/ns/net"); err != nil {
			return nil, err
		}
		defer hostNamespace.Close()
	}
	resultReader, resultWriter, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer resultWriter.Close()
	command.Stdout, command.Stderr, command.ExtraFiles = log, log, []*os.File{resultWriter, lock, hostNamespace}
	if err := command.Start(); err != nil {
		resultReader.Close()
		return nil, explainPermissionError(fmt.Errorf("create the lab's namespaces: %w", err))
	}
	return resultReader, nil
}
