package programs

import (
	"strconv"
	"strings"

	"decoysplice/internal/decoy/emulator/shell/kernel"
	"decoysplice/internal/decoy/emulator/shell/text"
)

// parseSubstitution parses the statements sub and gsub, with a constant pattern and a replacement without & and \.
func (a *awkProgram) parseSubstitution(name string) func() {
	a.expectToken("(")
	pattern := a.parsePattern()
	a.expectToken(",")
	replacement := a.parseConcatenation()
	load, store := func() text.Text { return a.getColumn(0) }, a.setRecord
	if a.acceptToken(",") != "" {
		load, store = a.parseTarget()
	}
	a.expectToken(")")
	return func() {
		subject, inserted := load(), replacement().Text
		a.RequireSupport(!strings.ContainsAny(inserted.Data, `&\`))
		matches := a.findMatches(pattern, subject, -1)
		if name == "sub" {
			matches = matches[:min(len(matches), 1)]
		}
		var edited text.Builder
		end := 0
		for _, match := range matches {
			// Implementations differ in where they find an empty match.
			a.RequireSupport(match[1] > match[0] && edited.Len() < kernel.ValueSizeLimit)
			if !a.SpendBudget(kernel.StepCost/16 + inserted.Len()) {
				return
			}
			edited.Append(a.sliceWhole(subject, end, match[0]))
			edited.Append(inserted)
			end = match[1]
		}
		if len(matches) > 0 {
			edited.Append(a.sliceWhole(subject, end, subject.Len()))
			store(edited.Build())
		}
	}
}

// parseTarget parses $0, a field with a constant number, or a variable.
func (a *awkProgram) parseTarget() (load func() text.Text, store func(text.Text)) {
	isField, token := a.acceptToken("$") != "", a.peekToken()
	a.acceptToken(token)
	if !isField {
		a.RequireSupport(isAwkVariable(token))
		return func() text.Text { return a.variables[token].Text }, func(value text.Text) { a.setVariable(token, newStringValue(value)) }
	}
	index, err := strconv.Atoi(token)
	a.RequireSupport(err == nil && index >= 0)
	load = func() text.Text {
		a.RequireSupport(index < len(a.columns)) // gawk would add the field.
		return a.getColumn(index)
	}
	if index == 0 {
		return load, a.setRecord
	}
	return load, func(value text.Text) {
		a.prepareColumnChange(value)
		a.columns[index] = value // A missing field has no match.
		a.columns[0] = text.Join(a.columns[1:], " ")
		a.prepareColumnChange(a.columns[0])
	}
}

func (a *awkProgram) setRecord(record text.Text) {
	a.prepareColumnChange(record)
	a.splitRecord(record)
}

// prepareColumnChange precedes a change of a column. Whether a changed one compares as a number depends on the implementation.
func (a *awkProgram) prepareColumnChange(value text.Text) {
	a.hasEditedNumber = a.hasEditedNumber || newInputValue(value).isNumeric
	a.GrowBuffer(&a.recordCapacity, awkMemoryPerByte*(value.Len()+a.getColumn(0).Len()))
}
