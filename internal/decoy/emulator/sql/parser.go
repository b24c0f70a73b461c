package sql

import (
	"regexp"
	"slices"
	"strings"
)

const (
	maxNameSize    = 63
	maxColumnCount = 16
)

// Dialect holds the differences between the servers. It is immutable.
type Dialect struct {
	// HasMySQLStrings enables double quotes and backslash escapes.
	HasMySQLStrings bool
	// FoldsNames converts names to lower case. Otherwise table names are
	// case-sensitive, and column names keep their case but ignore it.
	FoldsNames bool
	// HasTransactionalDDL lets a rollback undo CREATE TABLE and DROP TABLE.
	HasTransactionalDDL bool
	// HasHeapOrder makes an updated row the last one of its table.
	HasHeapOrder bool
	// ReservedWords cannot be the name of a table or a column.
	ReservedWords NameSet
}

// Kind identifies the syntax of a statement.
type Kind uint8

// The kinds of statement.
const (
	// Other is any statement that the parser does not interpret. An emulator
	// may still recognize its Key.
	Other Kind = iota
	Begin
	Commit
	Rollback
	// SelectLiteral is SELECT Value.
	SelectLiteral
	// Set is SET Name = Value, where Value is a literal or a word.
	Set
	CreateTable
	DropTable
	Insert
	// Update is UPDATE Table SET Name = Value.
	Update
	Delete
	// SelectRows has no Columns for SELECT *.
	SelectRows
	CountRows
)

// Statement is a parsed statement. Its strings refer to the query.
type Statement struct {
	Kind   Kind
	Tokens []Token
	// Key is the tokens joined by spaces, with words in lower case. It omits
	// "LIMIT 1" from a SELECT without a table.
	Key string
	// SelectList is the source text between SELECT and FROM or LIMIT.
	SelectList  string
	Table       Token
	Name, Value Token
	Columns     []Column
	// Rows holds the values of an Insert.
	Rows [][]Token
	// FilterName is empty if the statement has no "WHERE name = integer".
	FilterName, FilterValue string

	// query is all the text that the client sent with the statement.
	query string
}

var bareCall = regexp.MustCompile(`^\s{0,32}\w+\s{1,32}\w+\(\)[\s;]{0,32}$`)

// IsBareCall reports whether the whole query is one call, such as "SELECT uuid()". Only
// then can the verifier tell from the text that the server keeps no copy of the result.
func (s *Statement) IsBareCall() bool { return bareCall.MatchString(s.query) }

// UsesTable reports whether Store.Execute runs the statement.
func (s *Statement) UsesTable() bool { return s.Kind >= CreateTable }

// GetWord returns the token at index in lower case, or "" if it is not a word.
func (s *Statement) GetWord(index int) string {
	if index >= len(s.Tokens) || s.Tokens[index].Type != Word {
		return ""
	}
	return strings.ToLower(s.Tokens[index].Text)
}

// Parse returns the statements of query, without empty ones.
func (d *Dialect) Parse(query string) []*Statement {
	var statements []*Statement
	for tokens := d.tokenize(query); len(tokens) > 0; {
		count := slices.IndexFunc(tokens, func(token Token) bool { return token.matches(";") })
		if count < 0 {
			count = len(tokens)
		}
		if count > 0 {
			statements = append(statements, d.parseStatement(query, tokens[:count]))
		}
		tokens = tokens[min(count+1, len(tokens)):]
	}
	return statements
}

// SplitSelectList returns a SELECT for each expression of a SELECT without a table that has several.
func (d *Dialect) SplitSelectList(statement *Statement) (parts []*Statement) {
	expressions := strings.SplitN(statement.SelectList, ",", maxColumnCount+1)
	if len(expressions) == 1 || len(expressions) > maxColumnCount || strings.ContainsAny(statement.SelectList, "'\"/-") ||
		slices.ContainsFunc(strings.Fields(statement.Key), func(word string) bool { return word == "from" || word == "limit" }) {
		return nil
	}
	for _, expression := range expressions {
		parts = append(parts, d.Parse("select "+expression)...)
	}
	for _, part := range parts {
		part.query = statement.query
	}
	return parts
}

func (t Token) matches(text string) bool {
	return (t.Type == Word || t.Type == Symbol || t.Type == Integer) && strings.EqualFold(t.Text, text)
}

func (d *Dialect) parseStatement(query string, tokens []Token) *Statement {
	p := &parser{Dialect: d, Statement: Statement{Tokens: tokens, query: query}}
	if tokens[len(tokens)-1].Type == invalid {
		return &p.Statement
	}
	if tokens[0].matches("select") {
		end := slices.IndexFunc(tokens, func(token Token) bool { return token.matches("from") })
		if end < 0 {
			if end = len(tokens); end > 3 && tokens[end-2].matches("limit") && tokens[end-1].matches("1") {
				end -= 2
			}
			tokens = tokens[:end]
		}
		if end > 1 {
			p.SelectList = query[tokens[1].Start:tokens[end-1].End]
		}
	}
	words := make([]string, len(tokens))
	for index, token := range tokens {
		if token.Type == String {
			words[index] = "'" + token.Text + "'"
		} else {
			words[index] = strings.ToLower(token.Text)
		}
	}
	p.Key, p.rest = strings.Join(words, " "), tokens
	if kind := p.parseSyntax(); !p.failed && len(p.rest) == 0 {
		p.Kind = kind
	}
	return &p.Statement
}

