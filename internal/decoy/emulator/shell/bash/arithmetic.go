package bash

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"mvdan.cc/sh/v3/syntax"

	"decoysplice/internal/decoy/emulator/shell/text"
)

// expandArithmetic keeps the field of a lone operand. A result from a gauge is a
// gauge, and any other is derived data.
func (s *interpreter) expandArithmetic(expression syntax.ArithmExpr) text.Text {
	word, isOperand := expression.(*syntax.Word)
	if !isOperand {
		var operands []text.Text
		number := s.evaluateExpression(expression, &operands)
		result, isReproducible := text.DeriveNumber(strconv.FormatInt(number, 10), operands...)
		if !isReproducible {
			return s.markDerived(result, operands...)
		}
		return result
	}
	operand := s.expandOperand(word)
	if result := text.Format("%d", s.parseInteger(operand.Data)); result.Data != operand.Data {
		return s.markDerived(result, operand)
	}
	return operand
}

// markDerived escalates and returns result as a fragment if one of operands depends on the time.
func (s *interpreter) markDerived(result text.Text, operands ...text.Text) text.Text {
	if !slices.ContainsFunc(operands, text.Text.DependsOnTime) {
		return result
	}
	s.EscalateUnless(false)
	return text.NewField(text.Fragment, result.Data)
}

func (s *interpreter) expandOperand(word *syntax.Word) text.Text {
	operand := s.expandValue(word)
	if syntax.ValidName(operand.Data) {
		return s.getParameter(operand.Data)
	}
	return operand
}

// parseInteger returns 0 for anything but a decimal, octal or hexadecimal constant.
func (s *interpreter) parseInteger(value string) int64 {
	if !s.SpendBudget(len(value)) {
		return 0
	}
	number, err := strconv.ParseInt(cmp.Or(strings.TrimSpace(value), "0"), 0, 64)
	if err != nil || strings.ContainsAny(value, "_oO") || strings.Contains(strings.ToLower(value), "0b") {
		s.MarkUnsupported()
		return 0
	}
	return number
}

// evaluateExpression appends the values that it reads to operands.
func (s *interpreter) evaluateExpression(expression syntax.ArithmExpr, operands *[]text.Text) int64 {
	s.depth++
	defer func() { s.depth-- }()
	if s.RequireSupport(s.depth <= nestingLimit); !s.IsAlive() {
		return 0
	}
	switch expression := expression.(type) {
	case *syntax.Word:
		operand := s.expandOperand(expression)
		*operands = append(*operands, operand)
		return s.parseInteger(operand.Data)
	case *syntax.ParenArithm:
		return s.evaluateExpression(expression.X, operands)
	case *syntax.UnaryArithm:
		operand := s.evaluateExpression(expression.X, operands)
		if expression.Op == syntax.Minus {
			return -operand
		}
		s.RequireSupport(expression.Op == syntax.Plus)
		return operand
	case *syntax.BinaryArithm:
		switch left, right := s.evaluateExpression(expression.X, operands), s.evaluateExpression(expression.Y, operands); {
		case expression.Op == syntax.Add:
			return left + right
		case expression.Op == syntax.Sub:
			return left - right
		case expression.Op == syntax.Mul:
			return left * right
		case expression.Op == syntax.Quo && right != 0:
			return left / right
		case expression.Op == syntax.Rem && right != 0:
			return left % right
		}
	}
	s.MarkUnsupported()
	return 0
}
