package fault

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net"
	"net/netip"
	"path/filepath"
	"slices"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"decoysplice/internal/bench/history"
	"decoysplice/internal/bench/workload"
	"decoysplice/internal/decoy/standin/journal"
	"decoysplice/internal/lab"
)

// holdsSessions reports whether sessions are assigned to instances of node's role.
func holdsSessions(node lab.Node) bool {
	return GetRole(node) == workload.RoleProxy || node.Role == lab.RoleDecoy
}

// measureLoad returns the number of connections of a node that holds sessions,
// and otherwise the number of bytes that it has received.
func measureLoad(node lab.Node) (uint64, error) {
	if holdsSessions(node) {
		flows, err := listSocketFlows(node.PID)
		return uint64(len(flows)), err
	}
	process, err := procfs.NewProc(node.PID)
	if err != nil {
		return 0, err
	}
	devices, err := process.NetDev()
	return devices.Total().RxBytes, err
}

// listSocketFlows returns the established connections in the network namespace
// of process pid.
func listSocketFlows(pid int) ([]history.Flow, error) {
	process, err := procfs.NewFS(fmt.Sprint("/proc/", pid))
	if err != nil {
		return nil, err
	}
	convertAddress := func(ip net.IP, port uint64) netip.AddrPort {
		address, _ := netip.AddrFromSlice(ip)
		return netip.AddrPortFrom(address.Unmap(), uint16(port))
	}
	var flows []history.Flow
	for _, readSockets := range []func() (procfs.NetTCP, error){process.NetTCP, process.NetTCP6} { //nolint:staticcheck // Netlink would need root to enter the namespace.
		sockets, err := readSockets()
		if err != nil && !errors.Is(err, fs.ErrNotExist) { // The kernel may lack IPv6.
			return nil, err
		}
		for _, socket := range sockets {
			if socket.St == unix.BPF_TCP_ESTABLISHED {
				flows = append(flows, history.Flow{Source: convertAddress(socket.RemAddr, socket.RemPort), Target: convertAddress(socket.LocalAddr, socket.LocalPort)})
			}
		}
	}
	return flows, nil
}

// listJournalFlows returns the attacker connections that have an open leg in the
// decoy process node.
func listJournalFlows(directory string, node lab.Node) ([]history.Flow, error) {
	paths, err := filepath.Glob(filepath.Join(directory, journal.FilePattern))
	var flows []history.Flow
	for _, path := range paths {
		open := map[uint64]history.Flow{}
		err = errors.Join(err, journal.ReadFile(path, func(entry journal.Entry) {
			if entry.Open != nil && slices.Contains(node.Decoys, entry.Open.Decoy) {
				open[entry.Leg] = history.Flow{Source: entry.Open.Source, Target: entry.Open.Target}
			} else if entry.CloseTime != 0 {
				delete(open, entry.Leg)
			}
		}))
		flows = slices.AppendSeq(flows, maps.Values(open))
	}
	return flows, err
}
