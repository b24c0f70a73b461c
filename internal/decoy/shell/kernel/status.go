package kernel

import (
	"slices"

	"decoysplice/internal/decoy/shell/profile"
	"decoysplice/internal/decoy/shell/text"
)

// ProcessStatus is what /proc shows about a daemon or a session's process.
type ProcessStatus struct {
	profile.Daemon
	// Command is CommandLine with its fields.
	Command text.Text
}

// memoryUseKiB holds typical virtual and resident sizes. They are shown as gauges.
var memoryUseKiB = map[string][2]int{"bash": {4204, 3200}, "ps": {8120, 4320}, "grep": {3332, 1500}, "awk": {6400, 3100}, "": {2500, 1340}}

// ListProcessStatuses returns the process table as p sees it, in the order of PIDs.
func (p *Process) ListProcessStatuses() []ProcessStatus {
	var statuses []ProcessStatus
	for _, daemon := range p.Profile.Daemons {
		statuses = append(statuses, ProcessStatus{daemon, text.New(daemon.CommandLine)})
	}
	for _, process := range p.processes {
		statuses = append(statuses, process.getStatus(process == p))
	}
	slices.SortStableFunc(statuses, func(a, b ProcessStatus) int { return a.PID - b.PID })
	return statuses
}

func (p *Process) getStatus(isRunning bool) ProcessStatus {
	const pageKiB, residentSpread = 4, 47
	memory, ok := memoryUseKiB[p.GetName()]
	if !ok {
		memory = memoryUseKiB[""]
	}
	status := profile.Daemon{
		UID: p.Account.UID, PID: p.PID, ParentPID: 1, VirtualKiB: memory[0], ResidentKiB: memory[1] + p.PID*p.PID%residentSpread*pageKiB,
		Terminal: p.Terminal.GetName(), State: "S", StartDelay: p.StartTime.Sub(p.Binding.BootTime), Name: p.GetName(),
	}
	if isRunning {
		status.State = "R"
	}
	if p.Parent == nil {
		status.State += "s"
	} else if !p.Parent.HasExited {
		status.ParentPID = p.Parent.PID
	}
	if p.Terminal != nil && p.Terminal.ForegroundID == p.GroupID {
		status.State += "+"
	}
	return ProcessStatus{status, text.Join(p.Arguments, " ")}
}
