// Package namespace creates network namespaces and runs code inside them.
package namespace

import (
	"errors"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

const currentPath = "/proc/thread-self/ns/net"

// SysctlDirectory holds the parameters of the calling thread's network namespace.
const SysctlDirectory = "/proc/sys/net"

// Create returns a new network namespace. It has no name, and ends with the
// last file, socket or process that refers to it.
func Create() (file *os.File, err error) {
	err = runOnThread(
		unshareNetwork,
		func() (err error) {
			file, err = os.Open(currentPath)
			return err
		})
	return file, err
}

func unshareNetwork() error { return os.NewSyscallError("unshare", unix.Unshare(unix.CLONE_NEWNET)) }

// Run calls action inside the network namespace that file refers to. Sockets
// and processes that action creates stay there; goroutines that it starts run
// in the process's own namespace.
func Run(file *os.File, action func() error) error {
	return runOnThread(func() error { return enterNetwork(file) }, action)
}

func enterNetwork(file *os.File) error {
	return os.NewSyscallError("setns", unix.Setns(int(file.Fd()), unix.CLONE_NEWNET))
}

func runOnThread(enter, action func() error) error {
	result := make(chan error, 1)
	go func() { result <- runLocked(enter, action) }()
	return <-result
}

// runLocked leaves the thread locked unless it is back in its original
// namespace, so that the runtime ends it instead of reusing it.
func runLocked(enter, action func() error) error {
	runtime.LockOSThread()
	original, err := os.Open(currentPath)
	if err == nil {
		defer original.Close()
		err = enter()
	}
	if err != nil {
		runtime.UnlockOSThread()
		return fmt.Errorf("enter a network namespace: %w", err)
	}
	err = action()
	if unix.Setns(int(original.Fd()), unix.CLONE_NEWNET) == nil {
		runtime.UnlockOSThread()
	}
	return err
}

// SupportsIPv6 reports whether the kernel has an IPv6 stack.
var SupportsIPv6 = sync.OnceValue(func() bool {
	_, err := os.Stat("/proc/sys/net/ipv6")
	return err == nil
})

// WriteSysctls sets parameters of the calling thread's network namespace, in
// the order of their keys. A key is a path below SysctlDirectory.
func WriteSysctls(values map[string]string) error {
	for _, key := range slices.Sorted(maps.Keys(values)) {
		if err := os.WriteFile(filepath.Join(SysctlDirectory, key), []byte(values[key]), 0); err != nil {
			return fmt.Errorf("set net/%s to %q: %w", key, values[key], err)
		}
	}
	return nil
}

// RestoreSysctls is WriteSysctls for the parameters that have another value.
// Writing an unchanged value can flush the kernel's route cache.
func RestoreSysctls(values map[string]string) error {
	changed := maps.Clone(values)
	maps.DeleteFunc(changed, func(key, expected string) bool { return ReadSysctl(key) == expected })
	return WriteSysctls(changed)
}

// ReadSysctl returns "" if the kernel has no parameter with key.
func ReadSysctl(key string) string {
	value, _ := os.ReadFile(filepath.Join(SysctlDirectory, key))
	return strings.TrimSpace(string(value))
}

// DisableBridgeFiltering keeps bridged IPv4 packets out of the IP hooks of the
// calling thread's namespace, if the kernel would pass them there.
func DisableBridgeFiltering() error {
	if err := WriteSysctls(map[string]string{"bridge/bridge-nf-call-iptables": "0"}); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

// ConvertPrefix returns prefix in the form that package netlink takes.
func ConvertPrefix(prefix netip.Prefix) *net.IPNet {
	return &net.IPNet{IP: prefix.Addr().AsSlice(), Mask: net.CIDRMask(prefix.Bits(), prefix.Addr().BitLen())}
}
