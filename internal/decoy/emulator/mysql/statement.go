package mysql

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"decoysplice/internal/decoy/emulator/sql"
	"decoysplice/internal/decoy/emulator/undo"
	"decoysplice/internal/protocol/mysql"
)

type characterSet struct {
	name      string
	collation int
}

var (
	// characterSets is indexed by the argument of SET NAMES.
	characterSets = map[string]characterSet{
		"utf8mb4": {"utf8mb4", utf8mb4Collation}, "utf8mb3": {"utf8mb3", utf8mb3Collation},
		"utf8": {"utf8mb3", utf8mb3Collation}, "latin1": {"latin1", latin1Collation},
	}
	databasePattern = regexp.MustCompile(`^\w{1,64}$`)
	killPattern     = regexp.MustCompile(`^kill (?:query |connection )?(\d{1,9})$`)
	variablePattern = regexp.MustCompile(`^@\w{1,64}$`)

	errNoDatabase = mysql.ServerError{Code: 1046, State: "3D000", Message: "No database selected"}
)

func encodeStateChange(changeType byte, texts ...string) []byte {
	return append([]byte{changeType}, mysql.EncodeStrings(string(mysql.EncodeStrings(texts...)))...)
}

// executeStatement refuses a result that the server would convert to the connection's character set.
func (s *session) executeStatement(statement *sql.Statement) (result, error) {
	outcome, err := s.computeResult(statement)
	for _, row := range outcome.Rows {
		if slices.ContainsFunc(row, func(cell *string) bool { return cell != nil && s.needsConversion(*cell) }) {
			return result{}, sql.ErrUnsupported
		}
	}
	return outcome, err
}

func (s *session) computeResult(statement *sql.Statement) (result, error) {
	if outcome, isConstant := s.evaluateConstant(statement); isConstant {
		return outcome, nil
	}
	verb, tokens := statement.GetWord(0), statement.Tokens
	switch {
	case statement.Kind == sql.Rollback:
		s.store.Rollback()
		fallthrough
	case statement.Kind == sql.Commit:
		s.finishTransaction()
	case statement.Kind == sql.Begin:
		s.finishTransaction()
		s.status |= mysql.StatusInTransaction
	case statement.Kind == sql.Set:
		return s.setVariable(strings.ToLower(statement.Name.Text), statement.Value)
	case statement.UsesTable():
		return s.executeOnTable(statement)
	case verb == "set" && len(tokens) == 3 && statement.GetWord(1) == "names":
		return s.setNames(strings.ToLower(tokens[2].Text))
	case verb == "use" && len(tokens) == 2 && tokens[1].Type == sql.Word && !s.dialect.ReservedWords.Contains(tokens[1].Text):
		return s.selectDatabase(strings.Clone(tokens[1].Text))
	case verb == "kill":
		// A visit with a second connection has left the emulator, and without visits the proxy has answered a KILL of a live session.
		if match := killPattern.FindStringSubmatch(statement.Key); match != nil && match[1] != fmt.Sprint(s.ConnectionID) {
			return result{}, mysql.ServerError{Code: 1094, State: "HY000", Message: "Unknown thread id: " + match[1]}
		}
		return result{}, sql.ErrUnsupported
	default:
		return result{}, sql.ErrUnsupported
	}
	return result{}, nil
}

func (s *session) finishTransaction() {
	s.store.Commit()
	s.status &^= mysql.StatusInTransaction
}

func (s *session) selectDatabase(name string) (result, error) {
	if !databasePattern.MatchString(name) || strings.HasSuffix(strings.ToLower(name), "_schema") {
		return result{}, sql.ErrUnsupported
	}
	isSeeded := name == s.binding.GetRoleDatabase()
	if s.tables[name] == nil && !isSeeded {
		return result{}, newUnknownDatabaseError(name)
	}
	// Temporary tables and statements belong to a database; the session has one set.
	if name != s.database && (s.store.HasCreatedTable() || len(s.statements) > 0) {
		return result{}, sql.ErrUnsupported
	}
	s.database, s.store.PermanentTables, s.store.HasUnlistedTables = name, s.tables[name], isSeeded
	return result{stateChanges: encodeStateChange(mysql.ChangeSchema, name)}, nil
}

