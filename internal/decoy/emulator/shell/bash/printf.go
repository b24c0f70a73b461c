package bash

import (
	"regexp"
	"slices"
	"strings"

	"decoysplice/internal/decoy/emulator/shell/kernel"
	"decoysplice/internal/decoy/emulator/shell/programs"
	"decoysplice/internal/decoy/emulator/shell/text"
)

// printfEscape matches an escape of a format. The first group has those that echo -e reads alike.
var printfEscape = regexp.MustCompile(`\\([abefnrtv\\]|x[[:xdigit:]]|0[0-7]{0,2}(?:[^0-7\\]|$|\b))|\\`)

// runPrintf repeats the format until it has used all arguments.
func (s *interpreter) runPrintf(arguments []text.Text) int {
	if len(arguments) == 0 || strings.HasPrefix(arguments[0].Data, "-") {
		s.MarkUnsupported()
		return 0
	}
	format, values := s.interpretCEscapes(arguments[0]), arguments[1:]
	s.RequireSupport(strings.Count(format.Data, "%") == strings.Count(arguments[0].Data, "%"))
	takeArgument := func(verb string) (argument programs.PrintfArgument) {
		if len(values) == 0 {
			return argument
		}
		argument.Text, values = values[0], values[1:]
		if verb != "s" {
			argument.Number = float64(s.parseDecimal(argument.Text.Data))
		}
		return argument
	}
	for previousCount := -1; previousCount != len(values) && s.SpendBudget(kernel.StepCost/16+format.Len()); {
		previousCount = len(values)
		s.Print(programs.ExpandFormat(s.Process, format, takeArgument))
		if len(values) == 0 {
			break
		}
	}
	return 0
}

// interpretCEscapes reads the escapes of a format or of $'...'.
func (s *interpreter) interpretCEscapes(value text.Text) text.Text {
	s.RequireSupport(s.spendOnEscapes(value) && !slices.Contains(printfEscape.FindAllString(value.Data, -1), `\`))
	value, _ = s.interpretEscapes(value)
	return value
}
