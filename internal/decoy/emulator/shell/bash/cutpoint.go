package bash

import (
	"slices"

	"mvdan.cc/sh/v3/syntax"
)

// addCutPoints adds the statements before which a source can end: those of its
// lists, outside any compound command.
func addCutPoints(cutPoints map[*syntax.Stmt]bool, statements ...*syntax.Stmt) {
	for _, statement := range statements {
		if statement.Background {
			cutPoints[statement] = true
			return // A refusal kills the job, which a replay of it would not.
		}
		if list, ok := statement.Cmd.(*syntax.BinaryCmd); ok && (list.Op == syntax.AndStmt || list.Op == syntax.OrStmt) {
			addCutPoints(cutPoints, list.X, list.Y)
		} else {
			cutPoints[statement] = true
		}
	}
}

// reportStatement tells the channel how far its command has run.
func (s *interpreter) reportStatement(statement *syntax.Stmt) {
	if s.Parent == nil && s.cutPoints[statement] {
		s.BeginStatement(int(statement.Pos().Offset()), s.SurvivesRefusal() && (statement.Background || mayChangeShellEarly(statement)))
	}
}

// mayChangeShellEarly reports whether statement may change its shell's variables or
// directory, and then wait.
func mayChangeShellEarly(statement *syntax.Stmt) (mayChange bool) {
	syntax.Walk(statement, func(node syntax.Node) bool {
		switch node := node.(type) {
		case *syntax.Assign:
			mayChange = true
		case *syntax.CallExpr:
			mayChange = mayChange || len(node.Args) > 0 && slices.Contains([]string{"cd", "unset", ".", "source"}, node.Args[0].Lit())
			return node != statement.Cmd // A simple command assigns last.
		}
		return !mayChange
	})
	return mayChange
}
