package guest

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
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
func (g *guest) bindIdentity(binding protocol.Binding) error {
	if err := unix.Sethostname([]byte(binding.Hostname)); err != nil {
		return fmt.Errorf("set host name %q: %w", binding.Hostname, err)
	}
	g.supervisor.kernel.raiseLastPID(shell.NewPIDPlan(binding).Advance())
	installed, err := os.Stat("/etc")
	if err != nil {
		return err
	}
	machineID := sha256.Sum256([]byte("machine " + binding.Hostname))
	bootID := sha256.Sum256(fmt.Appendf(nil, "boot %s %d", binding.Hostname, binding.BootTime.Unix()))
	bootID[6], bootID[8] = bootID[6]&0x0f|0x40, bootID[8]&0x3f|0x80 // UUID version 4
	for path, content := range map[string]string{
		hostnamePath:  binding.Hostname + "\n",
		hostsPath:     fmt.Sprintf(hostsFormat, binding.Hostname),
		machineIDPath: fmt.Sprintf("%x\n", machineID[:16]),
		bootIDPath:    fmt.Sprintf("%x-%x-%x-%x-%x\n", bootID[:4], bootID[4:6], bootID[6:8], bootID[8:10], bootID[10:16]),
	} {
		err = errors.Join(err, writeFile(path, content), os.Chtimes(path, installed.ModTime(), installed.ModTime()))
	}
	return errors.Join(err, g.supervisor.callOnMainThread(func() error { return g.supervisor.kernel.setBootTime(binding.BootTime) }))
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
