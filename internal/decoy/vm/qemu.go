package vm

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"time"

	"github.com/vishvananda/netlink"

	"decoysplice/internal/cluster/config"
	"decoysplice/internal/dataplane/namespace"
	"decoysplice/internal/decoy/sandbox/image"
)

const (
	qemuProgram = "qemu-system-x86_64"
	tunPath     = "/dev/net/tun"
	// kvmBootTimeout is about ten times what a kernel takes where KVM works.
	kvmBootTimeout = 15 * time.Second
)

// qemuMachine boots the bundled guest once and saves its memory before any session.
// Each reset replaces the QEMU process by one that loads this snapshot. The disk
// is read-only, so there is no other state.
type qemuMachine struct {
	host      config.DecoyHost
	directory string
	tap       *os.File

	// The remaining fields are set by the first successful reset.
	boot        image.Boot
	accelerator accelerator
	snapshot    *os.File
	process     *qemuProcess
}

// CheckQEMU returns what this machine lacks to run the bundled guest.
func CheckQEMU() error {
	if _, err := exec.LookPath(qemuProgram); err != nil {
		return fmt.Errorf("a guest needs the Debian package qemu-system-x86: %w", err)
	}
	device, err := os.OpenFile(tunPath, os.O_RDWR, 0)
	if err != nil {
		return fmt.Errorf("a guest needs a tap interface: %w", err)
	}
	return device.Close()
}

// GetPIDPath returns the file that names the QEMU process of a host, in the directory given to Open.
func GetPIDPath(directory, hostName string) string {
	return filepath.Join(directory, hostName+".qemu.pid")
}

func openQEMU(host config.DecoyHost, directory string) (Machine, error) {
	if err := CheckQEMU(); err != nil {
		return nil, err
	}
	tap, err := createTap(host)
	if err != nil {
		return nil, fmt.Errorf("create the tap interface %s: %w", host.Interface, err)
	}
	return &qemuMachine{host: host, directory: directory, tap: tap}, nil
}

// createTap leaves the interface down, for the agent to enable once it is
// contained. It exists until the result is closed.
func createTap(host config.DecoyHost) (*os.File, error) {
	tap := &netlink.Tuntap{
		LinkAttrs: netlink.LinkAttrs{Name: host.Interface}, Mode: netlink.TUNTAP_MODE_TAP, Queues: 1, NonPersist: true,
		Flags: netlink.TUNTAP_NO_PI | netlink.TUNTAP_VNET_HDR | netlink.TUNTAP_TUN_EXCL,
	}
	if err := netlink.LinkAdd(tap); err != nil {
		return nil, err
	}
	agent, _ := config.GetGuestLink(host.Address)
	if err := netlink.AddrAdd(tap, &netlink.Addr{IPNet: namespace.ConvertPrefix(agent)}); err != nil {
		return nil, errors.Join(err, tap.Fds[0].Close())
	}
	return tap.Fds[0], nil
}

func (m *qemuMachine) Reset(ctx context.Context) (_ context.Context, err error) {
	m.process.kill()
	if m.snapshot == nil {
		m.snapshot, err = m.createSnapshot(ctx)
		if err != nil {
			return nil, err
		}
	}
	command := m.buildCommand()
	defer command.closeFiles()
	command.addSnapshot(m.snapshot)
	m.process, err = command.start(m.host.Name)
	if err != nil {
		return nil, err
	}
	return m.process.running, os.WriteFile(GetPIDPath(m.directory, m.host.Name), []byte(strconv.Itoa(m.process.Pid)), 0o644)
}

func (m *qemuMachine) createSnapshot(ctx context.Context) (_ *os.File, err error) {
	m.boot, err = image.PrepareBoot(ctx, m.host.Image, m.host.Directory)
	if err != nil {
		return nil, err
	}
	initrd, err := m.createUnlinkedFile(func(file *os.File) error { return writeInitrd(file, m.boot, m.host.SinkholeDirectory) })
	if err != nil {
		return nil, err
	}
	defer initrd.Close()
	process, err := m.bootKernel(ctx, initrd)
	if err != nil {
		return nil, err
	}
	defer process.kill()
	if err := process.waitForMessage(ctx, ReadyMessage); err != nil {
		return nil, err
	}
	slog.Info("guest has booted", "host", m.host.Name, "accelerator", m.accelerator.name)
	return m.createUnlinkedFile(func(file *os.File) error { return process.saveSnapshot(ctx, file) })
}

// bootKernel tries KVM by using it, because /dev/kvm also exists on machines where no guest runs.
func (m *qemuMachine) bootKernel(ctx context.Context, initrd *os.File) (*qemuProcess, error) {
	kvmContext, cancel := context.WithTimeout(ctx, kvmBootTimeout)
	defer cancel()
	m.accelerator = kvmAccelerator
	process, err := m.startKernel(kvmContext, initrd)
	if err == nil || ctx.Err() != nil {
		return process, err
	}
	slog.Warn("KVM does not work, so the guest is emulated in software", "host", m.host.Name, "error", err)
	m.accelerator = findSoftwareAccelerator(ctx)
	return m.startKernel(ctx, initrd)
}

func (m *qemuMachine) startKernel(ctx context.Context, initrd *os.File) (*qemuProcess, error) {
	command := m.buildCommand()
	defer command.closeFiles()
	command.addArguments(
		"-initrd", getDescriptorPath(command.passPath(getDescriptorPath(initrd.Fd()))),
		"-append", m.accelerator.kernelArguments+formatKernelArguments(m.host))
	command.addMonitor()
	process, err := command.start(m.host.Name)
	if err != nil {
		return nil, err
	}
	if err := process.waitForMessage(ctx, BootMessage); err != nil {
		process.kill()
		return nil, err
	}
	return process, nil
}

// buildCommand returns the hardware, which a snapshot needs unchanged. The tap is
// the only device that leads out of the guest, apart from the console.
func (m *qemuMachine) buildCommand() *qemuCommand {
	size, command := m.host.VM.GetGuestSize(), newQEMUCommand()
	command.addArguments(
		"-name", m.host.Name, "-machine", "pc", "-accel", m.accelerator.name, "-cpu", m.accelerator.cpuModel,
		"-smp", strconv.Itoa(size.CPUCount), "-m", strconv.Itoa(size.MemoryMiB),
		"-kernel", getDescriptorPath(command.passPath(m.boot.Kernel)),
		"-drive", "if=virtio,format=raw,readonly=on,file.locking=off,file="+getDescriptorPath(command.passPath(m.boot.Disk)),
		"-netdev", fmt.Sprint("tap,id=link,fd=", command.passFile(m.tap)),
		"-device", "virtio-net-pci,netdev=link,romfile=,mac="+getHardwareAddress(m.host).String())
	return command
}

// createUnlinkedFile returns a file that the kernel removes however the agent ends.
func (m *qemuMachine) createUnlinkedFile(writeContent func(*os.File) error) (*os.File, error) {
	file, err := os.CreateTemp(m.directory, m.host.Name)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(os.Remove(file.Name()), file.Chmod(0o444), writeContent(file)); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (m *qemuMachine) Close() error {
	m.process.kill()
	_ = os.Remove(GetPIDPath(m.directory, m.host.Name)) // no reset may have succeeded
	if m.snapshot != nil {
		m.snapshot.Close()
	}
	return m.tap.Close()
}
