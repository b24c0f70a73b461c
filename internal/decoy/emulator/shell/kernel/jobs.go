package kernel

import (
	"slices"

	"decoysplice/internal/decoy/emulator/shell/text"
	"decoysplice/internal/decoy/statedelta"
)

// RecordJobs follows the end of the connection. It describes the background jobs that survive that.
func (s *System) RecordJobs() {
	for _, p := range s.processes {
		arguments := text.Join(p.Arguments, " ").Data
		if !p.IsJob || !p.IsAlive() || p.sleepEndTime.IsZero() || len(arguments) > statedelta.PathSizeLimit {
			continue
		}
		job := statedelta.Operation{Kind: statedelta.AddJob, User: s.Account.Name, PID: uint32(p.PID), Data: []byte(arguments), StartTime: p.StartTime, EndTime: p.sleepEndTime}
		job.UID = uint32(s.Account.UID)
		s.RunSilently(func() { s.FileSystem.Record(job) })
	}
}

// listForeignJobs returns the running jobs of other connections.
func (s *System) listForeignJobs() (statuses []ProcessStatus) {
	for _, job := range s.foreignJobs {
		if !s.FileSystem.GetTime().Before(job.EndTime) {
			continue
		}
		orphan := Process{System: s, PID: int(job.PID), Parent: &Process{HasExited: true}, StartTime: job.StartTime, Arguments: []text.Text{text.New("sleep")}}
		status := orphan.getStatus(0, false)
		status.UID, status.Command = int(job.UID), text.New(string(job.Data))
		statuses = append(statuses, status)
	}
	return statuses
}

// IsForeignJob reports whether another connection has started the process pid.
func (s *System) IsForeignJob(pid int) bool {
	return slices.ContainsFunc(s.listForeignJobs(), func(job ProcessStatus) bool { return job.PID == pid })
}
