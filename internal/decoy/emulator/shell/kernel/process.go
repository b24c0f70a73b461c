package kernel

import (
	"cmp"
	"iter"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"decoysplice/internal/base/stack"
	"decoysplice/internal/decoy/emulator/shell/text"
	"decoysplice/internal/decoy/emulator/shell/vfs"
)

const (
	processCountLimit = 128
	// sleepTimeLimit bounds the time for which sleeps delay the replies of one
	// session, because each replay takes that time again.
	sleepTimeLimit = 200 * time.Millisecond
)

// Process is an emulated process.
type Process struct {
	*System
	PID int
	// Parent is nil for the program of a channel, which leads a session.
	Parent    *Process
	StartTime time.Time
	Arguments []text.Text
	// Environment holds the NAME=value pairs of the last Exec.
	Environment []text.Text
	Files       [3]File
	Directory   *vfs.Node
	// Terminal is the controlling terminal, if any.
	Terminal *Terminal
	// GroupID is the process group.
	GroupID int
	// IsJob is true if the parent does not wait for the process.
	IsJob bool
	// MemorySize is the sum of ReserveMemory, less what the process has freed.
	// VariableSize is the memory of its shell's variables.
	MemorySize, VariableSize int

	// Status is the value of $? once HasExited is true.
	Status    int
	HasExited bool
	// Signal names the signal that killed the process. From then on its reads,
	// writes and waits return at once, so that its function returns.
	Signal string

	// heldFiles keeps pipes open. Unlike Files, it ignores a builtin's redirections.
	heldFiles [3]File
	owner     Owner
	// readsCommands is set by ServeCommands, and isInCommand during RunCommand.
	readsCommands, isInCommand bool
	// outlivesCommand is true for a background job of an earlier command.
	outlivesCommand bool
	isReady         func() bool
	resume          func() (struct{}, bool)
	yield           func(struct{}) bool
	// isInShortSleep is true during a sleep that delays a reply within sleepTimeLimit.
	isInShortSleep bool
	// sleepEndTime is that of the latest sleep.
	sleepEndTime time.Time
}

// RaiseLastPID makes later PIDs exceed pid.
func (s *System) RaiseLastPID(pid int) {
	s.firstPID, s.lastPID = cmp.Or(s.firstPID, pid), max(s.lastPID, pid)
}

// ListProcesses returns the session's live processes in the order of their PIDs.
func (s *System) ListProcesses() []*Process { return slices.Clone(s.processes) }

// Start adds p to the process table. A later Run calls main.
func (s *System) Start(p *Process, main func(*Process) int) *Process {
	s.lastPID++
	s.startCount++
	s.EscalateUnless(s.startCount <= startCountLimit)
	p.System, p.PID, p.StartTime, p.heldFiles, p.owner = s, s.lastPID, time.Now(), p.Files, s.owner
	if p.GroupID == 0 {
		p.GroupID = p.PID
	}
	s.RequireSupport(len(s.processes) < processCountLimit)
	if s.isRefusing {
		p.Kill("KILL")
		p.recordExit(0)
		return p
	}
	// The coroutine needs no stop function: Close kills and resumes it.
	p.resume, _ = iter.Pull(func(yield func(struct{}) bool) {
		stack.Grow()
		status := 0
		defer func() { p.recordExit(status) }()
		if p.yield = yield; p.IsAlive() {
			status = main(p)
		}
	})
	s.processes = append(s.processes, p)
	return p
}

func (p *Process) recordExit(status int) {
	p.Status, p.HasExited = status&0xff, true
	p.Arguments, p.Environment, p.resume, p.yield = nil, nil, nil, nil // a child may still refer to p
	if p.Signal != "" {
		p.Status = 128 + int(unix.SignalNum("SIG"+p.Signal))
	}
	p.processes = slices.DeleteFunc(p.processes, func(other *Process) bool { return other == p })
}

// Run resumes processes until all of them wait.
func (s *System) Run() {
	s.runCount++
	s.runTime, s.stepTime = 0, time.Now()
	defer s.HasMemory(0) // returns the shared memory that was freed
	for hasProgress := true; hasProgress; {
		hasProgress = false
		for _, p := range s.ListProcesses() {
			if p.isRunnable() && (!s.isRefusing || p.owner == s.owner) {
				s.SetOwner(p.owner)
				p.isReady, hasProgress, s.running = nil, true, p
				p.resume()
				s.running = nil
			}
		}
		if !hasProgress && s.isRefusing {
			s.finishRefusal()
			hasProgress = true
		}
	}
}

func (p *Process) isRunnable() bool { return p.isReady == nil || !p.IsAlive() || p.isReady() }

