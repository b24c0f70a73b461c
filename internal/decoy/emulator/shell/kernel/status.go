package kernel

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"decoysplice/internal/decoy/emulator/shell/profile"
	"decoysplice/internal/decoy/emulator/shell/text"
	"decoysplice/internal/decoy/hostmodel"
)

// ProcessStatus is what /proc shows about a daemon or a session's process.
type ProcessStatus struct {
	profile.Daemon
	// Command is CommandLine with its fields.
	Command text.Text
}

// memoryUseKiB holds typical virtual and resident sizes. They are shown as gauges.
var memoryUseKiB = map[string][2]int{"bash": {4204, 3200}, "ps": {8120, 4320}, "grep": {3332, 1500}, "awk": {6400, 3100}, "": {2500, 1340}}

// ListProcessStatuses returns the process table as p sees it, oldest first.
func (p *Process) ListProcessStatuses() []ProcessStatus {
	var statuses []ProcessStatus
	for _, daemon := range p.Profile.ListDaemons(p.Identity.Host) {
		statuses = append(statuses, ProcessStatus{daemon, text.New(daemon.CommandLine)})
	}
	statuses = p.addServerProcesses(statuses)
	serverPID := 1
	servers := p.listServers()
	for index, server := range servers {
		server.PID, server.StartDelay = p.firstPID-len(servers)+index, p.Binding.StartTime.Sub(p.Binding.BootTime)
		for p.IsForeignJob(server.PID) {
			server.PID -= len(servers)
		}
		if index > 0 {
			server.ParentPID = serverPID
		}
		statuses, serverPID = append(statuses, ProcessStatus{server, text.New(server.CommandLine)}), server.PID
	}
	for _, process := range p.processes {
		statuses = append(statuses, process.getStatus(serverPID, process == p))
	}
	if jobs := p.listForeignJobs(); len(jobs) > 0 {
		statuses = append(statuses, jobs...)
		slices.SortStableFunc(statuses, func(a, b ProcessStatus) int { return a.PID - b.PID })
	}
	return statuses
}

// addServerProcesses inserts the processes behind the other ports of the address.
func (s *System) addServerProcesses(statuses []ProcessStatus) []ProcessStatus {
	for _, process := range s.Identity.ListServerProcesses(s.Binding.Listeners) {
		daemon := profile.Daemon{
			PID: process.PID, ParentPID: process.ParentPID, VirtualKiB: process.VirtualKiB, ResidentKiB: process.ResidentKiB,
			Terminal: "?", State: process.State, StartDelay: hostmodel.ServerStartDelay, Name: process.Name, CommandLine: process.CommandLine,
		}
		if index := slices.IndexFunc(s.Profile.Accounts, func(account profile.Account) bool { return account.Name == process.User }); index >= 0 {
			daemon.UID = s.Profile.Accounts[index].UID
		}
		index, _ := slices.BinarySearchFunc(statuses, daemon.PID, func(status ProcessStatus, pid int) int { return status.PID - pid })
		statuses = slices.Insert(statuses, index, ProcessStatus{daemon, text.New(daemon.CommandLine)})
	}
	return statuses
}

// listServers returns the sshd processes of this connection, parents first.
func (s *System) listServers() []profile.Daemon {
	var terminals []string
	for _, p := range s.processes {
		if p.Parent == nil && p.Terminal != nil {
			terminals = append(terminals, p.Terminal.GetName())
		}
	}
	var servers []profile.Daemon
	for _, server := range s.Profile.SessionDaemons {
		if strings.HasSuffix(server.CommandLine, " [priv]") {
			continue
		}
		if strings.Contains(server.CommandLine, "@") {
			if server.UID, server.State = 0, "Ss"; s.Account.UID != 0 {
				server.CommandLine = "sshd: " + s.Account.Name + " [priv]"
				servers = append(servers, server)
				server.UID, server.State = s.Account.UID, "S"
			}
			server.CommandLine = "sshd: " + s.Account.Name + "@" + cmp.Or(strings.Join(terminals, ","), "notty")
		}
		servers = append(servers, server)
	}
	return servers
}

func (p *Process) getStatus(serverPID int, isRunning bool) ProcessStatus {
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
	if niceness, _ := strconv.Atoi(p.Profile.GetString(profile.PrefixOutput + "nice")); niceness > 0 {
		status.State += "N"
	} else if niceness < 0 {
		status.State += "<"
	}
	if p.Parent == nil {
		status.State, status.ParentPID = status.State+"s", serverPID
	} else if !p.Parent.HasExited {
		status.ParentPID = p.Parent.PID
	}
	if p.Terminal != nil && p.Terminal.ForegroundID == p.GroupID {
		status.State += "+"
	}
	return ProcessStatus{status, text.Join(p.Arguments, " ")}
}
