package sql

import (
	"errors"
	"slices"
	"strconv"
	"strings"

	"decoysplice/internal/decoy/emulator/undo"
)

const (
	// maxWrittenSize bounds all that a session ever stores, old row versions
	// included, and maxResultSize one result.
	maxWrittenSize = 8 << 20
	maxResultSize  = 512 << 10
	// MaxTextSize is the capacity of MySQL's TEXT.
	MaxTextSize = 65535
	// cellOverhead approximates the memory of a cell beside its text.
	cellOverhead = 64
	// undoOverhead approximates the undo entries for one changed row.
	undoOverhead = 192
	// maxInputWork bounds the rows that one input examines.
	maxInputWork = 4 << 20
	// orderedHeapSize is the written size up to which PostgreSQL's first page
	// has free space, so that no pruning reorders the rows.
	orderedHeapSize = 7000
)

// The errors of Store.Execute.
var (
	ErrUnsupported    = errors.New("the emulator cannot reproduce the statement")
	ErrUndefinedTable = errors.New("the table does not exist")
	ErrDuplicateTable = errors.New("the table already exists")
)

// Column is a column of a temporary table.
type Column struct {
	Name string
	// Type is Integer or String.
	Type TokenType
	// Index is the column's position in its table.
	Index int
}

// Result is the outcome of a statement on a table.
type Result struct {
	// TableOffset counts the objects that the session created before this table.
	TableOffset int
	Columns     []Column
	// Rows has nil for NULL.
	Rows [][]*string
	// MatchedCount counts the rows that were inserted or passed the filter.
	MatchedCount int
	// ChangedCount omits the rows that an Update left equal.
	ChangedCount int
}

type table struct {
	offset  int
	columns []Column
	// rows has nil in the position of a deleted row.
	rows        [][]Token
	writtenSize int
}

// Store holds one session's temporary tables. Changes are provisional until
// Commit. A statement that fails changes nothing.
type Store struct {
	// PermanentTables exist on the real server, but the store lacks their rows.
	PermanentTables NameSet
	// HasUnlistedTables is set in the database of a role, whose seed only the real server runs.
	HasUnlistedTables bool
	// InputChanges reverts the current input, with its commits and rollbacks.
	InputChanges undo.Log

	dialect      *Dialect
	tables       map[string]*table
	createdCount int
	writtenSize  int
	undoLog      []func()
	inputWork    int
}

// NewStore returns an empty store.
func NewStore(dialect *Dialect) *Store {
	return &Store{dialect: dialect, tables: map[string]*table{}}
}

// BeginInput makes InputChanges return to the current state.
func (s *Store) BeginInput() {
	createdCount, writtenSize, undoLog := s.createdCount, s.writtenSize, s.undoLog
	s.inputWork = 0
	s.InputChanges.Commit()
	s.InputChanges.Add(func() { s.createdCount, s.writtenSize, s.undoLog = createdCount, writtenSize, undoLog })
}

// HasCreatedTable reports whether the session has ever had a table.
func (s *Store) HasCreatedTable() bool { return s.createdCount > 0 }

// Reserve charges size bytes of session state, and reports whether they fit.
func (s *Store) Reserve(size int) bool {
	s.writtenSize = min(s.writtenSize+size+cellOverhead, maxWrittenSize)
	return s.writtenSize < maxWrittenSize
}

// SpendWork charges the current input for examining rowCount rows, and reports whether it may.
func (s *Store) SpendWork(rowCount int) bool {
	s.inputWork += rowCount
	return s.inputWork <= maxInputWork
}

// ReserveStatement is Reserve for the parsed form of query.
func (s *Store) ReserveStatement(query string) bool {
	const sizePerQueryByte, statementOverhead = 16, 512
	return s.Reserve(statementOverhead + sizePerQueryByte*len(query))
}

// AddUndo makes Rollback call undo. The caller must have called Reserve.
func (s *Store) AddUndo(undo func()) { s.undoLog = append(s.undoLog, undo) }

