package shell

import (
	"math/rand/v2"
	"time"

	"decoysplice/internal/protocol"
)

// PIDPlan makes process ids equal on all decoys of a session. A decoy calls
// Advance once for each KindExec, KindShell and KindSubsystem input and each
// other Submit input, and raises its last allocated PID to the result. PIDs that
// still differ are translated.
type PIDPlan struct {
	random  *rand.Rand
	lastPID int
}

// NewPIDPlan returns the plan of the session that binding describes. Its first
// PID grows with the host's uptime, so later sessions see higher PIDs.
func NewPIDPlan(binding protocol.Binding) *PIDPlan {
	const lowestPID, pidRange, pidInterval = 10_000, 3_500_000, 50 * time.Millisecond
	uptime := max(binding.StartTime.Sub(binding.BootTime), 0)
	return &PIDPlan{
		random:  rand.New(rand.NewPCG(binding.Seed, 0)),
		lastPID: lowestPID + int(uptime/pidInterval)%pidRange,
	}
}

// Advance returns the last allocated PID before the next command. The step
// exceeds the process count of a usual command, so an emulator's miscount does
// not carry over to later commands.
func (p *PIDPlan) Advance() int {
	const minimumStep, stepRange = 8, 9
	p.lastPID += minimumStep + p.random.IntN(stepRange)
	return p.lastPID
}

// PlanServerPID returns the PID of the process that a database server forks for
// the session of binding. It leaves room for the processes that create the login.
func PlanServerPID(binding protocol.Binding) int {
	const loginProcessCount = 16
	return NewPIDPlan(binding).Advance() + loginProcessCount
}
