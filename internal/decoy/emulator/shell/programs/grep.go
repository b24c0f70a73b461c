package programs

import (
	"regexp"
	"slices"
	"strings"

	"decoysplice/internal/decoy/emulator/shell/kernel"
	"decoysplice/internal/decoy/emulator/shell/text"
)

const grepOptions = "EFce:him:noqsvw"

var basicOperator = regexp.MustCompile(`[.[*^$\\]`)

func (c *invocation) compileGrepPattern(sources []text.Text) compiledPattern {
	isExtended, isFixed := c.hasOption("E") || c.GetName() == "egrep", c.hasOption("F") || c.GetName() == "fgrep"
	c.RequireSupport(!isExtended || !isFixed)
	var branches []string
	for _, source := range sources {
		c.RequireSupport(source.Data != "" || !c.hasOption("vw")) // grep then reads no input
		if isFixed {
			source.Data = basicOperator.ReplaceAllString(source.Data, `\$0`)
		}
		branches = append(branches, source.Data)
	}
	if isExtended {
		return c.compilePattern(strings.Join(branches, "|"), true, c.hasOption("i"))
	}
	return c.compilePattern(strings.Join(branches, `\|`), false, c.hasOption("i"))
}

var plainWords = regexp.MustCompile(`^(\(\?i\))?(\w+(?:\|\w+)*)$`)

func runGrep(c *invocation) {
	sources := c.options['e']
	if sources == nil {
		c.RequireSupport(len(c.operands) > 0)
		operands := c.listOperands("")
		sources, c.operands = operands[:1], operands[1:]
	}
	pattern := c.compileGrepPattern(sources)
	if c.hasOption("w") {
		c.RequireSupport(plainWords.MatchString(pattern.String()))
		pattern = c.compileExpression(plainWords.ReplaceAllString(pattern.String(), `$1\b(?:$2)\b`))
	}
	if c.GetName() != "grep" { // egrep and fgrep are scripts that execute grep
		c.Arguments = slices.Concat([]text.Text{text.New("grep"), text.New("-" + strings.ToUpper(c.GetName()[:1]))}, c.Arguments[1:])
	}
	hasMatch := false
	c.readInputs(c.reportGrepError, func(name text.Text, input *kernel.Reader) {
		hasMatch = c.searchInput(name, input, pattern) > 0 || hasMatch
	})
	if !hasMatch && c.status == 0 {
		c.status = 1
	}
}

func (c *invocation) reportGrepError(name text.Text, err error) {
	c.RequireSupport(!c.hasOption("q") || len(c.operands) == 1)
	c.status = errorStatus
	if !c.hasOption("s") {
		c.failWithError(errorStatus, err, "%s", name)
	}
}

func formatGrepName(operand text.Text) text.Text {
	if operand.Data == "-" {
		return text.New("(standard input)")
	}
	return operand
}

func (c *invocation) searchInput(name text.Text, input *kernel.Reader, pattern compiledPattern) (matchCount int) {
	var prefix text.Text
	name = formatGrepName(name)
	if len(c.operands) > 1 && !c.hasOption("h") {
		prefix = text.Format("%s:", name)
	}
	lineNumber, matchLimit := 0, c.parseCount(c.getOption('m', "4294967296"))
	c.RequireSupport(matchLimit > 0 && (!c.usesColor || prefix.Data == "" && !c.hasOption("no")))
	for line := range input.Lines {
		line, lineNumber = line.TrimRight("\n"), lineNumber+1
		if (c.findMatches(pattern, line, 1) != nil) == c.hasOption("v") {
			continue
		}
		matchCount++
		switch {
		case c.hasOption("cq"):
		case c.hasOption("n"):
			c.printMatches(text.Format("%s%d:", prefix, lineNumber), line, pattern)
		default:
			c.printMatches(prefix, line, pattern)
		}
		if matchCount == matchLimit {
			break
		}
	}
	if input.Err != nil { // the diagnostic precedes the count
		c.reportGrepError(name, input.Err)
		input.Err = nil
	}
	if c.hasOption("c") && !c.hasOption("q") {
		c.PrintFormat("%s%d\n", prefix, matchCount)
	}
	return matchCount
}

func (c *invocation) printMatches(prefix, line text.Text, pattern compiledPattern) {
	var matches [][]int
	if c.usesColor || c.hasOption("o") {
		matches = c.findMatches(pattern, line, -1)
	}
	var highlighted text.Builder
	end := 0
	for _, match := range matches {
		switch {
		case match[0] == match[1]:
		case c.hasOption("o"):
			c.PrintFormat("%s%s\n", prefix, c.sliceWhole(line, match[0], match[1]))
		default:
			highlighted.AppendFormat("%s\x1b[01;31m\x1b[K%s\x1b[m\x1b[K", line.Slice(end, match[0]), line.Slice(match[0], match[1]))
			end = match[1]
		}
	}
	if !c.hasOption("o") {
		c.PrintFormat("%s%s%s\n", prefix, highlighted.Build(), line.SliceFrom(end))
	}
}
