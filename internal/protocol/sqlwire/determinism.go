package sqlwire

import (
	"regexp"
	"slices"
	"strings"
	"time"

	"decoysplice/internal/protocol"
)

var (
	// sqlQuoted matches a string or a quoted name. Their other forms contain one of sqlUnknownText.
	sqlQuoted      = regexp.MustCompile("'[^']*'|\"[^\"]*\"|`[^`]*`")
	sqlUnknownText = regexp.MustCompile(`\\|\$[^0-9]|/\*|--|#`)
	sqlReader      = regexp.MustCompile(`^\s*($|(select|show|describe|begin|start transaction|commit|rollback|use)\b)`)
	sqlWriter      = regexp.MustCompile(`^\s*(select|insert|update|delete|set|drop|truncate|create (temp(orary)? )?(table|index|database|schema))\b`)
	sqlStore       = regexp.MustCompile(`\b(into|atomic)\b|:=`)
	// sqlLeadingComment matches the comment with which a driver names itself. MySQL runs one that has a "!".
	sqlLeadingComment = regexp.MustCompile(`^/\*[^*!]*[^*!/]\*/`)
	// sqlSessionWriter matches statements that change only their session, unless they match sqlServerScope.
	sqlSessionWriter = regexp.MustCompile(`^\s*(set|reset|discard|deallocate|savepoint|release|end|abort|create temp(orary)? table)\b`)
	sqlServerScope   = regexp.MustCompile(`\b(global|persist\w*|password|default role|statement|master|slave|replica|query cache|next value)\b`)
	// sqlVolatile also matches the types that turn a parameter or a default into a clock value.
	sqlVolatile = regexp.MustCompile(`@@|\b(now|today|tomorrow|yesterday|current_\w+|local(time\w*)|utc_\w+|\w*time(stamp)?(tz)?|date|` +
		`\w*uuid\w*|rand(om)?|connection_id|tablesample|versioning|inet_\w+|pg_\w+|\w+_schema)\b`)
	// sqlSessionTime matches a query that may show when the session began, which no replay restores.
	sqlSessionTime = regexp.MustCompile(`\bbackend_start\b|[^( ] ?\*.*\bpg_stat_activity\b`)
	// sqlCall matches a name before a parenthesis, and the keyword that makes it a table's.
	sqlCall = regexp.MustCompile("\\b(into |table |exists )?([\\w.]+)[\"`]?\\s*\\(")
	// pureCalls change nothing. sqlVolatile matches those whose result varies.
	pureCalls = strings.Fields(`values in and or not where select from as key varchar char int decimal numeric count sum min max
		upper lower length concat coalesce version database current_database user now uuid gen_random_uuid rand random
		connection_id pg_backend_pid current_user current_schema current_setting schema session_user system_user
		inet_server_addr inet_server_port inet_client_addr pg_is_in_recovery pg_postmaster_start_time pg_sleep`)
)

// CompleteDescriptor returns descriptor with what all databases share. hasCompleteCommand
// reports whether an input that is not fragmented runs nothing but its Command.
func CompleteDescriptor(hasCompleteCommand func(protocol.Message) bool, descriptor protocol.Descriptor) protocol.Descriptor {
	// A client cancels a query on a second connection, and only the first one's proxy can translate the identifier.
	descriptor.HashesAddressesOnly = true
	descriptor.SlotCost = 50 * time.Millisecond // Each slot has a server.
	isDescribed := func(input protocol.Message) bool { return input.Kind != KindFirstFragment && hasCompleteCommand(input) }
	descriptor.IsDeterministic = func(input protocol.Message) bool { return isDescribed(input) && isDeterministicSQL(input.Command) }
	descriptor.IsReadOnlyRequest = func(input protocol.Message) bool {
		return isDescribed(input) && (!input.Has(protocol.Submit) || isReadOnlySQL(input.Command))
	}
	descriptor.MayHideWrite = func(input protocol.Message, hasVisitWritten bool) bool {
		return hasVisitWritten && input.Has(protocol.Submit)
	}
	return descriptor
}

// isDeterministicSQL accepts statements that only read, or that write no volatile value.
func isDeterministicSQL(command string) bool {
	return matchesAllStatements(command, func(statement string) bool {
		return !sqlSessionTime.MatchString(statement) && (isReadingStatement(statement) || sqlWriter.MatchString(statement) && !sqlVolatile.MatchString(statement))
	})
}

// isReadOnlySQL accepts statements that change at most their own session.
func isReadOnlySQL(command string) bool {
	return matchesAllStatements(command, func(statement string) bool {
		return isReadingStatement(statement) || sqlSessionWriter.MatchString(statement) && !sqlServerScope.MatchString(statement)
	})
}

func isReadingStatement(statement string) bool {
	return sqlReader.MatchString(statement) && !sqlStore.MatchString(statement)
}

// matchesAllStatements is false if command has text or a call that is not known.
func matchesAllStatements(command string, isMatch func(statement string) bool) bool {
	command = sqlLeadingComment.ReplaceAllString(strings.Join(strings.Fields(strings.ToLower(command)), " "), "")
	if sqlUnknownText.MatchString(command) {
		return false
	}
	// Quoted text keeps its words, since 'now' is a clock value, and loses its punctuation.
	command = sqlQuoted.ReplaceAllStringFunc(command, strings.NewReplacer(";", " ", "(", " ").Replace)
	return !slices.ContainsFunc(strings.Split(command, ";"), func(statement string) bool { return hasUnknownCall(statement) || !isMatch(statement) })
}

func hasUnknownCall(statement string) bool {
	return slices.ContainsFunc(sqlCall.FindAllStringSubmatch(statement, -1), func(call []string) bool {
		return call[1] == "" && !slices.Contains(pureCalls, strings.TrimPrefix(call[2], "pg_catalog."))
	})
}
