package guest

import (
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy/sandbox/control"
)

const hostsFormat = `127.0.0.1	localhost
127.0.1.1	%s

::1     localhost ip6-localhost ip6-loopback
ff02::1 ip6-allnodes
ff02::2 ip6-allrouters
`

const (
	hostnamePath  = "/etc/hostname"
	hostsPath     = "/etc/hosts"
	machineIDPath = "/etc/machine-id"
	bootIDPath    = "/run/systemd/boot_id"
)

// prepareIdentity does at boot what needs no binding. A mount takes a lock that
// all sandboxes share, for which a session should not wait.
func prepareIdentity() error {
	installed, err := os.Stat("/etc")
	if err != nil {
		return err
	}
	for _, path := range []string{hostnamePath, machineIDPath, bootIDPath} {
		err = errors.Join(err, unix.Mknod(path, unix.S_IFREG|0o644, 0))
	}
	return errors.Join(err,
		writeFile(hostsPath, fmt.Sprintf(hostsFormat, "debian")),
		os.Chtimes("/etc", installed.ModTime(), installed.ModTime()),
		bindReadOnly(bootIDPath, "/proc/sys/kernel/random/boot_id"))
}

// bindIdentity runs before any input of the attacker, so it can trust paths.
func (g *guest) bindIdentity(binding *control.Bind) error {
	if err := unix.Sethostname([]byte(binding.Hostname)); err != nil {
		return fmt.Errorf("set host name %q: %w", binding.Hostname, err)
	}
	g.kernel.raiseLastPID(binding.LastPID)
	installed, err := os.Stat("/etc")
	if err != nil {
		return err
	}
	for path, content := range map[string]string{
		hostnamePath:  binding.Hostname + "\n",
		hostsPath:     fmt.Sprintf(hostsFormat, binding.Hostname),
		machineIDPath: binding.MachineID + "\n",
		bootIDPath:    binding.BootID + "\n",
	} {
		err = errors.Join(err, writeFile(path, content), os.Chtimes(path, installed.ModTime(), installed.ModTime()))
	}
	if err != nil || binding.BootTime == 0 {
		return err
	}
	return g.kernel.setBootTime(time.Unix(0, int64(binding.BootTime)))
}

func getSystemName() *unix.Utsname {
	var name unix.Utsname
	_ = unix.Uname(&name) // fails only for an invalid address
	return &name
}

// clearHostNames replaces the names that the UTS namespace copied from the host.
func clearHostNames() error {
	return errors.Join(unix.Sethostname([]byte("localhost")), unix.Setdomainname([]byte("(none)")))
}
