package kernel

import (
	"strings"

	"decoysplice/internal/protocol"
)

// Command tracks how much of a channel's running command a refusal leaves in
// effect, so that a replay can run exactly that part.
type Command struct {
	source    string
	isRunning bool
	// completedLength ends the part of source whose changes are committed.
	completedLength int
	// commitCount is that of Changes at the start of the current statement.
	commitCount int
	// hasChanges is set once the current statement has changed a file, or may have changed its shell.
	hasChanges bool
	// changeCommitCount is that of Changes when hasChanges was set.
	changeCommitCount int
}

// IsRunning reports whether the command has begun and not ended.
func (c *Command) IsRunning() bool { return c.isRunning }

func (s *System) markStatementChange() {
	if c := s.owner.GetCommand(); !c.hasChanges {
		c.hasChanges, c.changeCommitCount = true, s.Changes.CommitCount
	}
}

// BeginCommand reports that the owner starts to run source.
func (s *System) BeginCommand(source string) {
	*s.owner.GetCommand() = Command{source: source, isRunning: true, commitCount: s.Changes.CommitCount}
}

// IsRunningCommand reports whether source is that of BeginCommand, apart from a final newline.
func (s *System) IsRunningCommand(source string) bool {
	return strings.TrimSuffix(source, "\n") == strings.TrimSuffix(s.owner.GetCommand().source, "\n")
}

// belongsToEarlierJob accepts a nil process.
func (p *Process) belongsToEarlierJob() bool {
	return p != nil && !p.readsCommands && (p.outlivesCommand || p.Parent.belongsToEarlierJob())
}

// BeginStatement reports that the owner's command has run up to offset. If a part
// of the previous statement is committed, all of it is.
func (s *System) BeginStatement(offset int, mayChangeShell bool) {
	c := s.owner.GetCommand()
	if s.isRefusing || !c.isRunning {
		return
	}
	if c.commitCount != s.Changes.CommitCount {
		s.Commit()
		c.completedLength, c.commitCount = offset, s.Changes.CommitCount
	}
	c.hasChanges, c.changeCommitCount = mayChangeShell, s.Changes.CommitCount
}

// describeRefusal precedes the rollback. Its result is empty if no prefix of the
// command has the effects that remain, or if the refusal is that of an earlier job.
func (s *System) describeRefusal() string {
	c := s.owner.GetCommand()
	isInStatement := c.hasChanges && c.changeCommitCount != s.Changes.CommitCount
	if !c.isRunning || isInStatement || len(c.source) >= protocol.MaxDataSize {
		return ""
	}
	return protocol.DescribeRefusal(c.source[:c.completedLength], c.source[c.completedLength:])
}
