package kernel

import (
	"regexp/syntax"
	"slices"
	"strings"

	"decoysplice/internal/decoy/emulator/shell/text"
	"decoysplice/internal/protocol"
)

// A command that the emulator cannot reproduce is refused as a whole:
//
//  1. MarkUnsupported kills the command's processes.
//  2. Once they have returned, Run reverts all changes since the last Commit.
//  3. The owner replaces the command's output with the failure of a fork.
//
// Changes are committed as soon as the attacker can have seen them, through
// output or on another channel. A command that fails after that has run up to
// the failure, as on a real server.

// Owner is the channel that started a process.
type Owner interface {
	// AddReplyFlags sets flags on the current reply.
	AddReplyFlags(flags protocol.Flags)
	// KeepOutput excludes the output so far from a later Refuse.
	KeepOutput()
	// HasOpaqueInput reports whether the owner has received stdin that no rule has seen.
	HasOpaqueInput() bool
	// GetCommand returns the owner's record of its running command.
	GetCommand() *Command
	// Refuse replaces the output since KeepOutput with an Unsupported failure, whose Command is description.
	Refuse(description string, failure Failure)
}

// Failure is what the attacker sees of a refused command.
type Failure struct {
	Status int
	// Text is a line of stderr. If it is empty, bash fails to fork.
	Text string
}

// forkFailure has the status of a command for which bash could not create a process.
var forkFailure = Failure{Status: 254}

// SetOwner attributes the following changes and new processes to owner.
func (s *System) SetOwner(owner Owner) {
	if s.owner != owner {
		s.owner = owner
		s.Commit()
	}
}

// Commit makes the changes and the output so far permanent, unless they are being refused.
func (s *System) Commit() {
	if s.isRefusing {
		return
	}
	s.Changes.Commit()
	if s.FileSystem.CommitOperations(); s.owner != nil {
		s.owner.KeepOutput()
	}
}

func (s *System) rollBack() {
	s.Changes.Rollback()
	s.FileSystem.DiscardOperations()
}

// MarkUnsupported refuses the current command, whose reply may differ from the full machine's.
func (s *System) MarkUnsupported() { s.refuseCommand(forkFailure) }

// MarkDiskFull implements vfs.Environment.
func (s *System) MarkDiskFull() {
	name := "bash"
	if s.running != nil {
		name = s.running.GetName()
	}
	s.refuseCommand(Failure{Status: 1, Text: name + ": write error: No space left on device"})
}

func (s *System) refuseCommand(failure Failure) {
	if s.silence != notSilent {
		s.silence = silentlyRefused
		return
	} else if s.owner == nil || s.isRefusing {
		return
	}
	s.isRefusing, s.failure = true, failure
	for _, p := range s.processes {
		if p.owner == s.owner && p.isReady == nil && p.belongsToEarlierJob() {
			s.owner.GetCommand().isRunning = false // The refusal may be the job's.
		}
		if p.owner == s.owner && !p.readsCommands && !p.outlivesCommand {
			p.Kill("KILL")
		}
	}
}

// RequireSupport calls MarkUnsupported unless isSupported is true.
func (s *System) RequireSupport(isSupported bool) {
	if !isSupported {
		s.MarkUnsupported()
	}
}

// CheckSupport calls MarkUnsupported if the persona lists input as not reproduced.
func (s *System) CheckSupport(input string) { s.RequireSupport(!s.Profile.IsUnsupported(input)) }

// EscalateUnless escalates unless isExact is true, but refuses nothing. It
// is for output that is true although the full machine's may differ, such as echo.
func (s *System) EscalateUnless(isExact bool) {
	if !isExact && s.silence == notSilent {
		s.owner.AddReplyFlags(protocol.Unsupported | protocol.Approximate)
	}
}

// EscalateIfTimeDependent must accompany a use of values whose result has no field.
// The session then moves before it sees a result that no replay could reproduce.
func (s *System) EscalateIfTimeDependent(values ...text.Text) {
	s.EscalateUnless(!slices.ContainsFunc(values, text.Text.DependsOnTime))
}

// EscalateIfMatchVaries must accompany a search of value for the regular expression
// pattern. A replay could take the other branch if pattern tells digits apart.
func (p *Process) EscalateIfMatchVaries(value text.Text, pattern string) {
	const patternSizeLimit, costPerStep = 1024, 8
	if !value.DependsOnTime() || !strings.ContainsAny(pattern, "0123456789") {
		return
	}
	if len(pattern) > patternSizeLimit || value.HasField(text.Fragment) {
		p.EscalateUnless(false)
		return
	}
	var program *syntax.Prog
	parsed, err := syntax.Parse(pattern, syntax.Perl)
	if err == nil {
		program, err = syntax.Compile(parsed.Simplify())
	}
	p.EscalateUnless(err == nil && p.SpendBudget(StepCost+costPerStep*len(program.Inst)*value.Len()) && value.HasStableMatch(program))
}

// EscalateForOwnIdentifier must accompany each value that only the bundled machines
// derive as the emulator does. It then comes from the machine on which it must stay valid.
func (s *System) EscalateForOwnIdentifier() { s.EscalateUnless(!s.Binding.HasExternalMachines) }

// EscalateIfInputIsOpaque must precede running a line of stdin, whose reply no vote could then judge.
func (s *System) EscalateIfInputIsOpaque() { s.EscalateUnless(!s.owner.HasOpaqueInput()) }

// MarkPersistent reports that the current input changed state that outlasts its reply.
func (s *System) MarkPersistent() {
	if s.owner != nil && s.silence == notSilent {
		s.owner.AddReplyFlags(protocol.Persistent)
		s.markStatementChange()
	}
}

// ReportStoredValue must follow the storing of value for later commands. A replay
// would store a later clock or gauge, so those escalate. If the rules forbid that,
// the replay at least starts at once.
func (s *System) ReportStoredValue(value text.Text) {
	s.EscalateIfTimeDependent(value)
	if value.DependsOnTime() {
		s.MarkPersistent()
	}
}

func (s *System) finishRefusal() {
	const promptBudget = 1 << 20
	description := s.describeRefusal()
	s.rollBack()
	s.isRefusing, s.budget = false, max(s.budget, promptBudget)
	s.owner.Refuse(description, s.failure)
	s.Commit()
}

// ServeCommands makes p, the program of a channel, survive the refusal of a command.
func (p *Process) ServeCommands() { p.readsCommands = p.Parent == nil }

// SurvivesRefusal reports whether ServeCommands has taken effect.
func (p *Process) SurvivesRefusal() bool { return p.readsCommands }

// RunCommand calls run as the command source. If p has not called ServeCommands, a
// refusal instead applies to the command that started p.
func (p *Process) RunCommand(source string, run func()) (refusal Failure, isRefused bool) {
	if !p.readsCommands || !p.IsAlive() {
		run()
		return Failure{}, false
	}
	p.Commit()
	p.BeginCommand(source)
	p.isInCommand = true
	run()
	// A background job may have yet to find that it is unsupported.
	for p.IsAlive() && slices.ContainsFunc(p.processes, func(other *Process) bool { return other != p && other.owner == p.owner && other.isRunnable() }) {
		p.Yield()
	}
	p.isInCommand, refusal, isRefused = false, p.failure, p.isRefusing
	p.WaitUntil(func() bool { return !p.isRefusing })
	for _, other := range p.processes {
		other.outlivesCommand = other.outlivesCommand || other.owner == p.owner
	}
	p.Commit()
	*p.owner.GetCommand() = Command{}
	return refusal, isRefused
}
