// Package vmguest is process 1 of a bundled guest. The guest has no other system
// software: it loads its drivers and runs a decoy host on the image in its disk.
package vmguest

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"

	"decoysplice/internal/base/netio"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/decoy/vm"
	"decoysplice/internal/node/decoyhost"
)

// Run serves the host in encodedSettings, an argument from the kernel's command
// line. The kernel panics when the process exits, which ends the guest.
func Run(ctx context.Context, encodedSettings string) error {
	if _, err := os.Stat(vm.ModuleDirectory); err != nil || os.Getpid() != 1 {
		return errors.New("only the kernel of a guest can start this command")
	}
	fmt.Println(vm.BootMessage)
	settings, err := vm.DecodeGuestSettings(encodedSettings)
	if err != nil {
		return err
	}
	// switchRoot hides the initial file system.
	sinkholeFiles, err := os.OpenRoot(vm.SinkholeDirectory)
	if err != nil {
		return err
	}
	err = errors.Join(loadModules(), switchRoot(), raiseLimits(), configureNetwork(settings.Address),
		os.CopyFS(vm.SinkholeDirectory, sinkholeFiles.FS()), sinkholeFiles.Close())
	if settings.IsSingleSlot() {
		err = errors.Join(err, enableModuleLoading())
	}
	if err != nil {
		return err
	}
	settings.Image, settings.Directory, settings.SinkholeDirectory = diskPath, "/cache", vm.SinkholeDirectory
	settings.SlotDirectory = "/slots"
	server, err := decoyhost.New(&config.Deployment{Agents: []config.Agent{{Hosts: []config.DecoyHost{settings}}}}, settings)
	if err != nil {
		return err
	}
	listener, err := netio.Listen(netip.AddrPortFrom(settings.Address, settings.Port))
	if err != nil {
		return err
	}
	fmt.Println(vm.ReadyMessage)
	server.Serve(ctx, listener)
	return server.Close()
}
