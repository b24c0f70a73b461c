// Package bash interprets command lines as bash 5.2 does, on an emulated kernel.
// It uses mvdan.cc/sh only to parse: that module's interpreter touches the host,
// and its strings cannot carry volatile ranges.
package bash

import (
	"errors"
	"maps"
	"strings"
	"unicode"

	"mvdan.cc/sh/v3/syntax"

	"decoysplice/internal/decoy/emulator/shell/kernel"
	"decoysplice/internal/decoy/emulator/shell/profile"
	"decoysplice/internal/decoy/emulator/shell/text"
	protocolshell "decoysplice/internal/protocol/shell"
)

const (
	// punctuationLimit bounds the parser's recursion, which has no limit of its own.
	punctuationLimit = 8192
	nestingLimit     = 256
	// argumentSizeLimit is the kernel's MAX_ARG_STRLEN.
	argumentSizeLimit = 128 << 10

	statusUsage         = 2
	statusNotExecutable = 126
	statusNotFound      = 127
	statusInterrupted   = 130
)

// shellState is what a command can change in the shell that runs it.
type shellState struct {
	variables map[string]variable
	// logicalPath is the working directory, with the symbolic links that led to it.
	logicalPath text.Text
	// backgroundPID is $!.
	backgroundPID int
	random        randomSequence
	jobs          []*job
	isExiting     bool
	// loopJump is break or continue while the rest of a loop's body is skipped.
	loopJump string
	// hasRunProgram is true if the hash table of programs may have an entry.
	hasRunProgram bool
	// mayHaveAppendedVariable is true from the first cd, which can add OLDPWD after _, until an export.
	mayHaveAppendedVariable bool
	// unsetHistoryVariables have lost the values that an interactive shell starts with.
	unsetHistoryVariables []string
}

// interpreter is one shell or subshell.
type interpreter struct {
	*kernel.Process
	shellState
	// name is $0.
	name    string
	aliases map[string]string
	// shellPID and status are $$ and $?.
	shellPID, status int
	// substitutionStatus is that of the current command's last substitution.
	substitutionStatus int

	isDash, isInteractive, isNested bool
	// hasJobControl is true in an interactive shell, but not in its subshells.
	hasJobControl bool
	isInterrupted bool
	// history is nil unless the shell is interactive.
	history *history

	// source is the text being run. lineOffset lines of input preceded it.
	source                 string
	lineOffset, lineNumber int
	depth, loopDepth       int
	// listDepth counts the enclosing lists whose operator is ";", a newline, "&&" or "||".
	listDepth int
	// cutPoints belongs to the command that the channel's own shell runs.
	cutPoints map[*syntax.Stmt]bool
}

// RunCommand is bash -c. environment holds the variables that the client sent.
func RunCommand(p *kernel.Process, environment []string, source string) int {
	shell := newInterpreter(p, buildEnvironment(p, profile.ModeExec, environment))
	shell.RequireSupport(len(source) < argumentSizeLimit && !strings.HasPrefix(source, "-") && !strings.HasPrefix(source, "+"))
	shell.runSource(source, true)
	return shell.status
}

// RunLogin is a login shell that reads commands from stdin, which is no terminal.
func RunLogin(p *kernel.Process, environment []string) int {
	s := newInterpreter(p, buildEnvironment(p, profile.ModeLogin, environment))
	s.reseedRandom()
	return s.runScript(p.Files[kernel.Stdin])
}

func (s *interpreter) runScript(script kernel.File) int {
	s.ServeCommands()
	pending := &pendingCommand{}
	for line := range (&kernel.Reader{Process: s.Process, File: script}).Lines {
		s.EscalateIfInputIsOpaque()
		isComplete := s.addLine(pending, line.Data)
		if !isComplete {
			continue
		}
		s.runInputCommand(pending)
		if s.isExiting {
			return s.status
		}
		s.lineOffset, pending = s.lineOffset+strings.Count(pending.source.String(), "\n"), &pendingCommand{}
	}
	s.runInputCommand(pending)
	return s.status
}

// runInputCommand runs what the shell has read from stdin. The shell exits if
// command has no known end, since its remaining lines must not run by themselves.
func (s *interpreter) runInputCommand(command *pendingCommand) {
	s.runInputPrefix(command, command.source.String())
}

