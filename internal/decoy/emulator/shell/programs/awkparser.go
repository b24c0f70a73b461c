package programs

import (
	"cmp"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"decoysplice/internal/decoy/emulator/shell/kernel"
	"decoysplice/internal/decoy/emulator/shell/text"
)

// The parser compiles a program to closures. After an error, which refuses the
// command, it finds only the end of the source.

type awkExpression func() awkValue

var (
	awkToken    = regexp.MustCompile(`^[ \t]*(\d+(?:\.\d+)?\w*|\w+\(?|"(?:[^"\\\n]|\\[nt"\\])*"|[-+=!<>]=|!~|&&|\|\||\+\+|--|(?s:.)|$)`)
	awkLiteral  = regexp.MustCompile(`^(?:0|[1-9]\d*)(?:\.\d+)?$`)
	awkVariable = regexp.MustCompile(`^[a-z][a-z_\d]*$`)
	// awkReserved lists the keywords and the functions of gawk.
	awkReserved = strings.Fields(`and asort asorti atan2 bindtextdomain break case close compl continue cos dcgettext dcngettext default delete do else
		exit exp fflush for func function gensub getline gsub if in include index int isarray length load log lshift match mkbool mktime namespace next
		nextfile or patsplit print printf rand return rshift sin split sprintf sqrt srand strftime strtonum sub substr switch system systime tolower
		toupper typeof while xor`)
)

func isAwkVariable(name string) bool {
	return awkVariable.MatchString(name) && !slices.Contains(awkReserved, name)
}

// peekToken returns "" at the end. A name includes a parenthesis that directly follows it.
func (a *awkProgram) peekToken() string {
	if !a.IsAlive() {
		return ""
	}
	return awkToken.FindStringSubmatch(a.source)[1]
}

// acceptToken consumes and returns the next token if it is one of candidates.
func (a *awkProgram) acceptToken(candidates ...string) string {
	token := a.peekToken()
	if !slices.Contains(candidates, token) {
		token = strings.TrimSuffix(token, "(") // as in "if("
	}
	if !slices.Contains(candidates, token) {
		return ""
	}
	a.source = strings.TrimLeft(a.source, " \t")[len(token):]
	return token
}

func (a *awkProgram) expectToken(token string) { a.RequireSupport(a.acceptToken(token) != "") }

func (a *awkProgram) skipTerminators() {
	for a.peekToken() == ";" || a.peekToken() == "\n" {
		a.acceptToken(";", "\n")
	}
}

func (a *awkProgram) isAtStatementEnd() bool {
	return slices.Contains([]string{"", ";", "\n", "}"}, a.peekToken())
}

func (a *awkProgram) parseProgram() {
	a.RequireSupport(a.peekToken() != ";")
	for a.skipTerminators(); a.peekToken() != ""; a.skipTerminators() {
		rule := awkRule{phase: a.acceptToken("BEGIN", "END"), action: func() { a.PrintFormat("%s\n", a.getColumn(0)) }}
		if rule.phase == "" && a.peekToken() != "{" {
			rule.pattern = a.parseCondition()
		}
		if a.peekToken() == "{" {
			rule.action = a.parseStatement()
		} else {
			a.RequireSupport(rule.phase == "" && a.isAtStatementEnd())
		}
		a.rules = append(a.rules, rule)
	}
}

func (a *awkProgram) parseStatement() (statement func()) {
	switch keyword := a.acceptToken("{", "if", "print", "printf", "next", "exit", "sub", "gsub"); keyword {
	case "{":
		return a.parseBlock()
	case "if":
		return a.parseConditional()
	case "print", "printf":
		statement = a.parsePrint(keyword)
	case "sub", "gsub":
		statement = a.parseSubstitution(keyword)
	case "next", "exit":
		statement = func() { a.jump = keyword }
	default:
		statement = a.parseAssignment()
	}
	a.RequireSupport(a.isAtStatementEnd())
	return statement
}

