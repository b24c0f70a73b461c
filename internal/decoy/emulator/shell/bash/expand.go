package bash

import (
	"regexp"
	"slices"
	"strconv"
	"strings"

	"mvdan.cc/sh/v3/syntax"

	"decoysplice/internal/decoy/emulator/shell/kernel"
	"decoysplice/internal/decoy/emulator/shell/text"
)

// expansion collects the arguments that words expand to.
type expansion struct {
	shell *interpreter
	// splitsValues enables word splitting and pathname expansion.
	splitsValues bool
	arguments    []text.Text
	size         int

	current text.Builder
	// isStarted is true if current is an argument even while it is empty.
	isStarted bool
	// unquotedRanges holds the parts of current that may have wildcards.
	unquotedRanges [][2]int
}

func (s *interpreter) expandWords(words []*syntax.Word) []text.Text {
	e := expansion{shell: s, splitsValues: true}
	for _, word := range words {
		s.RequireSupport(!syntax.SplitBraces(&syntax.Word{Parts: word.Parts}))
		e.expandWord(word)
	}
	return e.arguments
}

// expandValue expands the right side of an assignment, which may be nil.
func (s *interpreter) expandValue(word *syntax.Word) text.Text {
	e := expansion{shell: s}
	if word != nil {
		e.expandWord(word)
	}
	return text.Concat(e.arguments...)
}

var (
	wildcard       = regexp.MustCompile(`[*?]|\[.+\]`)
	unquotedEscape = regexp.MustCompile(`\\(.)`)
	quotedEscape   = regexp.MustCompile("\\\\([$`\"\\\\])")
)

func (e *expansion) expandWord(word *syntax.Word) {
	e.expandParts(word)
	e.endArgument()
}

func (e *expansion) expandParts(word *syntax.Word) {
	for index, part := range word.Parts {
		literal, isLiteral := part.(*syntax.Lit)
		if !isLiteral {
			e.expandPart(part, false)
			continue
		}
		value := literal.Value
		if index == 0 && (value == "~" && len(word.Parts) == 1 || strings.HasPrefix(value, "~/")) {
			e.appendText(e.shell.variables["HOME"].value)
			value = value[1:]
		}
		e.shell.RequireSupport((index > 0 || !strings.HasPrefix(value, "~")) && !strings.Contains(value, "=~"))
		if strings.ContainsAny(value, "*?[]") && strings.ContainsAny(unquotedEscape.ReplaceAllString(value, ""), "*?[]") {
			e.appendUnquoted(text.New(value))
		} else {
			e.appendText(removeEscapes(unquotedEscape, value))
		}
	}
}

