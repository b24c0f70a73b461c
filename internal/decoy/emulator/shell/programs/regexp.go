package programs

import (
	"regexp"
	"slices"
	"strings"
	"unicode"

	"decoysplice/internal/decoy/emulator/shell/text"
)

// patternSizeLimit bounds the cost of matching one byte.
const patternSizeLimit = 1024

var (
	// patternToken matches a bracket expression, an interval, an escape or a character.
	patternToken = regexp.MustCompile(`\[\^?\]?(?:\[:[a-z]+:\]|[^\]])*\]|\\?\{\d{1,2}(?:,\d{0,2})?\\?\}|\\.|.`)
	// unusualBracket matches a collating element, an equivalence class, and a class that lacks its outer brackets.
	unusualBracket = regexp.MustCompile(`.\[[.=]|^\[:.*:\]$|\[:(?:word|ascii):\]`)
	matchNothing   = regexp.MustCompile(`$.`)
)

// compilePattern compiles a basic or extended POSIX expression with GNU's
// extensions. It refuses back-references and whatever POSIX leaves undefined.
func (c *invocation) compilePattern(pattern string, isExtended, ignoresCase bool) *regexp.Regexp {
	expression, isExact := "", len(pattern) <= patternSizeLimit && text.IsPrintable(strings.ReplaceAll(pattern, "\t", " "))
	if isExact {
		expression, isExact = translatePattern(pattern, isExtended)
	}
	if ignoresCase {
		expression = "(?i)" + expression
	}
	compiled, err := regexp.Compile(expression)
	if err != nil || !isExact {
		c.MarkUnsupported()
		return matchNothing
	}
	compiled.Longest()
	return compiled
}

// convertToExtended exchanges the literal and the special form of an operator.
func convertToExtended(token string) string {
	switch operator, isEscaped := strings.CutPrefix(token, `\`); {
	case operator == "" || !strings.ContainsAny(operator[:1], "()|+?{}"):
		return token
	case isEscaped:
		return strings.Replace(operator, `\}`, "}", 1)
	default:
		return `\` + token
	}
}

func translatePattern(pattern string, isExtended bool) (expression string, isExact bool) {
	isRepetition := func(token string) bool { return strings.ContainsAny(token[:1], "*+?{") }
	tokens := slices.Concat([]string{"("}, patternToken.FindAllString(pattern, -1), []string{")"})
	for index := 1; index < len(tokens)-1 && !isExtended; index++ {
		tokens[index] = convertToExtended(tokens[index])
	}
	var translated strings.Builder
	for index := 1; index < len(tokens)-1; index++ {
		previous, token, next := tokens[index-1], tokens[index], tokens[index+1]
		startsBranch, endsBranch := previous == "(" || previous == "|", next == ")" || next == "|"
		switch {
		case token == "[" || token == "{" || token == `\` || unusualBracket.MatchString(token):
			return "", false
		case isRepetition(token) && (startsBranch || previous == "^" || isRepetition(previous) || strings.Contains(token, `\`)):
			return "", false
		case isRepetition(token) && previous == ")" && (slices.Contains(tokens[2:index], "^") || slices.Contains(tokens[:index], "$")):
			return "", false // glibc misses matches of an anchor in a repeated group
		case token[0] == '\\' && !strings.ContainsAny(token[1:2], `sSwWb.[]*^$\(){}|+?/-:=" `):
			return "", false
		case token[0] == '[':
			token = strings.ReplaceAll(token, `\`, `\\`)
		case !isExtended && (token == "^" && !startsBranch || token == "$" && !endsBranch):
			token = `\` + token
		}
		translated.WriteString(token)
	}
	return translated.String(), true
}

// findMatches returns up to limit matches in line, or all for -1, with their groups.
func (c *invocation) findMatches(pattern *regexp.Regexp, line text.Text, limit int) [][]int {
	// Outside ASCII, a class or a case-insensitive match depends on the locale.
	isASCII := !strings.ContainsFunc(line.Data, func(character rune) bool { return character > unicode.MaxASCII })
	c.RequireSupport(!strings.Contains(line.Data, "\x00") && (isASCII || limit == 1 && !strings.ContainsAny(pattern.String(), `[\`)))
	if !c.SpendBudget(line.Len() * (1 + len(pattern.String()))) {
		return nil
	}
	c.EscalateIfMatchVaries(line, pattern.String(), pattern.MatchString)
	return pattern.FindAllStringSubmatchIndex(line.Data, limit)
}

// sliceWhole refuses to cut a volatile value, whose parts no replay would reproduce.
func (c *invocation) sliceWhole(value text.Text, start, end int) text.Text {
	c.RequireSupport(!value.IsInsideField(start) && !value.IsInsideField(end))
	return value.Slice(start, end)
}
