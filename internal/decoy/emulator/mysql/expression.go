package mysql

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"decoysplice/internal/decoy/emulator/sql"
	"decoysplice/internal/protocol/mysql"
)

// Column flags.
const (
	flagNotNull  = 0x01
	flagBlob     = 0x10
	flagUnsigned = 0x20
	flagBinary   = 0x80
)

const (
	// stringDecimals is what MariaDB reports as the scale of a string expression.
	stringDecimals = 39
	// maxColumnNameSize is below the length at which the server truncates a name.
	maxColumnNameSize = 250
)

// The columns of MariaDB 10.11, without their names.
var (
	tableIntegerColumn = mysql.Column{Collation: binaryCollation, Length: 11, Type: mysql.TypeLong}
	tableTextColumn    = mysql.Column{Length: sql.MaxTextSize, Type: mysql.TypeBlob, Flags: flagBlob}
	countColumn        = mysql.Column{Collation: binaryCollation, Length: 21, Type: mysql.TypeLongLong, Flags: flagNotNull | flagBinary}
	connectionIDColumn = mysql.Column{Collation: binaryCollation, Length: 10, Type: mysql.TypeLong, Flags: flagNotNull | flagUnsigned | flagBinary}
	nowColumn          = mysql.Column{Collation: binaryCollation, Length: len(time.DateTime), Type: mysql.TypeDateTime, Flags: flagNotNull | flagBinary}
	nullColumn         = mysql.Column{Collation: binaryCollation, Type: mysql.TypeNull, Flags: flagBinary}
	userColumn         = mysql.Column{Length: 384, Type: mysql.TypeVarString, Decimals: stringDecimals}
	databaseColumn     = mysql.Column{Length: 64, Type: mysql.TypeVarString, Decimals: stringDecimals}
	uuidColumn         = mysql.Column{Length: 36, Type: mysql.TypeString, Decimals: stringDecimals, TypeName: "uuid"}
	variableColumn     = mysql.Column{Length: 1<<24 - 1, Type: mysql.TypeLongBlob, Decimals: stringDecimals}
	unsetColumn        = mysql.Column{Collation: binaryCollation, Length: 1 << 24, Type: mysql.TypeLongBlob, Flags: flagBinary, Decimals: stringDecimals}
)

func nameColumn(column mysql.Column, name string) mysql.Column {
	column.Name = name
	return column
}

func newScalar(column mysql.Column, name string, cell *string) (result, bool) {
	isNameExact := len(name) <= maxColumnNameSize && !strings.ContainsFunc(name, func(r rune) bool { return r < ' ' || r == 0x7f || r > maxRunes[3] })
	return result{Columns: []mysql.Column{nameColumn(column, name)}, Rows: [][]*string{{cell}}}, isNameExact
}

// evaluateConstant answers a query that reads no temporary table.
func (s *session) evaluateConstant(statement *sql.Statement) (result, bool) {
	if parts := s.dialect.SplitSelectList(statement); parts != nil {
		columns, rows, isConstant := sql.JoinScalars(parts, func(part *sql.Statement) ([]mysql.Column, [][]*string, bool) {
			scalar, isConstant := s.evaluateConstant(part)
			return scalar.Columns, scalar.Rows, isConstant
		})
		return result{Columns: columns, Rows: rows}, isConstant
	}
	if match := variablesQueryPattern.FindStringSubmatch(statement.Key); match != nil {
		return s.showVariables(match[1], match[2])
	}
	name := statement.SelectList
	switch {
	case strings.HasPrefix(name, "@@") && s.isChangedByCapability(strings.ToLower(name[strings.LastIndexAny(name, "@.")+1:])):
		return result{}, false
	case statement.Kind == sql.SelectLiteral:
		return evaluateLiteral(statement.Value)
	case strings.ContainsAny(name, " \t\r\n/"):
		return result{}, false // Some functions permit no blank before "(".
	case variablePattern.MatchString(name) && statement.Key == "select "+strings.ToLower(name):
		if value, isSet := s.variables[strings.ToLower(name)]; isSet {
			return newScalar(variableColumn, name, &value)
		}
		return newScalar(unsetColumn, name, nil)
	}
	key, user := statement.Key, s.binding.Login.User
	switch key {
	case "select current_user", "select current_user ( )":
		return newScalar(userColumn, name, new(user+"@"+s.account.Host))
	case "select user ( )":
		return newScalar(userColumn, name, new(user+"@"+s.binding.Source.Addr().String()))
	case "select database ( )", "select schema ( )":
		if s.database == "" {
			return newScalar(databaseColumn, name, nil)
		}
		return newScalar(databaseColumn, name, new(s.database))
	case "select connection_id ( )":
		return newScalar(connectionIDColumn, name, new(strconv.FormatUint(s.ConnectionID, 10)))
	case "select uuid ( )":
		if statement.IsBareCall() {
			return newScalar(uuidColumn, name, new(s.generateUUID()))
		}
	case "select now ( )":
		return newScalar(nowColumn, name, new(time.Now().In(time.FixedZone("", s.utcOffset)).Format(time.DateTime)))
	case "show tables":
		key = showTablesPrefix + s.database
	}
	recorded, found := s.replies[key]
	if database := s.binding.GetRoleDatabase(); found && database != "" && key == databasesQuery {
		index, _ := slices.BinarySearch(sql.ListFirstCells(recorded.Rows), database)
		recorded.Rows = slices.Insert(slices.Clip(recorded.Rows), index, []*string{&database})
	}
	// The column of an expression is named as it was typed, but not that of TRUE.
	if strings.ContainsAny(name, "(@") && len(recorded.Columns) == 1 {
		recorded.Columns = []mysql.Column{nameColumn(recorded.Columns[0], name)}
	}
	return recorded, found
}

func evaluateLiteral(literal sql.Token) (result, bool) {
	const maxLongSize = 9
	name := literal.Text
	column := mysql.Column{Collation: binaryCollation, Length: len(name), Type: mysql.TypeLong, Flags: flagNotNull | flagBinary}
	switch {
	case literal.Type == sql.Null:
		column, name = nullColumn, "NULL"
	case literal.Type == sql.String:
		column = mysql.Column{Length: utf8.RuneCountInString(name), Type: mysql.TypeVarString, Flags: flagNotNull, Decimals: stringDecimals}
		name = strings.TrimLeft(name, " ")
	case literal.Type == sql.Decimal:
		_, fraction, _ := strings.Cut(name, ".")
		column.Type, column.Length, column.Decimals = mysql.TypeNewDecimal, len(name)+1, len(fraction)
	case len(name) > maxLongSize:
		column.Type = mysql.TypeLongLong
	}
	return newScalar(column, name, literal.GetCell())
}

// generateUUID returns a version 1 UUID, whose clock sequence and node are
// constant for one host.
func (s *session) generateUUID() string {
	const gregorianOffset = 122192928000000000
	ticks := uint64(time.Now().UnixNano()/100) + gregorianOffset
	suffix := mysql.GetUUIDSuffix(s.binding)
	return fmt.Sprintf("%08x-%04x-1%03x-%x-%x", uint32(ticks), uint16(ticks>>32), ticks>>48, suffix[:2], suffix[2:])
}
