package programs

import (
	"errors"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"decoysplice/internal/decoy/emulator/shell/kernel"
	"decoysplice/internal/decoy/emulator/shell/text"
	"decoysplice/internal/decoy/emulator/shell/vfs"
)

// awkValue is a string, a number, or input that looks like a number and so is both.
type awkValue struct {
	text.Text
	number    float64
	isNumeric bool
	// isComputed is set for a number that is no input.
	isComputed bool
}

// awkRule is a pattern and its action. phase is BEGIN, END or empty.
type awkRule struct {
	phase   string
	pattern awkExpression
	action  func()
}

// awkProgram is the state of awk without loops, arrays, redirections and most functions.
type awkProgram struct {
	*invocation
	// source is the part of the program that is not parsed yet.
	source    string
	rules     []awkRule
	variables map[string]awkValue
	// columns holds $0 and the fields.
	columns   []text.Text
	separator string
	// hasEditedNumber is set once a substitution has left a number in a column.
	hasEditedNumber bool
	// jump is next or exit while the rest of the rules is skipped.
	jump string
	// recordCapacity and variableCapacity are the memory reserved for columns and variables.
	recordCapacity, variableCapacity int
}

// awkMemoryPerByte allows for each byte of a record to separate a column.
const awkMemoryPerByte = 64

var awkNumber = regexp.MustCompile(`^[ \t]*([-+]?(?:\d+\.?\d*|\.\d+)(?:[eE][-+]?\d+)?)[ \t]*`)

func newInputValue(input text.Text) awkValue {
	match := awkNumber.FindStringSubmatch(input.Data)
	if match == nil {
		return awkValue{Text: input}
	}
	number, _ := strconv.ParseFloat(match[1], 64) // the pattern admits only numbers
	return awkValue{Text: input, number: number, isNumeric: len(match[0]) == input.Len()}
}

func newStringValue(value text.Text) awkValue {
	return awkValue{Text: value, number: newInputValue(value).number}
}

// newNumber returns the result of arithmetic on operands.
func (a *awkProgram) newNumber(number float64, operands ...text.Text) awkValue {
	formatted := strconv.FormatFloat(number, 'g', 6, 64)
	if number == math.Trunc(number) {
		formatted = strconv.FormatFloat(number, 'f', 0, 64)
	}
	value, isReproducible := text.DeriveNumber(formatted, operands...)
	a.RequireSupport(isReproducible && math.Abs(number) < exactIntegerLimit && formatted != "-0")
	return awkValue{Text: value, number: number, isNumeric: true, isComputed: true}
}

func (a *awkProgram) newBoolean(isTrue bool) awkValue {
	if isTrue {
		return a.newNumber(1)
	}
	return a.newNumber(0)
}

func (a *awkProgram) isTrue(v awkValue) bool {
	a.RequireSupport(!a.hasEditedNumber || !v.isNumeric || v.number != 0 || v.isComputed)
	return v.isNumeric && v.number != 0 || !v.isNumeric && v.Data != ""
}

func (a *awkProgram) getColumn(index int) text.Text {
	a.RequireSupport(index >= 0)
	if index < 0 || index >= len(a.columns) {
		return text.Text{}
	}
	return a.columns[index]
}

func (a *awkProgram) setVariable(name string, value awkValue) {
	if a.GrowBuffer(&a.variableCapacity, len(a.variables)*value.EstimateMemory()) {
		value.Text = value.Clone()
		a.variables[name] = value
	}
}

func runAwk(c *invocation) {
	operands := c.listOperands("?")
	a := &awkProgram{invocation: c, source: operands[0].Data, separator: strings.Replace(c.getOption('F', " "), `\t`, "\t", 1)}
	a.variables = map[string]awkValue{"NR": a.newNumber(0), "NF": a.newNumber(0)}
	c.operands = operands[1:]
	c.RequireSupport(len(a.source) <= patternSizeLimit && len(operands[0].Fields) == 0)
	c.RequireSupport(len(a.separator) == 1 && a.separator != `\` || a.separator != "" && regexp.QuoteMeta(a.separator) == a.separator)
	for _, assignment := range c.options['v'] {
		name, _, hasValue := strings.Cut(assignment.Data, "=")
		c.RequireSupport(hasValue && isAwkVariable(name) && !strings.Contains(assignment.Data, `\`))
		a.variables[name] = newInputValue(assignment.SliceFrom(min(len(name)+1, assignment.Len())))
	}
	a.parseProgram()
	a.runRules("BEGIN")
	if a.jump == "" && slices.ContainsFunc(a.rules, func(rule awkRule) bool { return rule.phase != "BEGIN" }) {
		c.readInputs(a.reportInputError, a.readRecords)
	}
	a.jump = ""
	if c.status == 0 {
		a.runRules("END")
	}
}

func (a *awkProgram) readRecords(_ text.Text, input *kernel.Reader) {
	for line := range input.Lines {
		if !a.GrowBuffer(&a.recordCapacity, awkMemoryPerByte*line.Len()) {
			return
		}
		a.splitRecord(line.TrimRight("\n"))
		a.variables["NR"], a.jump = a.newNumber(a.variables["NR"].number+1), ""
		a.runRules("")
		if a.jump == "exit" {
			a.hasFatalError = true
			return
		}
	}
}

func (a *awkProgram) splitRecord(record text.Text) {
	fields := record.SplitWords()
	if a.separator != " " && record.Data != "" {
		fields = record.Split(a.separator)
	}
	a.columns, a.variables["NF"] = append([]text.Text{record}, fields...), a.newNumber(float64(len(fields)))
}

func (a *awkProgram) runRules(phase string) {
	for _, rule := range a.rules {
		if rule.phase == phase && a.jump == "" && a.SpendBudget(patternSizeLimit) && (rule.pattern == nil || a.isTrue(rule.pattern())) {
			rule.action()
		}
	}
	a.RequireSupport(phase == "" || a.jump != "next")
}

// reportInputError uses the wording of the implementation that awk links to.
func (a *awkProgram) reportInputError(name text.Text, err error) {
	location := "" // gawk names the last line of the program that it has run
	if a.columns != nil {
		location = "cmd. line:1: "
	}
	a.RequireSupport(name.Data != "" && !strings.Contains(name.Data, "=") && len(a.rules) == 1 && (a.columns == nil || a.rules[0].phase == ""))
	switch implementation, _ := a.Stat("/usr/bin/awk"); {
	case implementation == nil || implementation.Name.Data != "gawk":
		a.RequireSupport(!errors.Is(err, syscall.EISDIR))
		a.fail(errorStatus, "cannot open %s (%s)", name, vfs.DescribeError(err))
	case errors.Is(err, syscall.EISDIR):
		a.fail(0, "%swarning: command line argument `%s' is a directory: skipped", location, name)
	default:
		a.failWithError(errorStatus, err, "%sfatal: cannot open file `%s' for reading", location, name)
	}
	a.hasFatalError = a.status != 0
}
