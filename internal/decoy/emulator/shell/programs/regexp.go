package programs

import (
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"
	"unicode"

	"decoysplice/internal/decoy/emulator/shell/text"
)

const (
	patternSizeLimit = 1024
	// instructionCountLimit bounds a compiled pattern, in which each counted repetition is expanded.
	instructionCountLimit = 4096
	groupCountLimit       = 32
	// The charges for each instruction: to compile and keep it, and to run it on one byte.
	instructionSize, instructionCost = 256, 8
)

// compiledPattern is a pattern with its charge for each byte that it searches.
type compiledPattern struct {
	*regexp.Regexp
	byteCost int
}

var (
	// patternToken matches a bracket expression, an interval, an escape or a character.
	patternToken = regexp.MustCompile(`\[\^?\]?(?:\[:[a-z]+:\]|[^\]])*\]|\\?\{\d{1,2}(?:,\d{0,2})?\\?\}|\\.|.`)
	// unusualBracket matches a collating element, an equivalence class, and a class that lacks its outer brackets.
	unusualBracket = regexp.MustCompile(`.\[[.=]|^\[:.*:\]$|\[:(?:word|ascii):\]`)
	matchNothing   = compiledPattern{regexp.MustCompile(`$.`), 1}
)

// compilePattern compiles a basic or extended POSIX expression with GNU's
// extensions. It refuses back-references and whatever POSIX leaves undefined.
func (c *invocation) compilePattern(pattern string, isExtended, ignoresCase bool) compiledPattern {
	expression, isExact := "", len(pattern) <= patternSizeLimit && text.IsPrintable(strings.ReplaceAll(pattern, "\t", " "))
	if isExact {
		expression, isExact = translatePattern(pattern, isExtended)
	}
	if ignoresCase {
		expression = "(?i)" + expression
	}
	c.RequireSupport(isExact)
	return c.compileExpression(expression)
}

// compileExpression takes the syntax of package regexp.
func (c *invocation) compileExpression(expression string) compiledPattern {
	tree, err := syntax.Parse(expression, syntax.Perl)
	if err != nil {
		c.MarkUnsupported()
		return matchNothing
	}
	count := countInstructions(tree)
	c.RequireSupport(count <= instructionCountLimit && tree.MaxCap() <= groupCountLimit)
	if !c.SpendBudget(count*instructionSize) || !c.ReserveMemory(count*instructionSize) {
		return matchNothing
	}
	compiled := compiledPattern{regexp.MustCompile(expression), count * instructionCost}
	if compiled.Longest(); tree.Op == syntax.OpLiteral && tree.Flags&syntax.FoldCase == 0 {
		compiled.byteCost = instructionCost
	}
	return compiled
}

// countInstructions estimates the size of the program for tree without building it.
func countInstructions(tree *syntax.Regexp) int {
	count := 1
	if tree.Op == syntax.OpLiteral {
		count = len(tree.Rune)
	}
	for _, child := range tree.Sub {
		count += countInstructions(child)
	}
	if tree.Op == syntax.OpRepeat {
		count *= max(tree.Min, tree.Max, 1)
	}
	return min(count, instructionCountLimit+1)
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
func (c *invocation) findMatches(pattern compiledPattern, line text.Text, limit int) [][]int {
	// Outside ASCII, a class or a case-insensitive match depends on the locale.
	isASCII := !strings.ContainsFunc(line.Data, func(character rune) bool { return character > unicode.MaxASCII })
	c.RequireSupport(!strings.Contains(line.Data, "\x00") && (isASCII || limit == 1 && !strings.ContainsAny(pattern.String(), `[\`)))
	searchCost := (line.Len() + 1) * pattern.byteCost
	c.EscalateIfMatchVaries(line, pattern.String())
	// The search for each match can read to the end of the line.
	searchLimit := max(c.GetBudget(), 0) / searchCost
	if limit < 0 {
		limit = searchLimit + 1
	}
	if !c.IsAlive() {
		return nil
	}
	matches := pattern.FindAllStringSubmatchIndex(line.Data, min(limit, searchLimit))
	c.SpendBudget(min(len(matches)+1, limit) * searchCost)
	return matches
}

// sliceWhole refuses to cut a volatile value, whose parts no replay would reproduce.
func (c *invocation) sliceWhole(value text.Text, start, end int) text.Text {
	c.RequireSupport(!value.IsInsideField(start) && !value.IsInsideField(end))
	return value.Slice(start, end)
}
