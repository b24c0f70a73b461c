package checker

import (
	"maps"
	"slices"
	"strings"

	"decoysplice/internal/bench/history"
	"decoysplice/internal/bench/timing"
)

// removeComment returns command without a trailing shell comment. A workload
// uses comments to make rules treat equal commands differently.
func removeComment(command string) string {
	command, _, _ = strings.Cut(command, " # ")
	return command
}

// getClass names the commands whose latencies are comparable with c's.
func (c *command) getClass(protocol string) string {
	if c.step.Shell != "" {
		protocol += " pty"
	}
	return protocol + ": " + removeComment(c.step.GetCommand())
}

// compareTimings runs every timing test for which the workload has samples.
func (c *checker) compareTimings() {
	commands := map[string]*timing.CommandLatencies{}
	sessions := map[string]*timing.SessionLatencies{}
	for number, s := range c.sessions {
		if s.isFaulted {
			continue
		}
		c.collectCommandLatencies(commands, s, number)
		if s.flag == nil && s.Escalates && c.workload.GetWindow().Contains(s.EscalateTime) {
			collectSessionLatencies(sessions, s)
		}
	}
	for _, class := range slices.Sorted(maps.Keys(commands)) {
		c.report.Timing = append(c.report.Timing, commands[class].RunTests(class)...)
	}
	for _, classes := range slices.Sorted(maps.Keys(sessions)) {
		c.report.Timing = append(c.report.Timing, sessions[classes].RunTests()...)
	}
}

func (c *checker) collectCommandLatencies(byClass map[string]*timing.CommandLatencies, s *session, sessionNumber int) {
	for _, command := range s.getMainTrace().commands {
		if command.Kind != history.KindCommand || command.owner == nil || command.step.Escalate || !c.workload.GetWindow().Contains(command.SendTime) {
			continue
		}
		class := command.getClass(s.getMainTrace().getProtocol())
		if byClass[class] == nil {
			byClass[class] = &timing.CommandLatencies{}
		}
		group := &byClass[class].Unvoted
		if command.isAnsweredByFull() {
			group = &byClass[class].Full
		} else if command.step.Risky {
			group = &byClass[class].Voted
		}
		*group = append(*group, timing.Sample{Session: sessionNumber, Milliseconds: convertToMilliseconds(command.Latency)})
	}
}

// collectSessionLatencies groups sessions by their commands after the first. A
// session whose first command escalates ran all the others on a full machine.
func collectSessionLatencies(byCommands map[string]*timing.SessionLatencies, s *session) {
	t := s.getMainTrace()
	trigger := t.findTrigger()
	if trigger == nil || !trigger.isAnsweredByFull() {
		return
	}
	var classes []string
	var latencies []float64
	for _, command := range t.commands[1:] {
		classes = append(classes, command.getClass(t.getProtocol()))
		latencies = append(latencies, convertToMilliseconds(command.Latency))
	}
	key := strings.Join(classes, "\n")
	if byCommands[key] == nil {
		byCommands[key] = &timing.SessionLatencies{}
	}
	if group := byCommands[key]; trigger.index == 0 {
		group.BornOnFull = append(group.BornOnFull, latencies)
	} else {
		group.Subject, group.HandedOff = s.Script, append(group.HandedOff, latencies)
	}
}
