package sqlwire

import (
	"regexp"
	"slices"
	"strings"
	"time"

	"decoysplice/internal/protocol"
)

var (
	sqlDollarQuote = regexp.MustCompile(`\$[^0-9]`)
	sqlReader      = regexp.MustCompile(`^\s*($|(select|show|describe|begin|start transaction|commit|rollback|use)\b)`)
	sqlWriter      = regexp.MustCompile(`^\s*(select|insert|update|delete|set|drop|truncate|create (temp(orary)? )?(table|index|database|schema))\b`)
	sqlStore       = regexp.MustCompile(`\b(into|atomic)\b|:=`)
	// sqlLeadingComment matches the comment with which a driver names itself. MySQL runs one that has a "!".
	sqlLeadingComment = regexp.MustCompile(`^/\*[^*!]*[^*!/]\*/`)
	// sqlSessionWriter matches statements that change only their session, unless they match sqlServerScope.
	sqlSessionWriter = regexp.MustCompile(`^\s*(set|reset|discard|deallocate|savepoint|release|end|abort|create temp(orary)? table)\b`)
	sqlServerScope   = regexp.MustCompile(`\b(global|persist\w*|password|default role|statement|master|slave|replica|query cache|next value)\b`)
	// sqlSessionTime matches a query that may show when the session began, which no replay restores.
	sqlSessionTime = regexp.MustCompile(`\bbackend_start\b|[^( ] ?\*.*\bpg_stat_activity\b`)
	// pureCalls change nothing. hasVolatileValue finds those whose result varies.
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
		return !mayShowSessionTime(statement) && (isReadingStatement(statement) || sqlWriter.MatchString(statement) && !hasVolatileValue(statement))
	})
}

// isReadOnlySQL accepts statements that change at most their own session.
func isReadOnlySQL(command string) bool {
	return matchesAllStatements(command, func(statement string) bool {
		return isReadingStatement(statement) || sqlSessionWriter.MatchString(statement) && !sqlServerScope.MatchString(statement)
	})
}

func mayShowSessionTime(statement string) bool {
	return (strings.Contains(statement, "backend_start") || strings.Contains(statement, "pg_stat_activity")) && sqlSessionTime.MatchString(statement)
}

func isReadingStatement(statement string) bool {
	return sqlReader.MatchString(statement) && !sqlStore.MatchString(statement)
}

// matchesAllStatements is false if command has text or a call that is not known.
func matchesAllStatements(command string, isMatch func(statement string) bool) bool {
	command = sqlLeadingComment.ReplaceAllString(strings.Join(strings.Fields(strings.ToLower(command)), " "), "")
	// A string or a quoted name in another form than blankQuotedPunctuation knows contains one of these.
	if strings.ContainsAny(command, `\#`) || strings.Contains(command, "/*") || strings.Contains(command, "--") || sqlDollarQuote.MatchString(command) {
		return false
	}
	command = blankQuotedPunctuation(command)
	return !slices.ContainsFunc(strings.Split(command, ";"), func(statement string) bool { return hasUnknownCall(statement) || !isMatch(statement) })
}