// Commit makes the provisional changes permanent.
func (s *Store) Commit() { s.undoLog = nil }

// Rollback undoes the provisional changes.
func (s *Store) Rollback() {
	for _, undo := range slices.Backward(s.undoLog) {
		undo()
	}
	s.undoLog = nil
}

// Execute runs a statement for which UsesTable is true.
func (s *Store) Execute(statement *Statement) (Result, error) {
	if s.HasUnlistedTables {
		return Result{}, ErrUnsupported
	}
	if statement.Kind == CreateTable {
		return Result{}, s.createTable(statement)
	}
	result, err := s.Describe(statement)
	if err != nil {
		return result, err
	}
	t := s.tables[statement.Table.Text]
	if statement.Kind != Insert && !s.SpendWork(len(t.rows)) {
		return result, ErrUnsupported
	}
	switch statement.Kind {
	case DropTable:
		s.replaceTable(statement.Table.Text, nil)
	case Insert:
		result.MatchedCount, result.ChangedCount = len(statement.Rows), len(statement.Rows)
		err = s.insertRows(t, statement.Rows)
	case Update, Delete:
		err = s.modifyRows(t, statement, &result)
	case CountRows:
		result.Rows = [][]*string{{new(strconv.Itoa(len(t.findRows(statement))))}}
	default:
		err = s.selectRows(t, statement, &result)
	}
	return result, err
}

// Describe checks the names and types in statement without running it, and
// returns its result without rows.
func (s *Store) Describe(statement *Statement) (Result, error) {
	t := s.tables[statement.Table.Text]
	switch {
	case statement.Kind == CreateTable:
		return Result{}, nil
	case t == nil && !s.HasUnlistedTables && !s.PermanentTables.Contains(statement.Table.Text):
		return Result{}, ErrUndefinedTable
	case t == nil || !t.acceptsValues(statement):
		return Result{}, ErrUnsupported
	}
	result := Result{TableOffset: t.offset}
	if statement.Kind == SelectRows && statement.Columns == nil {
		result.Columns = t.columns
	}
	for _, selected := range statement.Columns {
		index := t.findColumn(selected.Name)
		if index < 0 {
			return result, ErrUnsupported
		}
		result.Columns = append(result.Columns, t.columns[index])
	}
	return result, nil
}

func (s *Store) createTable(statement *Statement) error {
	t := &table{offset: s.createdCount}
	for index, column := range statement.Columns {
		if t.findColumn(column.Name) >= 0 || !s.Reserve(2*maxNameSize) {
			return ErrUnsupported
		}
		t.columns = append(t.columns, Column{Name: strings.Clone(column.Name), Type: column.Type, Index: index})
	}
	if s.tables[statement.Table.Text] != nil {
		return ErrDuplicateTable
	}
	// As in PostgreSQL, a table has two types, and for text a TOAST table with an index.
	s.createdCount += 3
	if slices.ContainsFunc(t.columns, func(column Column) bool { return column.Type == String }) {
		s.createdCount += 2
	}
	s.replaceTable(statement.Table.Text, t)
	return nil
}

func (s *Store) replaceTable(name string, t *table) {
	name = strings.Clone(name)
	if previous := s.tables[name]; s.dialect.HasTransactionalDDL {
		s.AddUndo(func() { undo.SetEntry(&s.InputChanges, s.tables, name, previous) })
	}
	undo.SetEntry(&s.InputChanges, s.tables, name, t)
}

func (t *table) findColumn(name string) int {
	return slices.IndexFunc(t.columns, func(column Column) bool { return strings.EqualFold(column.Name, name) })
}

// acceptsValue reports whether the column at index takes value unconverted.
func (t *table) acceptsValue(index int, value Token) bool {
	switch {
	case index < 0 || value.Type != Null && value.Type != t.columns[index].Type:
		return false
	case value.Type == Integer:
		_, err := strconv.ParseInt(value.Text, 10, 32)
		return err == nil
	default:
		return len(value.Text) <= MaxTextSize
	}
}