func (a *awkProgram) parseBlock() func() {
	var statements []func()
	for a.skipTerminators(); a.peekToken() != "}" && a.peekToken() != ""; a.skipTerminators() {
		statements = append(statements, a.parseStatement())
	}
	a.expectToken("}")
	return func() {
		for index := 0; index < len(statements) && a.jump == "" && a.SpendBudget(patternSizeLimit); index++ {
			statements[index]()
		}
	}
}

func (a *awkProgram) parseConditional() func() {
	condition, consequence, alternative := a.parseParenthesized(), a.parseStatement(), func() {}
	a.skipTerminators()
	if a.peekToken() == "else" {
		a.expectToken("else")
		alternative = a.parseStatement()
	}
	return func() {
		if a.isTrue(condition()) {
			consequence()
		} else {
			alternative()
		}
	}
}

func (a *awkProgram) parseAssignment() func() {
	name := a.peekToken()
	a.RequireSupport(isAwkVariable(name))
	previous, value := a.parseOperand(), func() awkValue { return a.newNumber(1) }
	operator := a.acceptToken("=", "+=", "-=", "++")
	a.RequireSupport(operator != "")
	if operator != "++" {
		value = a.parseCondition()
	}
	if len(operator) == 2 {
		value = a.combineNumbers(operator[:1], previous, value)
	}
	return func() { a.setVariable(name, value()) }
}

func (a *awkProgram) parsePrint(keyword string) func() {
	hasParentheses := keyword == "printf" && a.peekToken() == "("
	if hasParentheses {
		a.expectToken("(")
	}
	items := []awkExpression{func() awkValue { return awkValue{Text: a.getColumn(0)} }}
	if keyword == "printf" || !a.isAtStatementEnd() {
		items[0] = a.parseConcatenation()
	}
	for a.peekToken() == "," {
		a.expectToken(",")
		items = append(items, a.parseConcatenation())
	}
	if hasParentheses {
		a.expectToken(")")
	}
	if keyword == "printf" {
		return func() { a.printFormatted(items[0]().Text, items[1:]) }
	}
	return func() {
		for index, item := range items {
			a.PrintFormat("%s%s", " "[:min(index, 1)], item().Text)
		}
		a.Print(text.New("\n"))
	}
}

func (a *awkProgram) printFormatted(format text.Text, arguments []awkExpression) {
	a.Print(ExpandFormat(a.Process, format, func(string) PrintfArgument {
		if len(arguments) == 0 {
			a.MarkUnsupported()
			return PrintfArgument{}
		}
		value := arguments[0]()
		arguments = arguments[1:]
		return PrintfArgument{value.Text, value.number}
	}))
}

func (a *awkProgram) parseParenthesized() awkExpression {
	a.expectToken("(")
	defer a.expectToken(")")
	return a.parseCondition()
}

// parseChain parses operands that left-associative operators join.
func (a *awkProgram) parseChain(parseOperand func() awkExpression, combine func(string, awkExpression, awkExpression) awkExpression, operators ...string) awkExpression {
	result := parseOperand()
	for slices.Contains(operators, a.peekToken()) {
		operator := a.acceptToken(operators...)
		result = combine(operator, result, parseOperand())
	}
	return result
}

func (a *awkProgram) parseCondition() awkExpression {
	combine := func(operator string, left, right awkExpression) awkExpression {
		if operator == "&&" {
			return func() awkValue { return a.newBoolean(a.isTrue(left()) && a.isTrue(right())) }
		}
		return func() awkValue { return a.newBoolean(a.isTrue(left()) || a.isTrue(right())) }
	}
	return a.parseChain(func() awkExpression { return a.parseChain(a.parseComparison, combine, "&&") }, combine, "||")
}

