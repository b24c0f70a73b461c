// Package procfiles serves the files of /proc that would show the whole machine
// to a sandbox, with the values of package hostmodel instead. As in LXCFS, all
// sandboxes share one FUSE mount, and a file's contents depend on its reader.
package procfiles

import (
	"cmp"
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"decoysplice/internal/decoy/hostmodel"
	"decoysplice/internal/protocol"
)

// view is what the files show to one sandbox.
type view struct {
	host      hostmodel.Host
	kernel    protocol.Kernel
	seed      uint64
	uuidCount atomic.Uint64
	// root and fileTime are the owner and the time of /sys.
	root     fuse.Owner
	fileTime time.Time
}

// views maps the target of /proc/PID/ns/user to a *view.
var views sync.Map

// Registration connects one sandbox with its view.
type Registration struct{ userNamespace string }

// Register returns the registration of the sandbox whose process 1 is pid on the host.
func Register(pid int) (Registration, error) {
	userNamespace, err := os.Readlink(fmt.Sprintf("/proc/%d/ns/user", pid))
	return Registration{userNamespace}, err
}

// Bind makes the sandbox's files show the host and the UUIDs of binding.
func (r Registration) Bind(binding protocol.Binding, rootHostID int, fileTime time.Time) {
	host := hostmodel.NewHost(binding)
	host.BootTime = cmp.Or(host.BootTime, time.Now())
	root := fuse.Owner{Uid: uint32(rootHostID), Gid: uint32(rootHostID)}
	views.Store(r.userNamespace, &view{host: host, kernel: hostmodel.GetKernel(binding), seed: binding.Seed, root: root, fileTime: time.Unix(fileTime.Unix(), 0)})
}

// Close must precede the exit of the sandbox, after which the kernel reuses the name of its namespace.
func (r Registration) Close() { views.Delete(r.userNamespace) }

// findView returns the view of the process pid. A sandbox that is not bound yet has one with no identity.
func (f *fileSystem) findView(pid int) *view {
	registration, _ := Register(pid) // fails only if the reader was killed
	if stored, ok := views.Load(registration.userNamespace); ok {
		return stored.(*view)
	}
	return &f.unboundView
}

// fileNames lists the files of the mount. Package guest has their paths below /proc.
var fileNames = append(listCounterNames(), "loadavg", "meminfo", "stat", "uptime", "uuid", "banner", "osrelease", "version", "dev", "sockstat")

// formatFile returns the contents of the file called name for the process pid.
func (f *fileSystem) formatFile(name string, pid int) string {
	v, now := f.findView(pid), time.Now()
	switch name {
	case "loadavg":
		load := v.host.ComputeLoad(v.host.DeriveMeanLoad(), now)
		return fmt.Sprintf("%.2f %.2f %.2f 1/%d %s\n", load.Averages[0], load.Averages[1], load.Averages[2], load.ThreadCount, readSandboxPID(pid))
	case "meminfo":
		return v.host.ComputeMemory(v.host.DeriveMeanMemory(f.machineMemory), now).String()
	case "stat":
		return v.host.FormatStat(v.host.DeriveHardware().CPUCount, now)
	case "uptime":
		uptime := now.Sub(v.host.BootTime).Seconds()
		return fmt.Sprintf("%.2f %.2f\n", uptime, uptime*v.host.DeriveIdleRatio(v.host.DeriveHardware().CPUCount))
	case "dev":
		return v.formatDevices(readNetworkFile(name, pid), now)
	case "sockstat":
		return formatSocketCounters(readNetworkFile(name, pid), readNetworkFile("sockstat6", pid))
	case "banner":
		return v.kernel.Banner + "\n"
	case "osrelease":
		return v.kernel.Release + "\n"
	case "version":
		return v.kernel.Version + "\n"
	case "uuid":
		return hostmodel.DeriveSessionUUID(v.seed, v.uuidCount.Add(1)-1) + "\n"
	default:
		return f.formatCounters(name, v, pid, now)
	}
}

// readSandboxPID returns the PID that the host's process pid has in its sandbox.
// The reader of /proc/loadavg is nearly always the newest process.
func readSandboxPID(pid int) string {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid)) // fails only if the reader was killed
	_, rest, _ := strings.Cut(string(status), "\nNSpid:")
	line, _, _ := strings.Cut(rest, "\n")
	return line[strings.LastIndexByte(line, '\t')+1:]
}