type parser struct {
	*Dialect
	Statement
	rest   []Token
	failed bool
}

// accept consumes the space-separated words of phrase, if all of them are next.
func (p *parser) accept(phrase string) bool {
	rest := p.rest
	for word := range strings.SplitSeq(phrase, " ") {
		if len(rest) == 0 || !rest[0].matches(word) {
			return false
		}
		rest = rest[1:]
	}
	p.rest = rest
	return true
}

func (p *parser) require(condition bool) { p.failed = p.failed || !condition }

func (p *parser) takeToken() Token {
	if len(p.rest) == 0 {
		return Token{Type: invalid}
	}
	token := p.rest[0]
	p.rest = p.rest[1:]
	return token
}

func (p *parser) parseName() Token {
	name := p.takeToken()
	p.require(name.Type == Word && len(name.Text) <= maxNameSize && name.Text[0] != '_' &&
		!strings.ContainsAny(name.Text, "@.") && !p.ReservedWords.Contains(name.Text))
	if p.FoldsNames {
		name.Text = strings.ToLower(name.Text)
	}
	return name
}

func (p *parser) parseLiteral() Token {
	literal := p.takeToken()
	p.require(literal.Type <= String)
	return literal
}

func parseList[Element any](p *parser, parseElement func() Element) []Element {
	elements := []Element{parseElement()}
	for p.accept(",") {
		elements = append(elements, parseElement())
	}
	return elements
}

func parseTuple[Element any](p *parser, parseElement func() Element) []Element {
	p.require(p.accept("("))
	elements := parseList(p, parseElement)
	p.require(p.accept(")") && len(elements) <= maxColumnCount)
	return elements
}

func (p *parser) parseSyntax() Kind {
	switch {
	case p.accept("begin") || p.accept("start transaction"):
		return Begin
	case p.accept("commit"):
		return Commit
	case p.accept("rollback"):
		return Rollback
	case p.accept("select"):
		return p.parseSelect()
	case p.accept("set"):
		p.Name = p.takeToken()
		p.require(p.Name.Type == Word && p.accept("="))
		p.Value = p.takeToken()
		p.require(p.Value.Type <= Word)
		return Set
	case p.accept("create temporary table"):
		p.Table = p.parseName()
		p.Columns = parseTuple(p, p.parseColumnDefinition)
		return CreateTable
	case p.accept("drop table"):
		p.Table = p.parseName()
		return DropTable
	case p.accept("insert into"):
		p.Table = p.parseName()
		p.require(p.accept("values"))
		p.Rows = parseList(p, func() []Token { return parseTuple(p, p.parseLiteral) })
		return Insert
	case p.accept("update"):
		p.Table = p.parseName()
		p.require(p.accept("set"))
		p.Name = p.parseName()
		p.require(p.accept("="))
		p.Value = p.parseLiteral()
		p.parseFilter()
		return Update
	case p.accept("delete from"):
		p.Table = p.parseName()
		p.parseFilter()
		return Delete
	default:
		return Other
	}
}

func (p *parser) parseColumnDefinition() Column {
	column := Column{Name: p.parseName().Text, Type: String}
	if !p.accept("text") {
		column.Type = Integer
		p.require(p.accept("int") || p.accept("integer"))
	}
	return column
}

func (p *parser) parseSelect() Kind {
	kind := SelectRows
	switch {
	case len(p.rest) == 1:
		p.Value = p.parseLiteral()
		return SelectLiteral
	case strings.EqualFold(p.SelectList, "count(*)") && p.accept("count ( * )"):
		kind = CountRows
	case !p.accept("*"):
		p.Columns = parseList(p, func() Column { return Column{Name: p.parseName().Text} })
	}
	p.require(p.accept("from") && len(p.Columns) <= maxColumnCount)
	p.Table = p.parseName()
	p.parseFilter()
	return kind
}

func (p *parser) parseFilter() {
	if p.accept("where") {
		p.FilterName = p.parseName().Text
		p.require(p.accept("="))
		value := p.takeToken()
		p.require(value.Type == Integer)
		p.FilterValue = value.Text
	}
}

// JoinScalars evaluates parts, and returns their columns and values if each has exactly one.
func JoinScalars[Column any](parts []*Statement, evaluate func(*Statement) ([]Column, [][]*string, bool)) (columns []Column, rows [][]*string, isConstant bool) {
	var row []*string
	for _, part := range parts {
		partColumns, partRows, isConstant := evaluate(part)
		if !isConstant || len(partColumns) != 1 || len(partRows) != 1 {
			return nil, nil, false
		}
		columns, row = append(columns, partColumns[0]), append(row, partRows[0][0])
	}
	return columns, [][]*string{row}, true
}
