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

// Open returns the machine of a host for which IsVM is true. It may keep files in directory.
func Open(host config.DecoyHost, directory string) (Machine, error) {
	switch settings := host.GetVM(); {
	case settings.QEMU != nil:
		return openQEMU(host, directory)
	case settings.Libvirt != nil:
		return libvirtMachine{settings: *settings.Libvirt, interfaceName: host.Interface}, nil
	default:
		return commandMachine{arguments: settings.ResetCommand, markerPath: filepath.Join(directory, host.Name+".reset")}, nil
	}
}
