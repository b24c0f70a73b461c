// Package vm restores virtual machines to their clean state, and builds the
// files from which the bundled guest boots. Nothing from a guest is trusted, and
// no file that a guest could write is ever read.
package vm

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"syscall"

	"decoysplice/internal/cluster/config"
)

// Machine controls one virtual machine. It is not safe for concurrent use.
type Machine interface {
	// Reset discards the machine's state and lets it run. Its services may answer
	// only later. ctx applies only to the call. The result ends if the machine is
	// known to have stopped, with the reason as its cause.
	Reset(ctx context.Context) (running context.Context, err error)
	// Close releases what the agent holds of the machine.
	Close() error
}

// Open returns the machine of a host for which IsVM is true. It may keep files in directory.
func Open(host config.DecoyHost, directory string) (Machine, error) {
	switch settings := host.GetVM(); {
	case settings.QEMU != nil:
		return openQEMU(host, directory)
	case settings.Libvirt != nil:
		return libvirtMachine{settings: *settings.Libvirt, interfaceName: host.Interface}, nil
	default:
		return commandMachine{arguments: settings.ResetCommand}, nil
	}
}

// commandMachine is reset by the operator's command.
type commandMachine struct{ arguments []string }

func (m commandMachine) Reset(ctx context.Context) (context.Context, error) {
	command := exec.CommandContext(ctx, m.arguments[0], m.arguments[1:]...)
	command.Stdout, command.Stderr = os.Stderr, os.Stderr
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if err := command.Run(); err != nil {
		if command.Process != nil {
			// A child of a failed command could reset the machine during a later visit.
			_ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL) // The group may be empty.
		}
		return nil, fmt.Errorf("reset_command %q: %w", m.arguments, err)
	}
	return context.Background(), nil
}

func (commandMachine) Close() error { return nil }
