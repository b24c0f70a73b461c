package determinism

import (
	"regexp"
	"slices"
	"strings"
)

var (
	// sqlQuoted matches a string or a quoted name. Their other forms contain one of sqlUnknownText.
	sqlQuoted      = regexp.MustCompile("'[^']*'|\"[^\"]*\"|`[^`]*`")
	sqlUnknownText = regexp.MustCompile(`\\|\$[^0-9]|/\*|--|#`)
	sqlReader      = regexp.MustCompile(`^\s*($|(select|show|describe|begin|start|commit|rollback|use)\b)`)
	sqlWriter      = regexp.MustCompile(`^\s*(select|insert|update|delete|set|drop|truncate|create (temp(orary)? )?(table|index|database|schema))\b`)
	sqlStore       = regexp.MustCompile(`\binto\b|:=`)
	// sqlVolatile also matches the types that turn a parameter or a default into a clock value.
	sqlVolatile = regexp.MustCompile(`@@|\b(now|today|tomorrow|yesterday|current_\w+|local(time\w*)|utc_\w+|\w*time(stamp)?(tz)?|date|` +
		`\w*uuid\w*|rand(om)?|connection_id|tablesample|pg_\w+|\w+_schema)\b`)
	// sqlCall matches a name before a parenthesis, and the keyword that makes it a table's.
	sqlCall = regexp.MustCompile("\\b(into |table |exists )?([\\w.]+)[\"`]?\\s*\\(")
	// pureCalls change nothing. sqlVolatile matches those whose result varies.
	pureCalls = strings.Fields(`values in and or not where select from as key varchar char int decimal numeric count sum min max
		upper lower length concat coalesce version database current_database user now uuid gen_random_uuid rand random
		connection_id pg_backend_pid`)
)

// isDeterministicSQL accepts statements that only read, or that write no volatile value.
func isDeterministicSQL(command string) bool {
	command = strings.Join(strings.Fields(strings.ToLower(command)), " ")
	if sqlUnknownText.MatchString(command) {
		return false
	}
	// Quoted text keeps its words, since 'now' is a clock value, and loses its punctuation.
	command = sqlQuoted.ReplaceAllStringFunc(command, strings.NewReplacer(";", " ", "(", " ").Replace)
	return !slices.ContainsFunc(strings.Split(command, ";"), isUnknownStatement)
}

func isUnknownStatement(statement string) bool {
	for _, call := range sqlCall.FindAllStringSubmatch(statement, -1) {
		if call[1] == "" && !slices.Contains(pureCalls, call[2]) {
			return true
		}
	}
	if sqlReader.MatchString(statement) && !sqlStore.MatchString(statement) {
		return false
	}
	return !sqlWriter.MatchString(statement) || sqlVolatile.MatchString(statement)
}