func (s *session) setNames(name string) (outcome result, err error) {
	selected, found := characterSets[name]
	if !found {
		return result{}, sql.ErrUnsupported
	}
	s.Collation = selected.collation
	for _, variable := range []string{"character_set_client", "character_set_connection", "character_set_results"} {
		outcome.stateChanges = append(outcome.stateChanges, encodeStateChange(mysql.ChangeVariable, variable, selected.name)...)
	}
	return outcome, nil
}

func (s *session) setVariable(name string, value sql.Token) (result, error) {
	switch {
	case name == "autocommit" && value.Type == sql.Integer && value.Text == "0":
		s.status &^= mysql.StatusAutocommit
		return result{stateChanges: encodeStateChange(mysql.ChangeVariable, name, "OFF")}, nil
	case name == "autocommit" && value.Type == sql.Integer && value.Text == "1":
		if s.status&mysql.StatusAutocommit == 0 {
			s.finishTransaction()
		}
		s.status |= mysql.StatusAutocommit
		return result{stateChanges: encodeStateChange(mysql.ChangeVariable, name, "ON")}, nil
	case variablePattern.MatchString(name) && value.Type == sql.String && len(value.Text) <= sql.MaxTextSize && s.store.Reserve(len(name)+len(value.Text)):
		undo.SetEntry(&s.store.InputChanges, s.variables, strings.Clone(name), value.Text)
	default:
		return result{}, sql.ErrUnsupported
	}
	return result{}, nil
}

func (s *session) executeOnTable(statement *sql.Statement) (result, error) {
	if s.database == "" {
		return result{}, errNoDatabase
	}
	if statement.Kind == sql.DropTable {
		s.finishTransaction() // Only DROP TEMPORARY TABLE does not commit.
	}
	stored, err := s.store.Execute(statement)
	opensTable := errors.Is(err, sql.ErrDuplicateTable) || err == nil && statement.Kind != sql.CreateTable && statement.Kind != sql.DropTable
	if opensTable && s.status&mysql.StatusAutocommit == 0 {
		s.status |= mysql.StatusInTransaction
	}
	if err != nil {
		return result{}, s.convertError(statement, err)
	}
	if s.status&mysql.StatusInTransaction == 0 {
		s.store.Commit()
	}
	return s.convertResult(statement, stored), nil
}

func (s *session) convertResult(statement *sql.Statement, stored sql.Result) result {
	outcome := result{Rows: stored.Rows, Status: mysql.StatusNoIndexUsed, affectedCount: stored.ChangedCount}
	switch statement.Kind {
	case sql.CreateTable, sql.DropTable, sql.Insert:
		if outcome.Status = 0; stored.MatchedCount > 1 {
			outcome.info = fmt.Sprintf("Records: %d  Duplicates: 0  Warnings: 0", stored.MatchedCount)
		}
	case sql.Update:
		outcome.info = fmt.Sprintf("Rows matched: %d  Changed: %d  Warnings: 0", stored.MatchedCount, stored.ChangedCount)
		if s.Capabilities.Has(mysql.CapabilityFoundRows) {
			outcome.affectedCount = stored.MatchedCount
		}
	case sql.CountRows:
		outcome.Columns = []mysql.Column{nameColumn(countColumn, statement.SelectList)}
	}
	for index, selected := range stored.Columns {
		column := tableTextColumn
		if selected.Type == sql.Integer {
			column = tableIntegerColumn
		}
		column.Schema, column.Table, column.OriginalTable = s.database, statement.Table.Text, statement.Table.Text
		if column.Name, column.OriginalName = selected.Name, selected.Name; statement.Columns != nil {
			column.Name = statement.Columns[index].Name
		}
		outcome.Columns = append(outcome.Columns, column)
	}
	return outcome
}

func (s *session) convertError(statement *sql.Statement, err error) error {
	switch table := statement.Table.Text; {
	case errors.Is(err, sql.ErrDuplicateTable):
		return mysql.ServerError{Code: 1050, State: "42S01", Message: fmt.Sprintf("Table '%s' already exists", table)}
	case errors.Is(err, sql.ErrUndefinedTable) && statement.Kind == sql.DropTable:
		return mysql.ServerError{Code: 1051, State: "42S02", Message: fmt.Sprintf("Unknown table '%s.%s'", s.database, table)}
	case errors.Is(err, sql.ErrUndefinedTable):
		return mysql.ServerError{Code: 1146, State: "42S02", Message: fmt.Sprintf("Table '%s.%s' doesn't exist", s.database, table)}
	default:
		return err
	}
}
