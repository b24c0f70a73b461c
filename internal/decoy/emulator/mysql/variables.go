package mysql

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"time"

	"decoysplice/internal/decoy"
	"decoysplice/internal/protocol/mysql"
)

const (
	sessionVariablesQuery = "show variables"
	globalVariablesQuery  = "show global variables"
)

var (
	variablesQueryPattern = regexp.MustCompile(`^show (global |session )?variables(?: like '([\w%]{1,64})')?$`)
	// volatileVariableTypes holds the field types of the variables that differ in a replay.
	volatileVariableTypes = map[string]string{"timestamp": "epoch", "rand_seed1": "gauge", "rand_seed2": "gauge", "pseudo_thread_id": "gauge"}
	collationNames        = map[int]string{latin1Collation: "latin1_swedish_ci", utf8mb3Collation: "utf8mb3_general_ci", utf8mb4Collation: "utf8mb4_general_ci"}
)

// showVariables answers SHOW VARIABLES from the recorded list and the session's state.
func (s *session) showVariables(scope, namePattern string) (result, bool) {
	isGlobal, query := scope == "global ", sessionVariablesQuery
	if isGlobal {
		query = globalVariablesQuery
	}
	const workPerComparison = 8
	outcome, isExact := s.replies[query]
	if !s.store.SpendWork(workPerComparison * len(outcome.Rows) * (len(namePattern) + 1)) {
		return result{}, false
	}
	selector := regexp.MustCompile("(?i)^" + strings.NewReplacer("%", ".*", "_", ".").Replace(cmp.Or(namePattern, "%")) + "$")
	recordedRows := outcome.Rows
	outcome.Rows = nil
	for _, row := range recordedRows {
		if len(row) != 2 || row[0] == nil || !selector.MatchString(*row[0]) {
			continue
		}
		if value, isSessionState := s.getSessionVariable(*row[0]); isSessionState && !isGlobal {
			row, isExact = []*string{row[0], &value}, isExact && value != ""
		}
		if *row[0] == "hostname" && row[1] != nil && *row[1] == decoy.ProbeHostname {
			row = []*string{row[0], &s.binding.Hostname}
		}
		outcome.Rows = append(outcome.Rows, row)
	}
	outcome.valueTypes = volatileVariableTypes
	return outcome, isExact
}

// getSessionVariable returns "" for session state that the emulator does not know.
func (s *session) getSessionVariable(name string) (value string, isSessionState bool) {
	switch name {
	case "character_set_client", "character_set_connection", "character_set_results":
		value, _, _ = strings.Cut(collationNames[s.Collation], "_")
	case "collation_connection":
		value = collationNames[s.Collation]
	case "character_set_database", "collation_database":
		return "", s.database == "mysql" || s.database == "sys" // the others have the server's default
	case "autocommit":
		return "OFF", s.status&mysql.StatusAutocommit == 0
	case "in_transaction":
		return "1", s.status&mysql.StatusInTransaction != 0
	case "pseudo_thread_id":
		value = fmt.Sprint(s.ConnectionID)
	case "rand_seed1", "rand_seed2":
		value = fmt.Sprint(rand.New(rand.NewPCG(s.binding.Seed, uint64(name[len(name)-1]))).IntN(1 << 30))
	case "timestamp":
		value = fmt.Sprintf("%.6f", float64(time.Now().UnixMicro())/1e6)
	default:
		return "", s.isChangedByCapability(name)
	}
	return value, true
}

// isChangedByCapability reports whether the client's handshake makes a session variable differ from the recorded one.
func (s *session) isChangedByCapability(name string) bool {
	switch name {
	case "sql_mode":
		return s.Capabilities.Has(mysql.CapabilityIgnoreSpace)
	case "wait_timeout":
		return s.Capabilities.Has(mysql.CapabilityInteractive) && s.getRecordedVariable(name) != s.getRecordedVariable("interactive_timeout")
	}
	return false
}

func (s *session) getRecordedVariable(name string) string {
	for _, row := range s.replies[sessionVariablesQuery].Rows {
		if len(row) == 2 && row[0] != nil && row[1] != nil && *row[0] == name {
			return *row[1]
		}
	}
	return ""
}
