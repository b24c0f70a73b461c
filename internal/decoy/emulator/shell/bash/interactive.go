package bash

import (
	"errors"
	"regexp"
	"strings"

	"decoysplice/internal/decoy/emulator/shell/kernel"
	"decoysplice/internal/decoy/emulator/shell/profile"
	"decoysplice/internal/decoy/emulator/shell/text"
	"decoysplice/internal/decoy/emulator/shell/vfs"
)

// ContinuationPrompt is PS2.
const ContinuationPrompt = "> "

// ErrInterrupted reports Ctrl-C at a prompt.
var ErrInterrupted = errors.New("interrupted")

// LineReader prints prompt and returns the line that the user enters. Any error
// other than ErrInterrupted is the end of the input.
type LineReader func(prompt text.Text) (string, error)

// HistoryLoader makes the lines of a history file recallable. Unless isKnown, bash may have read others.
type HistoryLoader func(content string, isKnown bool)

// RunInteractive is a login shell on p.Terminal. mode selects its start-up state.
func RunInteractive(p *kernel.Process, environment []string, mode string, loadHistory HistoryLoader, readLine LineReader) int {
	key := profile.FormatShellKey(p.Account.UID == 0, mode)
	s := newInterpreter(p, buildEnvironment(p, mode, environment))
	p.Environment = s.listEnvironment(p.Arguments[0]) // it determines readline's locale
	s.isInteractive, s.hasJobControl, s.aliases = true, true, map[string]string{}
	s.variables["PS1"] = variable{value: text.New(p.Profile.GetString(profile.PrefixPrompt + key))}
	for _, line := range p.Profile.ListLines(profile.PrefixAliases + key) {
		name, value, _ := strings.Cut(strings.TrimPrefix(line, "alias "), "=")
		s.aliases[name] = strings.Trim(value, "'")
	}
	s.ServeCommands()
	loadHistory(s.loadHistory())
	for s.isInterrupted = false; s.canContinue(); s.isInterrupted = false {
		s.reportFinishedJobs()
		command, err := s.readCommand(readLine)
		s.addHistory(command.source.String())
		historyLimit := s.getHistoryLimit("HISTSIZE")
		switch {
		case errors.Is(err, ErrInterrupted):
			s.runCompleteLines(command)
			s.status = statusInterrupted
		case err != nil:
			s.EscalateUnless(command.source.Len() == 0)
			s.runCompleteLines(command)
			s.runExit("exit", nil)
		default:
			s.runInputCommand(command)
		}
		s.applyHistorySize(historyLimit)
	}
	s.saveHistory()
	return s.status
}

func (s *interpreter) readCommand(readLine LineReader) (*pendingCommand, error) {
	command, isComplete := &pendingCommand{}, false
	for prompt := s.expandPrompt(); !isComplete; prompt = text.New(ContinuationPrompt) {
		line, err := readLine(prompt)
		if err != nil {
			return command, err
		}
		isComplete = s.addLine(command, line+"\n")
	}
	return command, nil
}

// hasHistoryExpansion reports whether bash would treat a "!" or a leading "^" in source as an event.
func hasHistoryExpansion(source string) bool {
	var quote, previous byte
	for index := 0; index < len(source)-1; index++ {
		switch character := source[index]; {
		case character == quote:
			quote = 0
		case quote == '\'':
		case character == '\\':
			index++
		case quote == 0 && (character == '\'' || character == '"'):
			quote = character
		case character == '!' && previous != '$' && source[index+1] != quote && strings.IndexByte(" \t\n=", source[index+1]) < 0:
			return true
		}
		previous = source[index]
	}
	return strings.HasPrefix(source, "^")
}

// promptElement matches an escape, or a conditional expansion like Debian's for chroots.
var promptElement = regexp.MustCompile(`\\(?:033|.)|\$\{(\w+):\+[^}]*\}|[$` + "`]")

func (s *interpreter) expandPrompt() text.Text {
	template := s.variables["PS1"].value.Data
	template = template[:min(len(template), kernel.StepCost)]
	var prompt text.Builder
	end := 0
	for _, match := range promptElement.FindAllStringSubmatchIndex(template, -1) {
		prompt.AppendString(template[end:match[0]])
		if end = match[1]; match[2] >= 0 {
			s.EscalateUnless(s.variables[template[match[2]:match[3]]].value.Data == "")
		} else if prompt.Len() < kernel.StepCost {
			prompt.Append(s.expandPromptEscape(template[match[0]:end]))
		}
	}
	prompt.AppendString(template[end:])
	return prompt.Build()
}

func (s *interpreter) expandPromptEscape(escape string) text.Text {
	value := escape
	switch escape {
	case `\w`:
		return s.abbreviateHome(s.logicalPath)
	case `\W`:
		if _, name := vfs.SplitPath(s.abbreviateHome(s.logicalPath)); name.Data != "." {
			return name
		}
		value = "/"
	case `\u`:
		value = s.Account.Name
	case `\h`:
		value, _, _ = strings.Cut(s.Binding.Hostname, ".")
	case `\H`:
		value = s.Binding.Hostname
	case `\$`:
		if value = "$"; s.Account.UID == 0 {
			value = "#"
		}
	case `\e`, `\033`:
		value = "\x1b"
	case `\a`:
		value = "\a"
	case `\[`, `\]`:
		value = ""
	default:
		s.EscalateUnless(false)
	}
	return text.New(value)
}

func (s *interpreter) abbreviateHome(path text.Text) text.Text {
	if home := s.variables["HOME"].value.Data; len(home) > 1 && strings.HasPrefix(path.Data+"/", home+"/") {
		return text.Format("~%s", path.SliceFrom(len(home)))
	}
	return path
}

// printToTerminal ignores redirections, as the notices of job control do.
func (s *interpreter) printToTerminal(data text.Text) {
	_ = s.Terminal.File.Write(s.Process, data) // a write to a terminal cannot fail
}
