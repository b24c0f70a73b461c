package bash

import (
	"regexp"
	"strconv"
	"strings"

	"decoysplice/internal/decoy/emulator/shell/text"
)

var (
	echoOptions = regexp.MustCompile(`^-[neE]+$`)
	echoEscape  = regexp.MustCompile(`\\(0[0-7]{0,3}|x[[:xdigit:]]{1,2}|[abceEfnrtuUv\\])`)
)

func (s *interpreter) runEcho(arguments []text.Text) int {
	optionCount := 0
	for optionCount < len(arguments) && echoOptions.MatchString(arguments[optionCount].Data) {
		optionCount++
	}
	options := text.Concat(arguments[:optionCount]...).Data
	output, isCutOff := text.Join(arguments[optionCount:], " "), false
	if strings.LastIndexByte(options, 'e') > strings.LastIndexByte(options, 'E') {
		output, isCutOff = s.interpretEscapes(output)
	}
	if !isCutOff && !strings.Contains(options, "n") {
		output = text.Concat(output, text.New("\n"))
	}
	s.Print(output)
	return 0
}

// spendOnEscapes charges for a search of the escapes in value.
func (s *interpreter) spendOnEscapes(value text.Text) (isAlive bool) {
	const escapeCost = 1024
	return s.SpendBudget(escapeCost * strings.Count(value.Data, `\`))
}

// interpretEscapes follows echo -e. isCutOff is true if \c ended the output.
func (s *interpreter) interpretEscapes(value text.Text) (result text.Text, isCutOff bool) {
	const letters, characters = `abeEfnrtv\`, "\a\b\x1b\x1b\f\n\r\t\v\\"
	if !s.spendOnEscapes(value) {
		return text.Text{}, true
	}
	var output text.Builder
	end := 0
	for _, match := range echoEscape.FindAllStringIndex(value.Data, -1) {
		output.Append(value.Slice(end, match[0]))
		end = match[1]
		var code uint64 // the pattern admits only valid numbers
		switch escape := value.Data[match[0]+1 : end]; escape[0] {
		case 'c':
			return output.Build(), true
		case 'u', 'U':
			s.MarkUnsupported() // the result depends on the locale
			end = match[0]
			continue
		case '0':
			code, _ = strconv.ParseUint(escape, 8, 16)
		case 'x':
			code, _ = strconv.ParseUint(escape[1:], 16, 16)
		default:
			code = uint64(characters[strings.Index(letters, escape)])
		}
		output.AppendString(string([]byte{byte(code)}))
	}
	output.Append(value.SliceFrom(end))
	return output.Build(), false
}
