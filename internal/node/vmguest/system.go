package vmguest

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"strings"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"decoysplice/internal/cluster/config"
	"decoysplice/internal/dataplane/namespace"
	"decoysplice/internal/decoy/vm"
)

// diskPath is the device that holds the image.
const diskPath = "/dev/vda"

func loadModules() error {
	entries, err := os.ReadDir(vm.ModuleDirectory)
	for _, entry := range entries {
		err = errors.Join(err, loadModule(filepath.Join(vm.ModuleDirectory, entry.Name())))
	}
	return err
}

func loadModule(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	flags := 0
	if !strings.HasSuffix(path, ".ko") {
		flags = unix.MODULE_INIT_COMPRESSED_FILE
	}
	if err := unix.FinitModule(int(file.Fd()), "", flags); err != nil {
		return fmt.Errorf("load the kernel module %s: %w", path, err)
	}
	return nil
}

func mountFileSystem(source, target, kind string, flags uintptr) error {
	if err := errors.Join(os.MkdirAll(target, 0o755), unix.Mount(source, target, kind, flags, "")); err != nil {
		return fmt.Errorf("mount %s on %s: %w", source, target, err)
	}
	return nil
}

// switchRoot leaves the initial root file system, from which a sandbox could not pivot.
func switchRoot() error {
	err := errors.Join(mountFileSystem("tmpfs", "/root", "tmpfs", 0), os.Chdir("/root"), os.Mkdir("tmp", 0o755))
	for target, kind := range map[string]string{"dev": "devtmpfs", "proc": "proc", "sys": "sysfs"} {
		err = errors.Join(err, mountFileSystem(kind, target, kind, 0))
	}
	return errors.Join(err, mountFileSystem("cgroup2", "sys/fs/cgroup", "cgroup2", 0), mountFileSystem(".", "/", "", unix.MS_MOVE), unix.Chroot("."), os.Chdir("/"))
}

// enableModuleLoading gives the kernel the image's modprobe, as iptables needs it.
func enableModuleLoading() error {
	err := mountFileSystem(diskPath, "/image", "ext4", unix.MS_RDONLY)
	for _, name := range []string{"bin", "etc", "lib", "lib64", "sbin", "usr"} {
		err = errors.Join(err, os.Symlink("image/"+name, "/"+name))
	}
	return err
}

func raiseLimits() error {
	const fileLimit = 1 << 20
	return errors.Join(
		unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: fileLimit, Max: fileLimit}),
		os.WriteFile("/proc/sys/kernel/pid_max", []byte("4194304"), 0)) // as systemd sets it
}

func configureNetwork(address netip.Addr) error {
	agent, guest := config.GetGuestLink(address)
	device, err := netlink.LinkByName("eth0")
	if err == nil {
		err = errors.Join(
			namespace.WriteSysctls(map[string]string{"ipv6/conf/eth0/disable_ipv6": "1"}),
			netlink.AddrAdd(device, &netlink.Addr{IPNet: namespace.ConvertPrefix(guest)}),
			netlink.LinkSetUp(device),
			netlink.RouteAdd(&netlink.Route{Gw: agent.Addr().AsSlice()}))
	}
	if err != nil {
		return fmt.Errorf("give eth0 the address %s: %w", guest, err)
	}
	return nil
}
