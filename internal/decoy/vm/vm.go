// Package vm restores virtual machines to their clean state, and builds the
// files from which the bundled guest boots. Nothing from a guest is trusted, and
// no file that a guest could write is ever read.
package vm

import (
	"context"
	"path/filepath"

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

// TapLender keeps taps in a network namespace in which no hypervisor finds them.
type TapLender interface {
	// LendTap calls openTap while the tap called name is in the machine's own namespace.
	LendTap(name string, openTap func() error) error
}

// lentMachine has its tap lent for the whole of each reset.
type lentMachine struct {
	Machine
	interfaceName string
	taps          TapLender
}

func (m lentMachine) Reset(ctx context.Context) (running context.Context, err error) {
	err = m.taps.LendTap(m.interfaceName, func() (err error) {
		running, err = m.Machine.Reset(ctx)
		return err
	})
	return running, err
}

// Open returns the machine of a host for which IsVM is true. It may keep files in directory.
func Open(host config.DecoyHost, directory string, taps TapLender) (Machine, error) {
	switch settings := host.GetVM(); {
	case settings.QEMU != nil:
		return openQEMU(host, directory)
	case settings.Libvirt != nil:
		return libvirtMachine{settings: *settings.Libvirt, interfaceName: host.Interface, taps: taps}, nil
	default:
		command := commandMachine{arguments: settings.ResetCommand, markerPath: filepath.Join(directory, host.Name+".reset")}
		return lentMachine{Machine: command, interfaceName: host.Interface, taps: taps}, nil
	}
}
