package bash

import (
	"slices"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
	"mvdan.cc/sh/v3/syntax"

	"decoysplice/internal/decoy/emulator/shell/kernel"
	"decoysplice/internal/decoy/emulator/shell/text"
	"decoysplice/internal/decoy/emulator/shell/vfs"
)

// job is a background command of an interactive shell.
type job struct {
	number    int
	command   string
	directory text.Text
	// last is the final stage of the job's pipeline.
	last *kernel.Process
}

func (s *interpreter) startJob(statement *syntax.Stmt) {
	// Any other command races with the shell, so its effects have no fixed order.
	call, _ := statement.Cmd.(*syntax.CallExpr)
	s.RequireSupport(call != nil && len(call.Args) > 1 && call.Args[0].Lit() == "sleep")
	s.MarkPersistent()
	files := s.Files
	if !s.hasJobControl {
		files[kernel.Stdin] = newFixedInput(text.Text{})
	}
	processes := s.startPipeline(s.listStages(statement), files)
	s.createGroup(processes)
	last := processes[len(processes)-1]
	last.IsJob = true
	if s.status, s.backgroundPID = 0, last.PID; s.hasJobControl {
		number := 1
		if len(s.jobs) > 0 {
			number += s.jobs[len(s.jobs)-1].number
		}
		s.jobs = append(s.jobs, &job{number, s.formatCommand(statement), s.logicalPath, last})
		s.printToTerminal(text.Format("[%d] %s\n", number, kernel.FormatPID(last.PID)))
	}
	s.Yield()
}

// formatCommand prints statement as bash does in a job notice.
func (s *interpreter) formatCommand(statement *syntax.Stmt) string {
	var words []string
	switch command := statement.Cmd.(type) {
	case nil:
	case *syntax.BinaryCmd:
		words = []string{s.formatCommand(command.X), command.Op.String(), s.formatCommand(command.Y)}
	case *syntax.CallExpr:
		for _, assignment := range command.Assigns {
			words = append(words, s.getSourceText(assignment))
		}
		for _, word := range command.Args {
			words = append(words, s.getSourceText(word))
		}
	default:
		words = []string{s.getSourceText(command)}
	}
	for _, redirection := range statement.Redirs {
		operator := redirection.Op.String()
		if redirection.N != nil && redirection.N.Value != "1" {
			operator = redirection.N.Value + operator
		} else if redirection.Op == syntax.DplOut {
			operator = "1" + operator
		}
		if redirection.Op != syntax.DplOut {
			operator += " "
		}
		words = append(words, operator+s.getSourceText(redirection.Word))
	}
	return strings.Join(words, " ")
}

func (s *interpreter) reportFinishedJobs() {
	jobs := s.jobs
	s.jobs = nil
	for index, listed := range jobs {
		state := "Done"
		switch last := listed.last; {
		case !last.HasExited:
			s.jobs = append(s.jobs, listed)
			continue
		case last.Signal != "":
			name := unix.SignalNum("SIG" + last.Signal).String()
			state = strings.ToUpper(name[:1]) + name[1:]
		case last.Status != 0:
			state = "Exit " + strconv.Itoa(last.Status)
		}
		suffix := text.Format("  (wd: %s)\n(wd now: %s)", s.abbreviateHome(listed.directory), s.abbreviateHome(s.logicalPath))
		if listed.directory.Data == s.logicalPath.Data {
			suffix = text.Text{}
		}
		s.printToTerminal(text.Format("[%d]%c  %-24s%s%s\n", listed.number, "+- "[min(len(jobs)-1-index, 2)], state, listed.command, suffix))
	}
}

// signalOptions maps the supported options of kill to signal names.
var signalOptions = map[string]string{"-0": "", "-9": "KILL", "-KILL": "KILL", "-15": "TERM", "-TERM": "TERM"}

func (s *interpreter) runKill(arguments []text.Text) int {
	signal := "TERM"
	if len(arguments) > 0 && strings.HasPrefix(arguments[0].Data, "-") {
		var isKnown bool
		signal, isKnown = signalOptions[arguments[0].Data]
		s.RequireSupport(isKnown)
		arguments = arguments[1:]
	}
	if len(arguments) == 0 {
		s.WriteStream(kernel.Stderr, text.New("kill: usage: kill [-s sigspec | -n signum | -sigspec] pid | jobspec ... or kill -l [sigspec]\n"))
		return statusUsage
	}
	status := 1
	for _, target := range arguments {
		if s.SpendBudget(kernel.StepCost) {
			status = min(status, s.signalProcess(target, signal))
		}
	}
	return status
}

// signalProcess only checks that target exists if signal is empty.
func (s *interpreter) signalProcess(target text.Text, signal string) (status int) {
	pid, err := strconv.ParseInt(target.Data, 10, 32)
	s.RequireSupport(!strings.ContainsAny(target.Data, "%+- ") && !strings.HasPrefix(target.Data, "0"))
	if target.Data == "" {
		return s.fail(1, "kill: `': not a pid or valid job spec")
	} else if err != nil {
		return s.fail(1, "kill: %s: arguments must be process or job IDs", target)
	}
	table := s.ListProcessStatuses()
	switch index := slices.IndexFunc(table, func(p kernel.ProcessStatus) bool { return p.PID == int(pid) }); {
	case index < 0:
		err = syscall.ESRCH
	case s.Account.UID != 0 && s.Account.UID != table[index].UID:
		err = syscall.EPERM
	case signal != "":
		// bash reports the death of a job at a moment that depends on scheduling.
		s.RequireSupport(table[index].Name == "sleep" && table[index].Terminal == "?" && signal == "TERM")
		s.RequireSupport(!s.IsForeignJob(int(pid))) // No delta describes its end.
		for _, p := range s.ListProcesses() {
			if p.PID == int(pid) && (signal == "KILL" || p.Parent != nil || p.Terminal == nil) {
				p.Kill(signal)
			}
		}
	}
	if err != nil {
		return s.fail(1, "kill: (%s) - %s", target, vfs.DescribeError(err))
	}
	return 0
}