func removeEscapes(escape *regexp.Regexp, value string) text.Text {
	if strings.Contains(value, `\`) {
		value = escape.ReplaceAllString(value, "$1")
	}
	return text.New(value)
}

func (e *expansion) expandPart(part syntax.WordPart, isQuoted bool) {
	switch part := part.(type) {
	case *syntax.Lit:
		e.appendText(removeEscapes(quotedEscape, part.Value))
	case *syntax.SglQuoted:
		value := text.New(part.Value)
		if part.Dollar {
			value = e.shell.interpretCEscapes(value)
			e.shell.RequireSupport(!strings.Contains(value.Data, "\x00"))
		}
		e.appendText(value)
	case *syntax.DblQuoted:
		e.isStarted = true
		for _, inner := range part.Parts {
			e.expandPart(inner, true)
		}
	case *syntax.ParamExp:
		e.appendValue(e.shell.expandParameter(part), isQuoted)
	case *syntax.CmdSubst:
		e.appendValue(e.shell.substituteCommand(part), isQuoted)
	case *syntax.ArithmExp:
		e.appendText(e.shell.expandArithmetic(part.X))
	default:
		e.shell.MarkUnsupported()
	}
}

func (e *expansion) appendText(value text.Text) {
	size := value.EstimateMemory()
	// The command may keep a second copy, such as its output.
	if e.size += size; e.size > 2*kernel.ValueSizeLimit || !e.shell.SpendBudget(size) || !e.shell.ReserveMemory(2*size) {
		e.shell.MarkUnsupported()
		return
	}
	e.current.Append(value)
	e.isStarted = true
}

// appendValue appends the result of a substitution.
func (e *expansion) appendValue(value text.Text, isQuoted bool) {
	if isQuoted || !e.splitsValues {
		e.appendText(value)
		return
	}
	const splitCostPerByte = 16
	if value.Data == "" || !e.shell.SpendBudget(splitCostPerByte*value.EstimateMemory()) {
		return
	}
	for index, word := range value.SplitWords() {
		if index > 0 || text.IsBlank(value.Data[0]) {
			e.endArgument()
		}
		e.appendUnquoted(word)
	}
	if text.IsBlank(value.Data[value.Len()-1]) {
		e.endArgument()
	}
}

func (e *expansion) appendUnquoted(value text.Text) {
	start := e.current.Len()
	e.appendText(value)
	if strings.ContainsAny(value.Data, "*?[]") {
		e.shell.RequireSupport(!strings.Contains(value.Data, `\`))
		e.unquotedRanges = append(e.unquotedRanges, [2]int{start, e.current.Len()})
	}
}

func (e *expansion) endArgument() {
	argument, isStarted := e.current.Build(), e.isStarted
	var matches []text.Text
	if e.splitsValues && e.unquotedRanges != nil && wildcard.MatchString(argument.Data) {
		matches = e.shell.expandPathnames(argument, e.formatGlob())
	}
	e.current, e.isStarted, e.unquotedRanges = text.Builder{}, false, nil
	for _, match := range matches {
		e.appendText(match)
		e.endArgument()
	}
	if isStarted && len(matches) == 0 {
		e.arguments = append(e.arguments, argument)
	}
}

func (s *interpreter) expandParameter(parameter *syntax.ParamExp) text.Text {
	if parameter.Param == nil {
		s.MarkUnsupported()
		return text.Text{}
	}
	name := parameter.Param.Value
	value, source := s.getParameter(name), s.getSourceText(parameter)
	switch {
	case source == "${#"+name+"}" && syntax.ValidName(name):
		s.RequireSupport(text.IsPrintable(value.Data) && len(value.Fields) == 0)
		return text.New(strconv.Itoa(value.Len()))
	case parameter.Exp != nil && syntax.ValidName(name) && strings.HasPrefix(source, "${"+name+parameter.Exp.Op.String()):
		return s.applyOperator(name, value, parameter.Exp)
	}
	s.RequireSupport(parameter.Short && parameter.Index == nil || source == "${"+name+"}")
	return value
}

func (s *interpreter) applyOperator(name string, value text.Text, operation *syntax.Expansion) text.Text {
	stored, exists := s.variables[name]
	switch operator := operation.Op.String(); operator {
	case "#", "##", "%", "%%":
		return s.removeAffix(value, operation)
	case ":-", "-":
		if value.Data != "" || operator == "-" && exists && !stored.isUnset {
			return value
		}
		// Quotes in the default depend on those around the whole expansion.
		s.RequireSupport(operation.Word == nil || !strings.ContainsAny(s.getSourceText(operation.Word), `'"\~`))
		return s.expandValue(operation.Word)
	}
	s.MarkUnsupported()
	return value
}

func (s *interpreter) getParameter(name string) text.Text {
	s.RequireSupport(!s.isDash || slices.Contains(dashVariables, name) || name != strings.ToUpper(name))
	switch name {
	case "?":
		return text.New(strconv.Itoa(s.status))
	case "$":
		s.EscalateForOwnIdentifier()
		return kernel.FormatPID(s.shellPID)
	case "!":
		if s.backgroundPID != 0 {
			s.EscalateForOwnIdentifier()
			return kernel.FormatPID(s.backgroundPID)
		}
	case "0":
		return text.New(s.name)
	case "#":
		return text.New("0")
	case "RANDOM":
		s.EscalateForOwnIdentifier()
		s.EscalateUnless(!s.random.isSeededByClock)
		return text.NewField(text.Random, strconv.Itoa(s.random.drawValue()))
	}
	stored, exists := s.variables[name]
	s.RequireSupport(exists || name != "-" && name != "@" && !internalVariable.MatchString(name))
	return stored.value
}

func (s *interpreter) substituteCommand(substitution *syntax.CmdSubst) text.Text {
	// $(<file) and ${ list; } have other semantics.
	s.RequireSupport(!substitution.TempFile && !substitution.ReplyVar && (len(substitution.Stmts) != 1 || substitution.Stmts[0].Cmd != nil))
	files, reader := s.Files, kernel.Reader{Process: s.Process}
	reader.File, files[kernel.Stdout] = s.NewPipe(s.Process)
	child := s.fork(files, func(child *interpreter) { child.runList(substitution.Stmts, true) })
	var output text.Builder
	for chunk := range reader.Chunks {
		s.RequireSupport(output.Len() < kernel.ValueSizeLimit)
		if output.Len() < kernel.ValueSizeLimit {
			output.Append(chunk)
		}
	}
	s.status = s.WaitForExit(child)
	s.saveState()
	s.substitutionStatus = s.status
	value := output.Build()
	s.EscalateUnless(!value.HasField(text.Fragment))
	if strings.Contains(value.Data, "\x00") {
		s.fail(0, "warning: command substitution: ignored null byte in input")
		value = value.ReplaceAll("\x00", "")
	}
	return value.TrimRight("\n")
}