// runInputPrefix runs source, which starts command. A refusal names all of command.
func (s *interpreter) runInputPrefix(command *pendingCommand, source string) {
	refusal, isRefused := s.RunCommand(strings.TrimSuffix(command.source.String(), "\n"), func() {
		// No replay could type a key that IsTerminalKey as text.
		s.RequireSupport(!s.isInteractive || !hasHistoryExpansion(source) && !strings.ContainsFunc(source, protocolshell.IsTerminalKey))
		s.runSource(source, false)
	})
	if isRefused {
		s.status, s.isExiting = refusal.Status, s.isExiting || command.isCutShort
	}
}

// saveState must precede each change of the shell's state, and follow each wait.
func (s *interpreter) saveState() {
	if !s.SurvivesRefusal() {
		return
	}
	s.Changes.SaveOnce(s, func() func() {
		previous, directory := s.shellState, s.Directory
		previous.variables = maps.Clone(s.variables)
		return func() { s.shellState, s.Directory = previous, directory }
	})
}

var errTooComplex = errors.New("the command exceeds the parser's limits")

// countPunctuation bounds the nodes of the syntax tree. Four slashes count as one,
// because paths and base64 have many, and only a division makes a node of one.
func countPunctuation(source string) int {
	count := strings.Count(source, "/") / 4
	for _, character := range source {
		if !unicode.IsLetter(character) && !unicode.IsDigit(character) && character != '/' && character != '\\' {
			count++
		}
	}
	return count
}

func (s *interpreter) parseSource(source string) (*syntax.File, error) {
	const costPerByte = 32
	if !s.SpendBudget(len(source)) || len(source) > kernel.ValueSizeLimit || countPunctuation(source) > punctuationLimit || !s.SpendBudget(costPerByte*len(source)) {
		return nil, errTooComplex
	}
	language := syntax.LangBash
	if s.isDash {
		language = syntax.LangPOSIX
	}
	return syntax.NewParser(syntax.Variant(language)).Parse(strings.NewReader(source), "")
}

// runSource runs complete commands. With isLast, the final one may replace the shell.
func (s *interpreter) runSource(source string, isLast bool) {
	// The parser skips these two characters, and bash does not.
	s.RequireSupport(!strings.ContainsAny(source, "\r\x00"))
	s.CheckSupport(strings.TrimSpace(source))
	file, err := s.parseSource(source)
	if err != nil {
		s.MarkUnsupported()
		return
	}
	const nodeSize = 256
	defer func(memorySize int) { s.MemorySize = memorySize }(s.MemorySize)
	s.ReserveMemory(2*len(source) + nodeSize*countPunctuation(source))
	s.source = source
	if s.Parent == nil && s.IsRunningCommand(source) {
		s.cutPoints = map[*syntax.Stmt]bool{}
		addCutPoints(s.cutPoints, file.Stmts...)
	}
	if s.isInteractive && s.Parent == nil {
		s.runLines(source, file.Stmts)
	} else {
		s.runList(file.Stmts, isLast)
	}
}

// runLines runs each line of a pasted block as a list of its own, so that Ctrl-C abandons only that line.
func (s *interpreter) runLines(source string, statements []*syntax.Stmt) {
	start := 0
	for index, statement := range statements {
		if index+1 < len(statements) && !hasLineBreak(source, statement, statements[index+1]) {
			continue
		}
		s.isInterrupted = false
		s.runList(statements[start:index+1], false)
		start = index + 1
	}
}

func hasLineBreak(source string, previous, next *syntax.Stmt) bool {
	separator := source[min(previous.End().Offset(), next.Pos().Offset()):next.Pos().Offset()]
	return strings.Contains(strings.ReplaceAll(separator, "\\\n", ""), "\n")
}

// fork starts main in a subshell.
func (s *interpreter) fork(files [3]kernel.File, main func(*interpreter)) *kernel.Process {
	const costPerVariable = 64
	s.SpendBudget(kernel.StepCost + costPerVariable*len(s.variables))
	child := *s
	child.variables, child.jobs, child.hasJobControl = maps.Clone(s.variables), nil, false
	child.loopDepth = 0
	child.reseedRandom()
	return s.Fork(files, func(p *kernel.Process) int {
		child.Process = p
		main(&child)
		return child.status
	})
}

// fail prints a diagnostic and returns status.
func (s *interpreter) fail(status int, format string, arguments ...any) int {
	s.RequireSupport(!s.isDash)
	prefix := text.Format("%s: line %d", s.name, s.lineNumber)
	if s.isInteractive {
		prefix = text.New(s.name)
	}
	s.WriteStream(kernel.Stderr, text.Format("%s: %s\n", prefix, text.Format(format, arguments...)))
	return status
}
