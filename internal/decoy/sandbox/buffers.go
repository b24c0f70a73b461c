package sandbox

import (
	"iter"
	"os"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy/sandbox/guest"
)

const (
	// descriptorSize is charged for each open file, socket and pipe.
	descriptorSize = 4 << 10
	// Below these counts, buffers are not measured.
	minSocketCount, minDescriptorCount = 48, 2048
)

// addBufferSizes charges the sandbox's pipes and sockets to the processes that have them open.
func (s *Sandbox) addBufferSizes(usages []processUsage) {
	var tableSize uint64
	for _, usage := range usages {
		tableSize += usage.descriptorTableSize
	}
	socketBytes := s.measureSockets()
	if socketBytes == 0 && tableSize < minDescriptorCount {
		return
	}
	// No process may have a socket open, since one can be in a message of another.
	weights, totalWeight := make([]uint64, len(usages)), uint64(0)
	pipes, totalBytes := map[[2]uint64]bool{}, uint64(0)
	for index := range usages {
		weights[index] = 1
		s.procDirectory.useEntry(usages[index].pid+"/fd", func(directory *os.File) {
			for status := range listDescriptors(directory) {
				size := uint64(descriptorSize)
				if id := [2]uint64{status.Dev, status.Ino}; status.Mode&unix.S_IFMT == unix.S_IFIFO && !pipes[id] {
					pipes[id], size = true, size+guest.GetPipeCapacity()
				} else if status.Mode&unix.S_IFMT == unix.S_IFSOCK {
					weights[index]++
				}
				usages[index].memoryBytes += size
				if totalBytes += size; totalBytes > s.options.Limits.MemoryBytes { // this bounds the work of a scan
					return
				}
			}
		})
		totalWeight += weights[index]
	}
	for index, weight := range weights {
		usages[index].memoryBytes += socketBytes / totalWeight * weight
	}
}

func listDescriptors(directory *os.File) iter.Seq[*unix.Stat_t] {
	return func(yield func(*unix.Stat_t) bool) {
		for {
			names, err := directory.Readdirnames(256)
			for _, name := range names {
				var status unix.Stat_t
				if unix.Fstatat(int(directory.Fd()), name, &status, 0) == nil && !yield(&status) {
					return
				}
			}
			if err != nil {
				return
			}
		}
	}
}

func (s *Sandbox) measureSockets() (totalBytes uint64) {
	network, err := procfs.NewFS(s.getProcPath(""))
	if err != nil {
		return 0
	}
	if counts, err := network.NetSockstat(); err != nil || counts.Used == nil || *counts.Used < minSocketCount {
		return 0
	}
	totalBytes = s.measureUnixSockets(network)
	for _, table := range []string{"tcp", "tcp6", "udp", "udp6", "udplite", "udplite6", "raw", "raw6", "netlink", "packet"} {
		content, _ := os.ReadFile(s.getProcPath("net/" + table)) // the kernel may lack the protocol
		for line := range strings.Lines(string(content)) {
			switch fields := strings.Fields(line); {
			case len(fields) < 7:
			case table == "netlink":
				totalBytes += sumNumbers(10, fields[4:6]...)
			case table == "packet":
				totalBytes += sumNumbers(10, fields[6])
			default:
				totalBytes += sumNumbers(16, strings.Split(fields[4], ":")...)
			}
		}
	}
	return totalBytes
}

// sumNumbers ignores other text, such as a table's heading.
func sumNumbers(base int, texts ...string) (sum uint64) {
	for _, text := range texts {
		number, _ := strconv.ParseUint(text, base, 64)
		sum += number
	}
	return sum
}
