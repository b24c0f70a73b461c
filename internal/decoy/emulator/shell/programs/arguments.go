package programs

import (
	"strconv"
	"strings"

	"decoysplice/internal/decoy/emulator/shell/text"
)

// parseArguments follows GNU getopt. An option outside supported is ignored.
func (c *invocation) parseArguments(supported string) {
	for rest := c.Arguments[1:]; len(rest) > 0; {
		argument := rest[0]
		rest = rest[1:]
		switch name := c.GetName(); {
		case argument.Data == "--":
			c.operands, rest = append(c.operands, rest...), nil
		case argument.Len() < 2 || argument.Data[0] != '-', name == "chmod" && argument.Data != "-R":
			c.operands = append(c.operands, argument)
		case argument.Data == "--color=auto" && (name == "ls" || name == "grep"), argument.Data == "--color" && strings.HasSuffix(name, "grep"):
			c.usesColor = c.GetOutputWidth() > 0 && c.Getenv("TERM").Data != "dumb"
		case argument.Data == "--color=never" && (name == "ls" || name == "grep"):
			c.usesColor = false
		case (name == "pkill" || name == "killall") && strings.ContainsAny(argument.Data, "0123456789"):
			c.RequireSupport(argument.Data == "-9" && len(rest) == len(c.Arguments)-2)
		case (name == "head" || name == "tail" || name == "last") && len(rest) == len(c.Arguments)-2 && isDecimal(argument.Data[1:]):
			c.RequireSupport(name == "head" || len(rest) <= 1)
			c.options['n'] = []text.Text{argument.SliceFrom(1)}
		default:
			rest = c.parseOptionGroup(supported, argument, rest)
		}
	}
}

// parseOptionGroup returns rest without the value that the group took from it.
func (c *invocation) parseOptionGroup(supported string, group text.Text, rest []text.Text) []text.Text {
	for index := 1; index < group.Len(); index++ {
		letter := group.Data[index]
		_, suffix, isSupported := strings.Cut(supported, string(letter))
		switch {
		case letter == '-' || letter == ':':
			c.MarkUnsupported()
			return rest
		case isSupported && !strings.HasPrefix(suffix, ":"):
			c.options[letter] = []text.Text{{}}
		case isSupported && index+1 < group.Len():
			c.options[letter] = append(c.options[letter], group.SliceFrom(index+1))
			return rest
		case isSupported && len(rest) > 0:
			c.options[letter] = append(c.options[letter], rest[0])
			return rest[1:]
		default:
			c.MarkUnsupported()
		}
	}
	return rest
}

func isDecimal(value string) bool { return value != "" && strings.Trim(value, "0123456789") == "" }

// hasOption reports whether any of letters was given.
func (c *invocation) hasOption(letters string) bool {
	return strings.ContainsFunc(letters, func(letter rune) bool { return c.options[byte(letter)] != nil })
}

// getOption returns the last value of the option letter, or fallback.
func (c *invocation) getOption(letter byte, fallback string) string {
	if values := c.options[letter]; values != nil {
		return values[len(values)-1].Data
	}
	return fallback
}

// parseCount returns value as a number, or 0 if it has a sign, a suffix or no digits.
func (c *invocation) parseCount(value string) int {
	count, err := strconv.ParseUint(value, 10, 40)
	if err != nil {
		c.MarkUnsupported()
		return 0
	}
	return int(count)
}

// needsQuotes reports whether gnulib's shell-escape style would quote name.
func needsQuotes(name string) bool {
	return name == "" || name == "{" || name == "}" || name[0] == '#' || name[0] == '~' ||
		strings.ContainsAny(name, " !\"$&'()*;<=>?[\\^`|") || !text.IsPrintable(name)
}

// quoteName is gnulib's quoteaf.
func (c *invocation) quoteName(name text.Text) text.Text {
	c.RequireSupport(text.IsPrintable(name.Data))
	if !strings.Contains(name.Data, "'") {
		return text.Format("'%s'", name)
	}
	c.RequireSupport(!strings.ContainsAny(name.Data, "!\"#$&()*;<=>?[\\^`{|}~"))
	return text.Format(`"%s"`, name)
}

// quoteIfNeeded is gnulib's quotef.
func (c *invocation) quoteIfNeeded(name text.Text) text.Text {
	if needsQuotes(name.Data) || strings.Contains(name.Data, ":") {
		return c.quoteName(name)
	}
	return name
}

// quoteForLocale is gnulib's quote.
func (c *invocation) quoteForLocale(value text.Text) text.Text {
	c.RequireSupport(text.IsPrintable(value.Data) && !strings.ContainsAny(value.Data, `'\`))
	if c.HasMultibyteLocale() {
		return text.Format("‘%s’", value)
	}
	return text.Format("'%s'", value)
}
