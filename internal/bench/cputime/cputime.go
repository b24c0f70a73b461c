// Package cputime measures the CPU time of process trees.
package cputime

import (
	"fmt"
	"sync"

	"github.com/prometheus/procfs"
)

// ticksPerSecond is USER_HZ, which is 100 on every Linux architecture that Go supports.
const ticksPerSecond = 100

// Meter adds up the user and system time that process trees use between its first
// and last sample. Its zero value is ready, and it is safe for concurrent use.
type Meter struct {
	mutex sync.Mutex
	// previousTicks is nil before the first sample.
	previousTicks map[int]int
	roleTicks     map[string]int
}

// TakeSample measures the tree of each process in roles, which maps a PID to its
// role. The time that a process uses after its last sample is not counted.
func (m *Meter) TakeSample(roles map[int]string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	ticks, err := readTreeTicks(roles)
	if err != nil {
		return err
	}
	if m.previousTicks == nil {
		m.previousTicks, m.roleTicks = ticks, map[string]int{}
	}
	for pid, total := range ticks {
		m.roleTicks[roles[pid]] += max(total-m.previousTicks[pid], 0)
	}
	m.previousTicks = ticks
	return nil
}

// GetSeconds returns the measured time by role.
func (m *Meter) GetSeconds() map[string]float64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	seconds := map[string]float64{}
	for role, ticks := range m.roleTicks {
		seconds[role] = float64(ticks) / ticksPerSecond
	}
	return seconds
}

// readTreeTicks returns the time of each live key of roots with its descendants,
// those that have been reaped included.
func readTreeTicks(roots map[int]string) (map[int]int, error) {
	processes, err := procfs.AllProcs()
	if err != nil {
		return nil, fmt.Errorf("list processes: %w", err)
	}
	stats := map[int]procfs.ProcStat{}
	for _, process := range processes {
		if stat, err := process.Stat(); err == nil { // Otherwise the process has just exited.
			stats[process.PID] = stat
		}
	}
	ticks := map[int]int{}
	for pid, stat := range stats {
		for pid != 0 && roots[pid] == "" {
			pid = stats[pid].PPID
		}
		if pid != 0 {
			ticks[pid] += int(stat.UTime+stat.STime) + stat.CUTime + stat.CSTime
		}
	}
	return ticks, nil
}
