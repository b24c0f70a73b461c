package programs

import (
	"errors"
	"regexp"
	"strings"
	"syscall"

	"decoysplice/internal/decoy/emulator/shell/kernel"
	"decoysplice/internal/decoy/emulator/shell/text"
	"decoysplice/internal/decoy/emulator/shell/vfs"
)

// patternSizeLimit bounds the cost of matching one byte.
const patternSizeLimit = 1024

// compilePattern is exact for literal text, ".", anchors at the ends and alternation.
func (c *invocation) compilePattern(pattern string) (*regexp.Regexp, error) {
	c.RequireSupport(text.IsPrintable(pattern) && len(pattern) <= patternSizeLimit && (!c.hasOption("E") || !c.hasOption("F")))
	pattern = pattern[:min(len(pattern), patternSizeLimit)]
	expression := regexp.QuoteMeta(pattern)
	if !c.hasOption("F") {
		separator, operators := `\|`, `\[*`
		if c.hasOption("E") {
			separator, operators = "|", `\[*+?(){^$`
		}
		branches := strings.Split(pattern, separator)
		for index, branch := range branches {
			literal := strings.TrimSuffix(strings.TrimPrefix(branch, "^"), "$")
			c.RequireSupport(!strings.ContainsAny(literal, operators))
			start := len(branch) - len(strings.TrimPrefix(branch, "^"))
			branches[index] = branch[:start] + strings.ReplaceAll(regexp.QuoteMeta(literal), `\.`, ".") + branch[start+len(literal):]
		}
		expression = strings.Join(branches, "|")
	}
	if c.hasOption("i") {
		expression = "(?i)" + expression
	}
	return regexp.Compile(expression)
}

func runGrep(c *invocation) {
	c.RequireSupport(len(c.operands) > 0)
	operands := c.listOperands("")
	pattern, err := c.compilePattern(operands[0].Data)
	if c.operands = operands[1:]; err != nil {
		c.fail(errorStatus, "Invalid regular expression")
		return
	}
	c.RequireSupport(operands[0].Data != "" || !c.hasOption("v")) // grep then reads no input
	hasMatch := false
	c.readInputs(c.reportGrepError, func(name text.Text, input *kernel.Reader) {
		hasMatch = c.searchInput(name, input, pattern) > 0 || hasMatch
	})
	if !hasMatch && c.status == 0 {
		c.status = 1
	}
}

func (c *invocation) reportGrepError(name text.Text, err error) {
	c.RequireSupport(!c.hasOption("q"))
	c.failWithError(errorStatus, err, "%s", name)
}

func (c *invocation) searchInput(name text.Text, input *kernel.Reader, pattern *regexp.Regexp) (matchCount int) {
	var prefix text.Text
	if name.Data == "-" {
		name = text.New("(standard input)")
	}
	if len(c.operands) > 1 {
		c.RequireSupport(!c.usesColor)
		prefix = text.Format("%s:", name)
	}
	for line := range input.Lines {
		line = line.TrimRight("\n")
		c.RequireSupport(!strings.Contains(line.Data, "\x00"))
		if !c.SpendBudget(line.Len()*len(pattern.String())) || pattern.MatchString(line.Data) == c.hasOption("v") {
			continue
		}
		if matchCount++; !c.hasOption("cq") {
			c.PrintFormat("%s%s\n", prefix, c.highlightMatches(line, pattern))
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

func (c *invocation) highlightMatches(line text.Text, pattern *regexp.Regexp) text.Text {
	if !c.usesColor {
		return line
	}
	var highlighted text.Builder
	end := 0
	for _, match := range pattern.FindAllStringIndex(line.Data, -1) {
		if match[0] < match[1] {
			highlighted.AppendFormat("%s\x1b[01;31m\x1b[K%s\x1b[m\x1b[K", line.Slice(end, match[0]), line.Slice(match[0], match[1]))
			end = match[1]
		}
	}
	highlighted.Append(line.SliceFrom(end))
	return highlighted.Build()
}

const awkOperand = `\$\d+|\$NF\b|"[^"\\\n]*"`

var (
	awkProgram = regexp.MustCompile(`^\s*\{\s*print *((?:(?:` + awkOperand + `) *,? *)*(?:` + awkOperand + `))? *;?\s*\}\s*$`)
	awkToken   = regexp.MustCompile(awkOperand + `|,`)
)

// runAwk runs programs that print columns and string constants.
func runAwk(c *invocation) {
	source, separator := c.listOperands("")[0].Data, c.getOption('F', " ")
	if len(source) > patternSizeLimit || !awkProgram.MatchString(source) || len(separator) != 1 {
		c.MarkUnsupported()
		return
	}
	tokens := awkToken.FindAllString(source, -1)
	if len(tokens) == 0 {
		tokens = []string{"$0"}
	}
	c.operands = c.operands[1:]
	location := "" // gawk names the last line of the program that it has run
	c.readInputs(func(name text.Text, err error) { c.reportAwkError(location, name, err) }, func(_ text.Text, input *kernel.Reader) {
		for line := range input.Lines {
			location = "cmd. line:1: "
			c.printRecord(tokens, line.TrimRight("\n"), separator)
		}
	})
}

// reportAwkError uses the wording of the implementation that awk links to.
func (c *invocation) reportAwkError(location string, name text.Text, err error) {
	c.RequireSupport(name.Data != "" && !strings.Contains(name.Data, "="))
	switch implementation, _ := c.Stat("/usr/bin/awk"); {
	case implementation == nil || implementation.Name.Data != "gawk":
		c.RequireSupport(!errors.Is(err, syscall.EISDIR))
		c.fail(errorStatus, "cannot open %s (%s)", name, vfs.DescribeError(err))
	case errors.Is(err, syscall.EISDIR):
		c.fail(0, "%swarning: command line argument `%s' is a directory: skipped", location, name)
	default:
		c.failWithError(errorStatus, err, "%sfatal: cannot open file `%s' for reading", location, name)
	}
	c.hasFatalError = c.status != 0
}

func (c *invocation) printRecord(tokens []string, record text.Text, separator string) {
	columns := record.SplitWords()
	if separator != " " {
		columns = record.Split(separator)
	}
	columns = append([]text.Text{record}, columns...)
	for _, token := range tokens {
		switch {
		case token == ",":
			c.Print(text.New(" "))
		case token[0] == '"':
			c.Print(text.New(strings.Trim(token, `"`)))
		case token == "$NF":
			c.Print(columns[len(columns)-1])
		case c.parseCount(token[1:]) < len(columns):
			c.Print(columns[c.parseCount(token[1:])])
		}
	}
	c.Print(text.New("\n"))
}
