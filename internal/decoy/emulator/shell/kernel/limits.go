package kernel

import (
	"sync/atomic"
	"time"
)

const (
	// inputBudget bounds the work that one input causes, in bytes processed.
	inputBudget = 512 << 20
	// StepCost is the charge for a command, or for a file that a program visits.
	StepCost = 16 << 10
	// startCountLimit escalates an input whose replay would outlast a hold, since real forks take far longer.
	startCountLimit = 500
	// runTimeLimit ends work that is slower than its charge, before the host's
	// watchdog takes it for a hang.
	runTimeLimit = 2 * time.Second
	// stepTimeLimit is the most that one step counts for, so that a pause of the host refuses nothing.
	stepTimeLimit = 500 * time.Millisecond

	// memoryLimit bounds what the processes of one session hold. Beyond
	// reservedMemory, they take it from sharedMemoryLimit, which is for all sessions.
	memoryLimit       = 32 << 20
	reservedMemory    = 1 << 20
	sharedMemoryLimit = 256 << 20
	// reservedChangeSize is the part of the unreported changes that does not count as memory. An upload stays below it.
	reservedChangeSize = 4 << 20
)

var sharedMemory atomic.Int64

// usage is what a session has used of its limits.
type usage struct {
	// budget is the work that is left for the current input, in bytes.
	budget int
	// startCount is the number of processes that the current input has started.
	startCount int
	// runTime is the duration of the current Run, up to stepTime.
	runTime  time.Duration
	stepTime time.Time
	// sharedSize is the session's part of sharedMemory.
	sharedSize int
}

// ResetBudget grants the work for a new input.
func (s *System) ResetBudget() { s.budget, s.startCount = inputBudget, 0 }

// GetBudget returns the cost that SpendBudget still accepts.
func (s *System) GetBudget() int { return s.budget }

// SpendBudget must precede work of the given cost. It kills the process if the
// budget is exhausted, and reports whether it is alive.
func (p *Process) SpendBudget(cost int) bool {
	elapsed := time.Since(p.stepTime)
	p.runTime, p.stepTime = p.runTime+min(elapsed, stepTimeLimit), p.stepTime.Add(elapsed)
	if p.Task.Yield(p.stepTime) {
		p.stepTime = time.Now()
	}
	isOverdue := p.runTime > runTimeLimit && p.IsAlive() && (p.isInCommand || !p.readsCommands)
	if p.budget -= cost; p.budget < 0 || isOverdue {
		p.Abort()
	}
	return p.IsAlive()
}

// Abort ends a command that exceeds a limit of the emulator.
func (p *Process) Abort() {
	p.MarkUnsupported()
	if !p.isInCommand {
		p.Kill("KILL")
	}
}

// HasMemory reports whether the session's processes may hold size more bytes.
func (s *System) HasMemory(size int) bool {
	size += s.Changes.MemorySize + int(max(s.FileSystem.GetPendingSize()-reservedChangeSize, 0))
	for _, p := range s.processes {
		size += p.MemorySize + p.VariableSize
		if queue, ok := p.heldFiles[Stdin].(*Queue); ok && queue.isPipe {
			size += queue.size
		}
	}
	return s.resizeSharedMemory(max(min(size, memoryLimit)-reservedMemory, 0)) && size <= memoryLimit
}

func (s *System) resizeSharedMemory(size int) (fits bool) {
	growth := size - s.sharedSize
	s.sharedSize = size
	if growth != 0 {
		sharedMemory.Add(int64(growth))
	}
	return size == 0 || sharedMemory.Load() <= sharedMemoryLimit
}

// ReserveMemory must precede an allocation of size bytes that p can hold while it
// waits. It ends the command if they are not available, and reports whether p is alive.
func (p *Process) ReserveMemory(size int) bool {
	if p.IsAlive() && !p.HasMemory(size) {
		p.Abort()
	}
	p.MemorySize += size
	return p.IsAlive()
}

// GrowBuffer is ReserveMemory for a reused buffer, of which *capacity bytes are already reserved.
func (p *Process) GrowBuffer(capacity *int, size int) bool {
	growth := size - *capacity
	if growth <= 0 {
		return p.IsAlive()
	}
	*capacity = size
	return p.ReserveMemory(growth)
}
