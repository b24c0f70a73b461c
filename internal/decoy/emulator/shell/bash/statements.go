package bash

import (
	"slices"

	"mvdan.cc/sh/v3/syntax"

	"decoysplice/internal/decoy/emulator/shell/kernel"
	"decoysplice/internal/decoy/emulator/shell/text"
)

// position says what the current process does after a command.
type position uint8

const (
	// inList continues with other commands, so a program needs a fork.
	inList position = iota
	// atListEnd exits. bash then omits the fork of a program with no redirection.
	atListEnd
	// inOwnProcess was forked for this command.
	inOwnProcess
)

func (s *interpreter) canContinue() bool {
	return s.IsAlive() && !s.isExiting && !s.isInterrupted && s.loopJump == ""
}

func isSimple(statement *syntax.Stmt) bool {
	_, ok := statement.Cmd.(*syntax.CallExpr)
	return ok
}

// runList runs statements in order. isLast is true if the process then exits.
func (s *interpreter) runList(statements []*syntax.Stmt, isLast bool) {
	if len(statements) > 1 && slices.ContainsFunc(statements[:len(statements)-1], func(statement *syntax.Stmt) bool { return !statement.Background }) {
		s.listDepth++
		defer func() { s.listDepth-- }()
	}
	for index, statement := range statements {
		switch {
		case !s.canContinue():
			return
		case statement.Background:
			s.startJob(statement)
		case isLast && index == len(statements)-1 && (index == 0 || isSimple(statement) && !statements[index-1].Background):
			s.runStatement(statement, atListEnd)
		default:
			s.runStatement(statement, inList)
		}
	}
}

func (s *interpreter) runStatement(statement *syntax.Stmt, at position) {
	s.depth++
	defer func(memorySize int) { s.depth, s.MemorySize = s.depth-1, memorySize }(s.MemorySize)
	if s.depth > nestingLimit {
		s.MarkUnsupported()
		return
	}
	if !s.SpendBudget(kernel.StepCost) || !s.canContinue() {
		return
	}
	s.reportStatement(statement)
	s.saveState()
	if statement.Negated || at == atListEnd && len(statement.Redirs) > 0 {
		at = inList
	}
	s.lineNumber = s.lineOffset + int(statement.End().Line())
	switch command := statement.Cmd.(type) {
	case *syntax.CallExpr:
		s.runSimpleCommand(command, statement.Redirs, at)
	case *syntax.Subshell:
		s.runSubshell(command, statement.Redirs)
	default:
		s.runRedirected(statement.Redirs, func() {
			if at == inOwnProcess {
				s.ReleaseReplacedFiles()
			}
			s.runCompound(command, at)
		})
	}
	if statement.Negated && !s.isExiting {
		s.status = 1 - min(s.status, 1)
	}
}

// runSubshell waits with redirections undone, since bash applies them only in the child.
func (s *interpreter) runSubshell(subshell *syntax.Subshell, redirections []*syntax.Redirect) {
	var process *kernel.Process
	s.runRedirected(redirections, func() {
		process = s.fork(s.Files, func(child *interpreter) { child.runList(subshell.Stmts, true) })
	})
	if process != nil {
		s.waitForeground([]*kernel.Process{process})
	}
}

func (s *interpreter) runCompound(command syntax.Command, at position) {
	switch command := command.(type) {
	case nil: // only redirections
		s.status = 0
	case *syntax.BinaryCmd:
		if command.Op == syntax.Pipe || command.Op == syntax.PipeAll {
			s.waitForeground(s.startPipeline(s.listStages(&syntax.Stmt{Cmd: command}), s.Files))
			return
		}
		s.listDepth++
		defer func() { s.listDepth-- }()
		if s.runStatement(command.X, inList); (s.status == 0) == (command.Op == syntax.AndStmt) {
			s.runStatement(command.Y, min(at, atListEnd))
		}
	case *syntax.Block:
		s.runList(command.Stmts, false)
	case *syntax.DeclClause:
		s.runDeclaration(command)
	case *syntax.IfClause:
		s.runConditional(command)
	case *syntax.CaseClause:
		s.runCase(command)
	case *syntax.TestClause:
		s.status = convertToStatus(s.evaluateTest(command.X))
	case *syntax.ForClause:
		s.runLoop(command)
	default:
		s.MarkUnsupported()
		s.status = 0
	}
}

func (s *interpreter) runConditional(clause *syntax.IfClause) {
	for ; clause != nil; clause = clause.Else {
		if s.runList(clause.Cond, false); len(clause.Cond) == 0 || s.status == 0 || !s.canContinue() {
			s.runList(clause.Then, false)
			return
		}
	}
	s.status = 0
}

func (s *interpreter) runLoop(clause *syntax.ForClause) {
	loop, ok := clause.Loop.(*syntax.WordIter)
	if !ok || clause.Select {
		s.MarkUnsupported()
		return
	}
	items := s.expandWords(loop.Items)
	if len(items) == 0 {
		s.status = 0
	}
	s.loopDepth++
	defer func() { s.loopDepth, s.loopJump = s.loopDepth-1, "" }()
	for _, item := range items {
		if s.loopJump == "continue" {
			s.loopJump = ""
		}
		if s.canContinue() {
			s.saveState()
			s.setVariable(loop.Name.Value, item)
			s.runList(clause.Do, false)
		}
	}
}

// listStages returns the commands of a pipeline, or else statement itself.
func (s *interpreter) listStages(statement *syntax.Stmt) []*syntax.Stmt {
	pipe, ok := statement.Cmd.(*syntax.BinaryCmd)
	if !ok || pipe.Op != syntax.Pipe && pipe.Op != syntax.PipeAll {
		return []*syntax.Stmt{statement}
	}
	s.RequireSupport(pipe.Op == syntax.Pipe)
	return append(s.listStages(pipe.X), s.listStages(pipe.Y)...)
}

func (s *interpreter) startPipeline(stages []*syntax.Stmt, files [3]kernel.File) []*kernel.Process {
	var processes []*kernel.Process
	for index, stage := range stages {
		stageFiles := files
		if index < len(stages)-1 {
			files[kernel.Stdin], stageFiles[kernel.Stdout] = s.NewPipe(nil)
		}
		processes = append(processes, s.fork(stageFiles, func(child *interpreter) { child.runStatement(stage, inOwnProcess) }))
	}
	return processes
}

// createGroup gives processes a process group of their own, under job control.
func (s *interpreter) createGroup(processes []*kernel.Process) {
	if s.hasJobControl {
		for _, p := range processes {
			p.GroupID = processes[0].PID
		}
	}
}

func (s *interpreter) waitForeground(processes []*kernel.Process) {
	if s.createGroup(processes); s.hasJobControl {
		s.Terminal.ForegroundID = processes[0].PID
	}
	for _, p := range processes {
		s.status = s.WaitForExit(p)
	}
	if !s.hasJobControl {
		return
	}
	s.saveState()
	s.Terminal.ForegroundID = s.GroupID
	if slices.ContainsFunc(processes, func(p *kernel.Process) bool { return p.Signal == "INT" }) {
		// bash abandons the command only within a list or loop. Otherwise it continues, with its redirections in effect.
		if s.isInterrupted = s.listDepth > 0 || s.loopDepth > 0; s.isInterrupted {
			s.printToTerminal(text.New("\n"))
		} else {
			s.Print(text.New("\n"))
		}
	}
	s.reportFinishedJobs()
}