func (a *awkProgram) parsePattern() compiledPattern {
	var source string
	a.expectToken("/")
	source, a.source = a.cutDelimited(a.source, '/')
	a.RequireSupport(!strings.Contains(strings.NewReplacer(`\/`, "", `\.`, "", `\t`, "").Replace(source), `\`))
	return a.compilePattern(strings.NewReplacer(`\/`, "/", `\t`, "\t").Replace(source), true, false)
}

func (a *awkProgram) parseMatch(subject awkExpression, isNegated bool) awkExpression {
	pattern := a.parsePattern()
	return func() awkValue { return a.newBoolean((a.findMatches(pattern, subject().Text, 1) == nil) == isNegated) }
}

func (a *awkProgram) parseComparison() awkExpression {
	left := a.parseConcatenation()
	operator := a.acceptToken("~", "!~", "==", "!=", "<", "<=", ">", ">=")
	switch operator {
	case "":
		return left
	case "~", "!~":
		return a.parseMatch(left, operator == "!~")
	}
	right := a.parseConcatenation()
	return func() awkValue {
		first, second := left(), right()
		order := strings.Compare(first.Data, second.Data)
		if first.isNumeric && second.isNumeric {
			a.RequireSupport(len(first.Fields)+len(second.Fields) == 0) // a replay could take the other branch
			a.RequireSupport(!a.hasEditedNumber || first.isComputed && second.isComputed)
			order = cmp.Compare(first.number, second.number)
		}
		return a.newBoolean(strings.Contains(strings.Replace(operator, "!=", "<>", 1), "<=>"[order+1:order+2]))
	}
}

func (a *awkProgram) parseConcatenation() awkExpression {
	parseProduct := func() awkExpression { return a.parseChain(a.parseOperand, a.combineNumbers, "*", "/", "%") }
	left := a.parseChain(parseProduct, a.combineNumbers, "+", "-")
	if token := a.peekToken(); token == "" || strings.ContainsAny(token[:1], ";\n{}),=!<>~&|") {
		return left
	}
	right := a.parseConcatenation()
	return func() awkValue {
		first, second := left(), right()
		a.RequireSupport(first.Len()+second.Len() < kernel.ValueSizeLimit)
		if !a.SpendBudget(first.Len() + second.Len()) {
			return awkValue{}
		}
		return newStringValue(text.Concat(first.Text, second.Text))
	}
}

func (a *awkProgram) combineNumbers(operator string, left, right awkExpression) awkExpression {
	return func() awkValue {
		first, second := left(), right()
		x, y := first.number, second.number
		results := [...]float64{x + y, x - y, x * y, x / y, math.Mod(x, y)}
		return a.newNumber(results[strings.Index("+-*/%", operator)], first.Text, second.Text)
	}
}

func (a *awkProgram) parseOperand() awkExpression {
	token := a.peekToken()
	switch token {
	case "(":
		return a.parseParenthesized()
	case "/":
		return a.parseMatch(func() awkValue { return awkValue{Text: a.getColumn(0)} }, false)
	case "int(":
		a.expectToken("int")
		return a.applyFunction(a.parseParenthesized(), func(value awkValue) awkValue { return a.newNumber(math.Trunc(value.number), value.Text) })
	}
	a.acceptToken(token)
	constant, err := strconv.Unquote(token)
	switch {
	case token == "$":
		return a.applyFunction(a.parseOperand(), func(index awkValue) awkValue { return newInputValue(a.getColumn(int(index.number))) })
	case token == "!":
		return a.applyFunction(a.parseOperand(), func(value awkValue) awkValue { return a.newBoolean(!a.isTrue(value)) })
	case err == nil:
		return func() awkValue { return newStringValue(text.New(constant)) }
	case awkLiteral.MatchString(token):
		return func() awkValue { return a.newNumber(parseLeadingDecimal(token)) }
	}
	if token == "FNR" && len(a.operands) <= 1 {
		token = "NR"
	}
	a.RequireSupport(isAwkVariable(token) || token == "NR" || token == "NF")
	return func() awkValue {
		value, isSet := a.variables[token]
		value.isNumeric = value.isNumeric || !isSet
		return value
	}
}

func (*awkProgram) applyFunction(argument awkExpression, function func(awkValue) awkValue) awkExpression {
	return func() awkValue { return function(argument()) }
}