// Fork starts a child that has files as its standard streams.
func (p *Process) Fork(files [3]File, main func(*Process) int) *Process {
	child := &Process{Parent: p, Arguments: p.Arguments, Files: files, Directory: p.Directory, Terminal: p.Terminal, GroupID: p.GroupID, VariableSize: p.VariableSize}
	return p.Start(child, main)
}

// ReleaseReplacedFiles closes the pipes that a redirection has replaced for the rest of p's life.
func (p *Process) ReleaseReplacedFiles() { p.heldFiles = p.Files }

// Exec replaces the program that ps shows. It then yields, so that all stages of
// a pipeline have their names before any of them runs.
func (p *Process) Exec(arguments, environment []text.Text) {
	p.Arguments, p.Environment, p.heldFiles = arguments, environment, p.Files
	p.Yield()
}

// Yield lets every other process that is ready run once.
func (p *Process) Yield() {
	if p.IsAlive() {
		p.yield(struct{}{})
	}
}

// WaitUntil blocks until isReady returns true, and reports whether p is alive.
func (p *Process) WaitUntil(isReady func() bool) bool {
	if p.IsAlive() && !isReady() {
		p.isReady = isReady
		p.Yield()
	}
	return p.IsAlive()
}

// WaitForExit returns the exit status of child.
func (p *Process) WaitForExit(child *Process) int {
	p.WaitUntil(func() bool { return child.HasExited })
	return child.Status
}

// Sleep blocks for duration. Past sleepTimeLimit it first escalates, so that a
// full machine runs the command from its start.
func (p *Process) Sleep(duration time.Duration) {
	// A replay omits idle time, so a background job follows the inputs' original times.
	getTime := p.FileSystem.GetTime
	if p.delaysReply() {
		p.EscalateUnless(duration <= sleepTimeLimit-p.sleepTime)
		if duration <= sleepTimeLimit-p.sleepTime {
			p.isInShortSleep = true
			defer func() { p.isInShortSleep = false }()
		}
		p.sleepTime, getTime = min(p.sleepTime+duration, sleepTimeLimit), time.Now
	}
	endTime, timer := getTime().Add(duration), time.AfterFunc(duration, p.wake)
	defer timer.Stop()
	p.sleepEndTime = endTime
	// The end of a Run sends and commits the output, so the host's load must not decide whether a sleep spans one.
	startRunCount := p.runCount
	p.WaitUntil(func() bool {
		remainder := endTime.Sub(getTime())
		if remainder > 0 {
			timer.Reset(remainder)
		}
		return remainder <= 0 && (duration == 0 || p.runCount != startRunCount)
	})
}

// HasShortSleep reports whether a reply waits for a sleep that has not escalated.
func (s *System) HasShortSleep() bool {
	return slices.ContainsFunc(s.processes, func(p *Process) bool { return p.isInShortSleep })
}

// delaysReply reports whether a parent waits for p, or a reader for the end of its output.
func (p *Process) delaysReply() bool {
	return !p.IsJob || slices.ContainsFunc([]int{Stdin, Stdout, Stderr}, func(descriptor int) bool {
		switch p.Files[descriptor].(type) {
		case DiskFile, *Queue:
			return false
		default:
			return !p.IsTerminal(descriptor)
		}
	})
}

// IsAlive reports whether the process was not killed, and its command not refused.
func (p *Process) IsAlive() bool {
	return p.Signal == "" && (!p.isInCommand || !p.isRefusing || p.owner != p.System.owner)
}

// Kill terminates the process with signal, a name without the SIG prefix.
func (p *Process) Kill(signal string) {
	if p.Signal == "" && !p.HasExited {
		p.Signal = signal
	}
}

// SignalGroup kills the processes of the group groupID.
func (s *System) SignalGroup(groupID int, signal string) {
	for _, p := range s.processes {
		if p.GroupID == groupID {
			p.Kill(signal)
		}
	}
}

// GetName returns the name of the program.
func (p *Process) GetName() string { return strings.TrimPrefix(path.Base(p.Arguments[0].Data), "-") }

// Getenv returns the value of an environment variable.
func (p *Process) Getenv(name string) text.Text {
	for _, pair := range p.Environment {
		if strings.HasPrefix(pair.Data, name+"=") {
			return pair.SliceFrom(len(name) + 1)
		}
	}
	return text.Text{}
}

// FormatPID returns pid as a field. PIDs 0 and 1 are equal on all hosts.
func FormatPID(pid int) text.Text {
	if pid <= 1 {
		return text.New(strconv.Itoa(pid))
	}
	return text.NewField(text.PID, strconv.Itoa(pid))
}
