package bash

import (
	"cmp"
	"math"
	"regexp"
	"slices"
	"strconv"

	"mvdan.cc/sh/v3/syntax"

	"decoysplice/internal/decoy/emulator/shell/text"
	"decoysplice/internal/decoy/emulator/shell/vfs"
)

func convertToStatus(isTrue bool) int {
	if isTrue {
		return 0
	}
	return 1
}

// runTest is test and [, with one operator and an optional negation.
func (s *interpreter) runTest(name string, arguments []text.Text) int {
	if name == "[" {
		s.RequireSupport(len(arguments) > 0 && arguments[len(arguments)-1].Data == "]")
		arguments = arguments[:max(len(arguments)-1, 0)]
	}
	isNegated := len(arguments) > 1 && arguments[0].Data == "!"
	if isNegated {
		arguments = arguments[1:]
	}
	isTrue := false
	switch len(arguments) {
	case 0:
	case 1:
		isTrue = arguments[0].Data != ""
	case 2:
		isTrue = s.testOperand(arguments[0].Data, arguments[1].Data)
	case 3:
		isTrue = s.compareOperands(arguments[0], arguments[1].Data, arguments[2])
	default:
		s.MarkUnsupported()
	}
	return convertToStatus(isTrue != isNegated)
}

var (
	testedTypes = map[string]uint32{
		"-f": vfs.TypeRegular, "-d": vfs.TypeDirectory, "-c": vfs.TypeCharacter, "-b": vfs.TypeBlock, "-S": vfs.TypeSocket, "-L": vfs.TypeSymlink, "-h": vfs.TypeSymlink,
	}
	testedPermissions = map[string]uint32{"-e": 0, "-r": vfs.Read, "-w": vfs.Write, "-x": vfs.Execute}
)

func (s *interpreter) testOperand(operator, operand string) bool {
	if operator == "-n" || operator == "-z" {
		return (operand == "") == (operator == "-z")
	}
	stat := s.FileSystem.Stat
	if testedTypes[operator] == vfs.TypeSymlink {
		stat = s.FileSystem.Lstat
	}
	node, err := stat(s.Directory, operand)
	permissions, testsPermissions := testedPermissions[operator]
	switch {
	case testsPermissions:
		return err == nil && s.FileSystem.CheckAccess(node, permissions) == nil
	case operator == "-s":
		s.RequireSupport(err != nil || !node.HasVolatileSize())
		return err == nil && node.Size > 0
	}
	s.RequireSupport(testedTypes[operator] != 0)
	return err == nil && node.HasType(testedTypes[operator])
}

// integerOrders lists the results of cmp.Compare for which each operator is true.
var integerOrders = map[string][]int{"-eq": {0}, "-ne": {-1, 1}, "-lt": {-1}, "-le": {-1, 0}, "-gt": {1}, "-ge": {0, 1}}

func (s *interpreter) compareOperands(left text.Text, operator string, right text.Text) bool {
	if operator == "=" || operator == "==" || operator == "!=" {
		if left.DependsOnTime() || right.DependsOnTime() {
			s.EscalateIfMatchVaries(left, "^"+regexp.QuoteMeta(right.Data)+"$")
			s.EscalateIfMatchVaries(right, "^"+regexp.QuoteMeta(left.Data)+"$")
		}
		return (left.Data == right.Data) == (operator != "!=")
	}
	first, second := s.parseDecimal(left.Data), s.parseDecimal(right.Data)
	s.RequireSupport(integerOrders[operator] != nil)
	// A replay must take the same branch, so a volatile value must be far from the other.
	const minimumDistance = 64
	distance := math.Abs(float64(first) - float64(second))
	s.RequireSupport(len(left.Fields)+len(right.Fields) == 0 || distance > max(minimumDistance, math.Abs(float64(first))/10))
	return slices.Contains(integerOrders[operator], cmp.Compare(first, second))
}

// parseDecimal accepts only the form that all builtins read alike.
func (s *interpreter) parseDecimal(value string) int64 {
	number, _ := strconv.ParseInt(value, 10, 64) // an error fails the comparison
	s.RequireSupport(strconv.FormatInt(number, 10) == value)
	return number
}

// evaluateTest evaluates the expression of [[ ]].
func (s *interpreter) evaluateTest(expression syntax.TestExpr) bool {
	switch expression := expression.(type) {
	case *syntax.Word:
		return s.expandValue(expression).Data != ""
	case *syntax.ParenTest:
		return s.evaluateTest(expression.X)
	case *syntax.UnaryTest:
		if expression.Op == syntax.TsNot {
			_, isBinary := expression.X.(*syntax.BinaryTest) // the parser gives "!" the lowest precedence
			s.RequireSupport(!isBinary)
			return !s.evaluateTest(expression.X)
		}
		operand, _ := expression.X.(*syntax.Word)
		return s.testOperand(expression.Op.String(), s.expandValue(operand).Data)
	case *syntax.BinaryTest:
		return s.evaluateBinaryTest(expression)
	}
	s.MarkUnsupported()
	return false
}

func (s *interpreter) evaluateBinaryTest(expression *syntax.BinaryTest) bool {
	left, _ := expression.X.(*syntax.Word)
	right, _ := expression.Y.(*syntax.Word)
	switch operator := expression.Op.String(); operator {
	case "&&":
		next, _ := expression.Y.(*syntax.BinaryTest) // the parser gives && and || one precedence
		s.RequireSupport(next == nil || next.Op != syntax.OrTest)
		return s.evaluateTest(expression.X) && s.evaluateTest(expression.Y)
	case "||":
		return s.evaluateTest(expression.X) || s.evaluateTest(expression.Y)
	case "=", "==", "!=":
		return s.matchGlob(s.expandValue(left), right) == (operator != "!=")
	default:
		return s.compareOperands(s.expandValue(left), operator, s.expandValue(right))
	}
}

func (s *interpreter) matchGlob(value text.Text, word *syntax.Word) bool {
	glob := s.expandGlob(word)
	isMatch := s.compileGlob(glob)
	if value.DependsOnTime() {
		expression, _ := translateGlob(glob) // compileGlob has refused an invalid one.
		s.EscalateIfMatchVaries(value, expression)
	}
	return isMatch(value.Data)
}

func (s *interpreter) runCase(clause *syntax.CaseClause) {
	value := s.expandValue(clause.Word)
	for _, item := range clause.Items {
		for _, glob := range item.Patterns {
			isMatch := s.matchGlob(value, glob)
			if isMatch {
				s.RequireSupport(item.Op == syntax.Break)
				if len(item.Stmts) == 0 {
					s.status = 0
				}
				s.runList(item.Stmts, false)
				return
			}
		}
	}
	s.status = 0
}
