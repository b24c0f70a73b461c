package postgres

import (
	"maps"
	"slices"
	"strings"

	"decoysplice/internal/decoy/emulator/sql"
	"decoysplice/internal/decoy/emulator/undo"
	"decoysplice/internal/protocol/postgres"
)

// canonicalValues lists the settings that drivers change at start-up: by
// lowercase name, the lowercase values and how the server reports each.
var canonicalValues = map[string]map[string]string{
	"client_encoding":             {"utf8": "UTF8", "utf-8": "UTF8", "'utf-8'": "UTF8", "sql_ascii": "SQL_ASCII"},
	"datestyle":                   {"iso, mdy": "ISO, MDY"},
	"timezone":                    {"utc": "UTC", "etc/utc": "Etc/UTC", "gmt": "GMT"},
	"extra_float_digits":          {"1": "1", "2": "2", "3": "3"},
	"standard_conforming_strings": {"on": "on"},
}

func (s *session) changeSetting(name, value string) error {
	name = strings.Clone(strings.ToLower(name))
	previous := s.settings[name]
	canonical, isSupported := canonicalValues[name][strings.ToLower(value)]
	switch {
	case name == "application_name":
		canonical = strings.Clone(value)
		isSupported = len(value) <= postgres.MaxNameSize && !strings.ContainsFunc(value, func(r rune) bool { return r < ' ' || r > '~' })
	case name == "datestyle" && strings.EqualFold(value, "iso"):
		canonical, isSupported = previous, strings.HasPrefix(previous, "ISO")
	}
	if !isSupported || !s.store.Reserve(len(canonical)) {
		return sql.ErrUnsupported
	}
	undo.SetEntry(&s.store.InputChanges, s.settings, name, canonical)
	s.store.AddUndo(func() { undo.SetEntry(&s.store.InputChanges, s.settings, name, previous) })
	return nil
}

// reportSettings sends the parameters whose values the client does not have.
func (s *session) reportSettings() {
	for _, reported := range s.parameters {
		name := strings.ToLower(reported.Name)
		if value, isKnown := s.reportedSettings[name]; !isKnown || value != s.settings[name] {
			s.reportedSettings[name] = s.settings[name]
			s.sendFrame(postgres.EncodeFrame(postgres.TypeParameterStatus, postgres.EncodeStrings(reported.Name, s.settings[name])))
		}
	}
}

// printsUTC reports whether the server prints a timestamp in ISO style and UTC.
func (s *session) printsUTC() bool {
	return strings.HasPrefix(s.settings["datestyle"], "ISO") && slices.Contains(slices.Collect(maps.Values(canonicalValues["timezone"])), s.settings["timezone"])
}
