package sandbox

import (
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// commandDuration is how long a replayed command is assumed to occupy its CPU.
	commandDuration = 6 * time.Millisecond
	// One CPU in reservedCPUDivisor runs no replay, and so is free for the relays and for triggers.
	reservedCPUDivisor = 8
)

// cpuAllocator confines each replayed command to one CPU, and packs the commands onto
// few CPUs. That spares the wakeups of idle CPUs, and the migrations at fork and exec.
type cpuAllocator struct {
	all unix.CPUSet
	// cpus are in order of preference.
	cpus []int

	mutex sync.Mutex
	// idleTimes holds the time from which each of cpus is assumed to be idle.
	idleTimes []time.Time
}

var getCPUAllocator = sync.OnceValue(func() *cpuAllocator {
	var all unix.CPUSet
	_ = unix.SchedGetaffinity(os.Getpid(), &all) // it fails above 1,024 CPUs, and nothing is then confined
	return newCPUAllocator(all)
})

func newCPUAllocator(all unix.CPUSet) *cpuAllocator {
	var cpus []int
	for cpu := 0; len(cpus) < all.Count(); cpu++ {
		if all.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	// Several processes on a host should prefer different CPUs.
	rand.Shuffle(len(cpus), func(i, j int) { cpus[i], cpus[j] = cpus[j], cpus[i] })
	cpus = cpus[len(cpus)/reservedCPUDivisor:]
	return &cpuAllocator{all: all, cpus: cpus, idleTimes: make([]time.Time, len(cpus))}
}

// allocateCPU returns the first idle CPU, or else the one that becomes idle first.
func (a *cpuAllocator) allocateCPU(now time.Time) (set unix.CPUSet) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(a.cpus) == 0 {
		return a.all
	}
	index := slices.IndexFunc(a.idleTimes, now.After)
	if index < 0 {
		now = slices.MinFunc(a.idleTimes, time.Time.Compare)
		index = slices.Index(a.idleTimes, now)
	}
	a.idleTimes[index] = now.Add(commandDuration)
	set.Set(a.cpus[index])
	return set
}

// placeNextProgram sets the CPUs that a yielding sandbox's next program inherits.
// A terminal or a subsystem lasts too long for one CPU to stay the right one.
func (s *Sandbox) placeNextProgram(isCommand bool) {
	s.schedulingMutex.Lock()
	defer s.schedulingMutex.Unlock()
	if !s.isYielding.Load() {
		return
	}
	cpus := getCPUAllocator().all
	if isCommand {
		cpus = getCPUAllocator().allocateCPU(time.Now())
	}
	_ = unix.SchedSetaffinity(s.process.Pid, &cpus) // fails only if the guest has exited
}