func (t *table) acceptsValues(statement *Statement) bool {
	for _, row := range statement.Rows {
		for index, value := range row {
			if len(row) != len(t.columns) || !t.acceptsValue(index, value) {
				return false
			}
		}
	}
	return (statement.Kind != Update || t.acceptsValue(t.findColumn(statement.Name.Text), statement.Value)) &&
		(statement.FilterName == "" || t.acceptsValue(t.findColumn(statement.FilterName), Token{Type: Integer, Text: statement.FilterValue}))
}

// findRows returns the indexes of the rows that pass the filter of statement.
func (t *table) findRows(statement *Statement) []int {
	var indexes []int
	column := t.findColumn(statement.FilterName)
	for index, row := range t.rows {
		if row != nil && (column < 0 || row[column].Text == statement.FilterValue) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// reserveRows charges new row versions to the session and to t.
func (s *Store) reserveRows(t *table, rows [][]Token) error {
	size := 0
	for _, row := range rows {
		for _, value := range row {
			size += cellOverhead + len(value.Text)
		}
	}
	if !s.Reserve(size) {
		return ErrUnsupported
	}
	t.writtenSize += size
	return nil
}

// replaceRow stores a copy of row at index, which may be the table's length.
func (s *Store) replaceRow(t *table, index int, row []Token) {
	row = slices.Clone(row)
	for column := range row {
		row[column] = Token{Type: row[column].Type, Text: strings.Clone(row[column].Text)}
	}
	if index == len(t.rows) {
		t.rows = append(t.rows, nil)
	}
	previous := t.rows[index]
	s.setRow(t, index, row)
	s.AddUndo(func() { s.setRow(t, index, previous) })
}

func (s *Store) setRow(t *table, index int, row []Token) {
	previous := t.rows[index]
	t.rows[index] = row
	s.InputChanges.Add(func() { t.rows[index] = previous })
}

func (s *Store) insertRows(t *table, rows [][]Token) error {
	if err := s.reserveRows(t, rows); err != nil {
		return err
	}
	for _, row := range rows {
		s.replaceRow(t, len(t.rows), row)
	}
	return nil
}

func (s *Store) modifyRows(t *table, statement *Statement, result *Result) error {
	indexes := t.findRows(statement)
	if !s.Reserve(undoOverhead * len(indexes)) {
		return ErrUnsupported
	}
	result.MatchedCount, result.ChangedCount = len(indexes), len(indexes)
	versions := make([][]Token, len(indexes))
	if column, value := t.findColumn(statement.Name.Text), statement.Value; statement.Kind == Update {
		for position, index := range indexes {
			if isEqualCell(t.rows[index][column].GetCell(), value.GetCell()) {
				result.ChangedCount--
			}
			versions[position] = slices.Clone(t.rows[index])
			versions[position][column] = value
		}
	}
	if err := s.reserveRows(t, versions); err != nil {
		return err
	}
	for position, index := range indexes {
		if statement.Kind == Update && s.dialect.HasHeapOrder {
			s.replaceRow(t, index, nil)
			index = len(t.rows)
		}
		s.replaceRow(t, index, versions[position])
	}
	return nil
}

func isEqualCell(left, right *string) bool {
	return left == right || left != nil && right != nil && *left == *right
}

func (s *Store) selectRows(t *table, statement *Statement, result *Result) error {
	isOrderKnown, size := !s.dialect.HasHeapOrder || t.writtenSize <= orderedHeapSize, 0
	for _, index := range t.findRows(statement) {
		var row []*string
		for _, column := range result.Columns {
			value := t.rows[index][column.Index]
			row, size = append(row, value.GetCell()), size+cellOverhead+len(value.Text)
		}
		result.Rows = append(result.Rows, row)
		if size > maxResultSize || !isOrderKnown && !slices.EqualFunc(row, result.Rows[0], isEqualCell) {
			return ErrUnsupported
		}
	}
	return nil
}
