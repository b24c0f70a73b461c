package sandbox

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// MountNetworkDevices makes /sys show the devices of the sandbox's own network namespace, in
// place of the idle loopback interface of package procfiles. It does not wait for the guest.
func (s *Sandbox) MountNetworkDevices() error {
	if !s.hasRelayedSys {
		return nil
	}
	result := make(chan error, 1)
	startOwnThread(func() {
		err := s.enterNamespaces()
		if err == nil {
			err = mountNetworkDevices()
		}
		result <- err
	})
	if err := <-result; err != nil && !errors.Is(err, os.ErrProcessDone) { // An ended sandbox needs none.
		return fmt.Errorf("mount the network devices in /sys: %w", err)
	}
	return nil
}

// enterNamespaces gives the calling thread the sandbox's network and root.
func (s *Sandbox) enterNamespaces() error {
	err := unix.Unshare(unix.CLONE_FS)
	if err != nil {
		return os.NewSyscallError("unshare", err)
	}
	handleErr := s.process.WithHandle(func(guest uintptr) { err = unix.Setns(int(guest), unix.CLONE_NEWNET|unix.CLONE_NEWNS) })
	if errors.Is(err, unix.ESRCH) {
		return os.ErrProcessDone
	}
	return errors.Join(handleErr, os.NewSyscallError("setns", err))
}

// mountNetworkDevices can trust its paths, since no program can change /sys. Only an
// attached mount can be cloned, so the new sysfs lies below its own directory.
func mountNetworkDevices() error {
	const devices, links = "/sys/devices/virtual/net", "/sys/class/net"
	if err := unix.Mount("sysfs", devices, "sysfs", unix.MS_NOSUID|unix.MS_NODEV|unix.MS_NOEXEC, ""); err != nil {
		return err
	}
	return errors.Join(unix.Mount(devices+"/class/net", links, "", unix.MS_BIND, ""), unix.Mount(devices+"/devices/virtual/net", devices, "", unix.MS_BIND, ""))
}
