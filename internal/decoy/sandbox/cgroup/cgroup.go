// Package cgroup limits sandboxes with control groups of version 1 or 2, which
// are always children of this process's own.
package cgroup

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// NamePrefix starts the name of each sandbox's cgroup.
	NamePrefix = "decoysplice-slot-"
	// removalInterval is the period of the search for the cgroups of crashed processes.
	// Their sandboxes outlive them until they have been saved.
	removalInterval       = 5 * time.Second
	cpuPeriodMicroseconds = 100_000
)

var createdCount atomic.Uint64

var getParents = sync.OnceValue(func() []parent {
	parents, err := findParents()
	parents = slices.DeleteFunc(parents, func(p parent) bool {
		enableErr := p.enableControllers()
		err = errors.Join(err, enableErr)
		return enableErr != nil
	})
	if !slices.ContainsFunc(parents, func(p parent) bool { return slices.Contains(p.controllers, memoryController) }) {
		slog.Warn("the memory of slots is only polled, because no memory cgroup is delegated to this process", "error", err)
	}
	for _, p := range parents {
		lockOwnership(p.directory, ownerID) // until the process exits
	}
	if len(parents) > 0 {
		go func() {
			for ; ; time.Sleep(removalInterval) {
				removeUnused(parents)
			}
		}()
	}
	return parents
})

// Prepare returns the controllers that each Group has. The first call must precede
// the start of any lasting child process.
func Prepare() (controllers []string) {
	for _, p := range getParents() {
		controllers = append(controllers, p.controllers...)
	}
	return controllers
}

// Limits bounds one Group.
type Limits struct {
	// MemoryBytes includes files in memory and the kernel's objects.
	MemoryBytes uint64
	// TaskCount includes threads.
	TaskCount uint64
	CPUCount  uint64
}

// Group is one cgroup in each delegated hierarchy, of which there may be none. It is
// safe for concurrent use.
type Group struct {
	name    string
	parents []parent

	mutex sync.Mutex
	// The weight is that of nice while boostCount is 0, and appliedNice is what the kernel has.
	nice, appliedNice, boostCount int
}

// AddProcess moves the process pid, which has no child yet, into new cgroups.
func (g *Group) AddProcess(pid int, limits Limits) error {
	const attemptCount = 3
	g.name = formatName(ownerID, createdCount.Add(1))
	g.parents = slices.DeleteFunc(slices.Clone(getParents()), func(p parent) bool { return len(p.controllers) == 0 })
	for _, p := range g.parents {
		err := g.addToHierarchy(p, pid, limits)
		// Without the lock of ownerID, another process can remove a cgroup that is still empty.
		for attempt := 1; attempt < attemptCount && (errors.Is(err, unix.ENOENT) || errors.Is(err, unix.ENODEV)); attempt++ {
			err = g.addToHierarchy(p, pid, limits)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (g *Group) addToHierarchy(p parent, pid int, limits Limits) error {
	directory := filepath.Join(p.directory, g.name)
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	for _, controller := range p.controllers {
		for _, limit := range listSettings(controller, p.version, limits) {
			err := writeValue(directory, limit.name, limit.value)
			if isIgnored := limit.isOptional && (errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.EINVAL)); err != nil && !isIgnored {
				return err
			}
		}
	}
	return writeValue(directory, "cgroup.procs", pid)
}

type setting struct {
	name  string
	value any
	// isOptional is set if the kernel can lack the file, or refuse a value above that of an ancestor.
	isOptional bool
}

func listSettings(controller string, version int, limits Limits) []setting {
	switch quota := limits.CPUCount * cpuPeriodMicroseconds; {
	case controller == pidsController:
		return []setting{{"pids.max", limits.TaskCount, false}}
	case controller == memoryController && version == 1:
		return []setting{{"memory.limit_in_bytes", limits.MemoryBytes, false}, {"memory.memsw.limit_in_bytes", limits.MemoryBytes, true}}
	case controller == memoryController:
		return []setting{{"memory.max", limits.MemoryBytes, false}, {"memory.swap.max", 0, true}}
	case version == 1:
		return []setting{{"cpu.cfs_quota_us", quota, true}}
	default:
		return []setting{{"cpu.max", fmt.Sprint(quota, " ", cpuPeriodMicroseconds), true}}
	}
}

// SetNice gives the whole group the CPU weight of one program with nice.
func (g *Group) SetNice(nice int) {
	g.updateWeight(func() { g.nice = nice })
}

// BoostWeight suspends the effect of SetNice until the result is called.
func (g *Group) BoostWeight() (endBoost func()) {
	g.updateWeight(func() { g.boostCount++ })
	return func() { g.updateWeight(func() { g.boostCount-- }) }
}

func (g *Group) updateWeight(change func()) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	change()
	nice := g.nice
	if g.boostCount > 0 {
		nice = 0
	}
	if nice == g.appliedNice {
		return
	}
	g.appliedNice = nice
	for _, p := range g.parents {
		// A write fails only after Remove.
		switch directory := filepath.Join(p.directory, g.name); {
		case !slices.Contains(p.controllers, cpuController):
		case p.version == 1:
			_ = writeValue(directory, "cpu.shares", int(1024/math.Pow(1.25, float64(nice))))
		default:
			_ = writeValue(directory, "cpu.weight.nice", nice)
		}
	}
}

// Remove follows the exit of the group's processes.
func (g *Group) Remove() (err error) {
	for _, p := range g.parents {
		directory := filepath.Join(p.directory, g.name)
		if removeErr := unix.Rmdir(directory); removeErr != nil && !errors.Is(removeErr, unix.ENOENT) {
			err = errors.Join(err, fmt.Errorf("remove the cgroup %s: %w", directory, removeErr))
		}
	}
	return err
}
