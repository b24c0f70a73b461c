package sandbox

import (
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy/sandbox/control"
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

// allocateIDs returns the id mapping of a new sandbox.
func allocateIDs(account control.Account) (control.Launch, error) {
	if HasIDRanges() {
		rangeIndex := (firstRangeIndex + usedRangeCount.Add(1)) % idRangeCount
		return control.Launch{HostID: firstHostID + int(rangeIndex)*idRangeSize, IDCount: idRangeSize}, nil
	}
	if isHostRoot() {
		return control.Launch{}, errors.New("this user namespace maps the host's root, which a sandbox must never be: run as root outside it, or as another user")
	}
	return control.Launch{HostID: os.Geteuid(), IDCount: 1, Account: account}, nil
}
