package sql

import (
	"encoding/json"
	"fmt"
	"strings"

	"decoysplice/internal/protocol/sqlwire"
)

// Keys of Persona.Services that both emulators use. Their values are JSON.
const (
	// ReplyPrefix precedes the Key of a statement whose result is constant.
	ReplyPrefix = "reply."
	// TablesPrefix precedes a database's name. The value lists the tables that
	// an unqualified name finds there.
	TablesPrefix     = "tables."
	ReservedWordsKey = "reserved_words"
)

// ProbeName is the only table or database that learning creates or changes.
const ProbeName = "probe_name_7f3a"

// SampleQueries has a query of each supported kind. Learning sends them without
// using their results, so that they are timed and compared with the emulator. They
// would change a permanent table ProbeName if they could not create the temporary one.
var SampleQueries = []string{
	"select 1", "select now()", "select current_user", "create temporary table " + ProbeName + " (id int, body text)", "begin",
	"insert into " + ProbeName + " values (1, 'a')", "commit", "insert into " + ProbeName + " values (2, 'b')", "insert into " + ProbeName + " values (3, 'c')",
	"update " + ProbeName + " set body = 'd' where id = 1", "select body from " + ProbeName + " where id = 1", "begin", "delete from " + ProbeName + " where id = 2",
	"rollback", "select count(*) from " + ProbeName, "drop table " + ProbeName,
}

// NameSet is a case-insensitive set of names.
type NameSet map[string]bool

// Contains reports whether name is in the set.
func (s NameSet) Contains(name string) bool { return s[strings.ToLower(name)] }

// UnmarshalJSON decodes a list of names.
func (s *NameSet) UnmarshalJSON(data []byte) error {
	var names []string
	err := json.Unmarshal(data, &names)
	*s = NameSet{}
	for _, name := range names {
		(*s)[strings.ToLower(name)] = true
	}
	return err
}

// ListFirstCells returns the values in the first column of rows, except NULL.
func ListFirstCells(rows [][]*string) []string {
	values := []string{}
	for _, row := range rows {
		if len(row) > 0 && row[0] != nil {
			values = append(values, *row[0])
		}
	}
	return values
}

// CheckRows returns an error unless each of rows has columnCount cells.
func CheckRows(key string, rows [][]*string, columnCount int) error {
	for index, row := range rows {
		if len(row) != columnCount {
			return fmt.Errorf("persona value %q: row %d has %d cells, expected %d", ReplyPrefix+key, index, len(row), columnCount)
		}
	}
	return nil
}

// EncodeValues returns values as persona values in JSON.
func EncodeValues(values map[string]any) (map[string]string, error) {
	service := map[string]string{}
	for key, value := range values {
		data, err := json.Marshal(value)
		if err != nil {
			return nil, fmt.Errorf("encode persona value %q: %w", key, err)
		}
		service[key] = string(data)
	}
	return service, nil
}

// DecodeValue decodes the required persona value key into target.
func DecodeValue(service map[string]string, key string, target any) error {
	text, found := service[key]
	if !found {
		return fmt.Errorf("the persona has no value %q", key)
	}
	if err := json.Unmarshal([]byte(text), target); err != nil {
		return fmt.Errorf("persona value %q: %w", key, err)
	}
	return nil
}

// DecodeGroup decodes the persona values whose keys start with prefix into
// group, by the rest of their keys.
func DecodeGroup[Value any](service map[string]string, prefix string, group *map[string]Value) error {
	*group = map[string]Value{}
	for key := range service {
		if name, found := strings.CutPrefix(key, prefix); found {
			var value Value
			if err := DecodeValue(service, key, &value); err != nil {
				return err
			}
			(*group)[name] = value
		}
	}
	return nil
}

// ReadRow returns the cells in the rest of payload. The function readCell
// returns nil for NULL.
func ReadRow(payload *sqlwire.Cursor, readCell func(*sqlwire.Cursor) []byte) []*string {
	var row []*string
	for payload.HasMore() {
		var cell *string
		if data := readCell(payload); data != nil {
			cell = new(string(data))
		}
		row = append(row, cell)
	}
	return row
}
