package sandbox

import (
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"

	"decoysplice/internal/sandbox/image"
)

// Each sandbox of a privileged machine maps its own range of host ids, so that
// it has its own share of the kernel's per-user quotas. The ranges lie above
// those that useradd assigns in /etc/subuid. Isolation does not depend on their
// being distinct.
const (
	firstHostID  = 0x3000_0000
	idRangeSize  = 1 << 16
	idRangeCount = 1 << 14
)

var (
	firstRangeIndex = rand.Uint32N(idRangeCount)
	usedRangeCount  atomic.Uint32
)

// HasIDRanges reports whether this process is root in the initial user
// namespace. Otherwise a sandbox has a single user id: that of this process.
var HasIDRanges = sync.OnceValue(func() bool {
	idMap, err := os.ReadFile("/proc/self/uid_map")
	return err == nil && os.Geteuid() == 0 && slices.Equal(strings.Fields(string(idMap)), []string{"0", "0", "4294967295"})
})

// isHostRoot reports whether the effective user id maps to the host's root,
// who owns /proc/sys, through any depth of user namespaces.
var isHostRoot = sync.OnceValue(func() bool {
	const overflowID = 65534 // the owner that stat reports for an unmapped id
	var status unix.Stat_t
	return unix.Stat("/proc/sys", &status) != nil || status.Uid != overflowID && int(status.Uid) == os.Geteuid()
})

// allocateHostID returns the first host user id of a new sandbox.
func allocateHostID() int {
	if !HasIDRanges() {
		return os.Geteuid()
	}
	return firstHostID + int((firstRangeIndex+usedRangeCount.Add(1))%idRangeCount)*idRangeSize
}

// buildProcessAttributes returns the namespaces and id maps of a new guest.
func buildProcessAttributes(account image.Account, hostID int) (*syscall.SysProcAttr, error) {
	attributes := &syscall.SysProcAttr{
		Setsid: true,
		Cloneflags: unix.CLONE_NEWUSER | unix.CLONE_NEWNS | unix.CLONE_NEWPID | unix.CLONE_NEWUTS |
			unix.CLONE_NEWIPC | unix.CLONE_NEWNET | unix.CLONE_NEWCGROUP,
	}
	if HasIDRanges() {
		idMap := []syscall.SysProcIDMap{{HostID: hostID, Size: idRangeSize}}
		attributes.UidMappings, attributes.GidMappings = idMap, idMap
		attributes.GidMappingsEnableSetgroups = true
		attributes.Credential = &syscall.Credential{}
		return attributes, nil
	}
	if isHostRoot() {
		return nil, errors.New("this user namespace maps the host's root, which a sandbox must never be: run as root outside it, or as another user")
	}
	attributes.UidMappings = []syscall.SysProcIDMap{{ContainerID: account.UID, HostID: hostID, Size: 1}}
	attributes.GidMappings = []syscall.SysProcIDMap{{ContainerID: account.GID, HostID: os.Getegid(), Size: 1}}
	if account.UID != 0 {
		// Only root keeps its capabilities across execve.
		attributes.AmbientCaps = []uintptr{
			unix.CAP_SYS_ADMIN, unix.CAP_NET_ADMIN, unix.CAP_SYS_TIME, unix.CAP_SETPCAP, unix.CAP_DAC_OVERRIDE,
		}
	}
	return attributes, nil
}
