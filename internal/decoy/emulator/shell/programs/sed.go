package programs

import (
	"cmp"
	"errors"
	"regexp"
	"strings"
	"syscall"

	"decoysplice/internal/decoy/emulator/shell/kernel"
	"decoysplice/internal/decoy/emulator/shell/text"
)

// sedAddress selects lines. It is nil if it is absent.
type sedAddress func(line text.Text, lineNumber int, isLast bool) bool

type sedCommand struct {
	address sedAddress
	// name is d, p, q or s. The other fields are for s.
	name               byte
	pattern            compiledPattern
	replacement, flags string
}

var (
	sedLineRange   = regexp.MustCompile(`^([1-9]\d{0,8})(?:,([1-9]\d{0,8}|\$))?`)
	sedFlags       = regexp.MustCompile(`^g?p?`)
	sedReplacement = regexp.MustCompile(`\\.|&|[^\\&]+`)
)

// cutDelimited returns the text before the first delimiter that is not escaped, and the text after it.
func (c *invocation) cutDelimited(script string, delimiter byte) (part, rest string) {
	for index := 0; index < len(script); index++ {
		switch script[index] {
		case delimiter:
			c.RequireSupport(delimiter == '/' || !strings.Contains(script[:index], `\`+string(delimiter)))
			return script[:index], script[index+1:]
		case '\\':
			index++
		}
	}
	c.MarkUnsupported()
	return "", ""
}

func (c *invocation) cutSedPattern(script string, delimiter byte) (pattern compiledPattern, rest string) {
	source, rest := c.cutDelimited(script, delimiter)
	c.RequireSupport(source != "" && !strings.Contains(source, `\n`) && !strings.Contains(source, `\\t`))
	return c.compilePattern(strings.ReplaceAll(source, `\t`, "\t"), c.hasOption("Er"), false), rest
}

func (c *invocation) cutSedAddress(script string) (address sedAddress, rest string) {
	switch match := sedLineRange.FindStringSubmatch(script); {
	case match != nil:
		first, last := c.parseCount(match[1]), c.parseCount(strings.Replace(cmp.Or(match[2], match[1]), "$", "4294967296", 1))
		c.RequireSupport(match[2] == "" || !strings.Contains(script, "q"))
		return func(_ text.Text, number int, _ bool) bool { return number >= first && number <= max(first, last) }, script[len(match[0]):]
	case script[0] == '$':
		return func(_ text.Text, _ int, isLast bool) bool { return isLast }, script[1:]
	case script[0] == '/':
		pattern, rest := c.cutSedPattern(script[1:], '/')
		return func(line text.Text, _ int, _ bool) bool { return c.findMatches(pattern, line, 1) != nil }, rest
	}
	return nil, script
}

func (c *invocation) parseSedScript(script string) (commands []sedCommand) {
	const separators = "; \n"
	for script = strings.TrimLeft(script, separators); script != "" && c.SpendBudget(kernel.StepCost); script = strings.TrimLeft(script, separators) {
		var command sedCommand
		command.address, script = c.cutSedAddress(script)
		script = strings.TrimLeft(script, " ") + "\n\n"
		command.name, script = script[0], script[1:]
		if delimiter := script[0]; command.name == 's' {
			command.pattern, script = c.cutSedPattern(script[1:], delimiter)
			command.replacement, script = c.cutDelimited(script, delimiter)
			command.flags = sedFlags.FindString(script)
			c.RequireSupport(strings.IndexByte("/|#,@!:", delimiter) >= 0 && !strings.Contains(command.replacement, "\n"))
			c.expandReplacement(command, text.Text{}, make([]int, 2+2*command.pattern.NumSubexp())) // sed checks it before any match
		}
		script = strings.TrimLeft(script[len(command.flags):], " ")
		c.RequireSupport(strings.IndexByte("dpqs", command.name) >= 0 && (strings.HasPrefix(script, ";") || strings.HasPrefix(script, "\n")))
		commands = append(commands, command)
	}
	return commands
}

func (c *invocation) expandReplacement(command sedCommand, line text.Text, match []int) text.Text {
	var result text.Builder
	for _, token := range sedReplacement.FindAllString(command.replacement, -1) {
		if token == "&" {
			token = `\0`
		}
		switch group := int(token[len(token)-1] - '0'); {
		case token[0] != '\\':
			result.AppendString(token)
		case group <= 9 && 2*group < len(match):
			c.SpendBudget(match[2*group+1] - match[2*group])
			c.RequireSupport(result.Len() < kernel.ValueSizeLimit)
			if c.IsAlive() {
				result.Append(c.sliceWhole(line, max(match[2*group], 0), max(match[2*group+1], 0)))
			}
		default:
			c.RequireSupport(strings.ContainsAny(token[1:], `nt/&\.`))
			result.AppendString(strings.NewReplacer("n", "\n", "t", "\t").Replace(token[1:]))
		}
	}
	return result.Build()
}

func (c *invocation) substitute(command sedCommand, line text.Text) (result text.Text, hasMatched bool) {
	matches := c.findMatches(command.pattern, line, -1)
	if !strings.Contains(command.flags, "g") {
		matches = matches[:min(len(matches), 1)]
	}
	var edited text.Builder
	end := 0
	for _, match := range matches {
		c.RequireSupport(edited.Len() < kernel.ValueSizeLimit)
		if !c.SpendBudget(kernel.StepCost / 16) {
			break
		}
		edited.Append(c.sliceWhole(line, end, match[0]))
		edited.Append(c.expandReplacement(command, line, match))
		end = match[1]
	}
	edited.Append(c.sliceWhole(line, end, line.Len()))
	return edited.Build(), matches != nil
}

// runSed has the commands d, p, q and s, each with a pattern or a range of line numbers.
func runSed(c *invocation) {
	scripts := c.options['e']
	if scripts == nil {
		operands := c.listOperands("?")
		scripts, c.operands = operands[:1], operands[1:]
	}
	script := text.Join(scripts, "\n")
	c.RequireSupport(len(c.operands) <= 1 && script.Len() <= patternSizeLimit && len(script.Fields) == 0)
	commands := c.parseSedScript(script.Data)
	c.readInputs(func(name text.Text, err error) {
		c.RequireSupport(!errors.Is(err, syscall.EISDIR))
		c.failWithError(errorStatus, err, "can't read %s", name)
	}, func(_ text.Text, input *kernel.Reader) {
		lines := c.readAllLines(input)
		for index, line := range lines {
			if hasQuit := c.editLine(commands, line, index+1, index == len(lines)-1); hasQuit {
				input.HasReadAhead = true
				return
			}
		}
	})
}

func (c *invocation) editLine(commands []sedCommand, original text.Text, lineNumber int, isLast bool) (hasQuit bool) {
	line := original.TrimRight("\n")
	ending := original.SliceFrom(line.Len())
	var printed []text.Text
	defer func() {
		if printed != nil {
			c.Print(text.Concat(text.Join(printed, "\n"), ending))
		}
	}()
	for _, command := range commands {
		c.RequireSupport(!strings.Contains(line.Data, "\n"))
		isPrinted := command.name == 'p'
		switch {
		case hasQuit || command.address != nil && !command.address(line, lineNumber, isLast):
			continue
		case command.name == 'd':
			return false
		case command.name == 'q':
			hasQuit = true
		case command.name == 's':
			line, isPrinted = c.substitute(command, line)
			isPrinted = isPrinted && strings.Contains(command.flags, "p")
		}
		if isPrinted && c.SpendBudget(patternSizeLimit*line.Len()/16) && c.ReserveMemory(2*line.Len()) {
			printed = append(printed, line)
		}
	}
	if !c.hasOption("n") {
		printed = append(printed, line)
	}
	return hasQuit
}
