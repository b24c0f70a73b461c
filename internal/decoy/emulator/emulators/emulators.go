// Package emulators is the table of bundled cheap decoys.
package emulators

import (
	"context"

	"decoysplice/internal/decoy"
	"decoysplice/internal/decoy/emulator/modbus"
	"decoysplice/internal/decoy/emulator/mysql"
	"decoysplice/internal/decoy/emulator/postgres"
	"decoysplice/internal/decoy/emulator/s7comm"
	"decoysplice/internal/decoy/emulator/shell"
	"decoysplice/internal/decoy/emulator/smtp"
	"decoysplice/internal/persona"
	"decoysplice/internal/protocol"
)

// Entry is the emulator of one protocol.
type Entry struct {
	// Learn returns the values of Persona.Services that New needs.
	Learn func(ctx context.Context, open func(protocol.Binding) (protocol.Conn, error)) (map[string]string, error)
	New   func(*persona.Persona) (decoy.Emulator, error)
	// Keys holds the keys of Persona.Services, each with the pattern of its value. A key that ends in a dot or
	// a space is a prefix. The adapter or emulator checks a value whose pattern is empty. Nil allows any key.
	Keys map[string]string
}

var entries = map[string]Entry{
	"modbus": {modbus.Learn, modbus.New, map[string]string{"coils.": "", "discrete_inputs.": "", "holding_registers.": "", "input_registers.": "", "reply.": ""}},
	"mysql": {mysql.Learn, mysql.New, map[string]string{
		"authentication": "mysql_native_password|caching_sha2_password", "tls": "on|off", "login_timeout": `\d{1,9}`,
		"version": "", "capabilities": `0x[0-9a-fA-F]{1,16}|\d{1,19}`, "collation": `\d{1,3}`,
		"account": "", "utc_offset": "", "reserved_words": "", "reply.": "", "tables.": "",
	}},
	"postgres": {postgres.Learn, postgres.New, map[string]string{
		"authentication": "scram-sha-256|md5|password", "tls": "on|off", "login_timeout": `\d{1,9}`,
		"parameters": "", "first_table_oid": "", "shows_session_addresses": "", "reserved_words": "", "report.": "", "reply.": "", "tables.": "",
	}},
	"s7comm": {s7comm.Learn, s7comm.New, map[string]string{"reference": "", "setup": "", "status.": "", "size.": ""}},
	"smtp":   {smtp.Learn, smtp.New, nil},
	"ssh": {shell.Learn, shell.New, map[string]string{
		"version": "", "auth_methods": "", "authorized_keys.": "", "max_startups": "", "login_grace_time": "", "max_auth_tries": "", "max_sessions": "",
		"tree": "", "processes": "", "terminal_types": "", "fixed_user": "", "model_cpu_count": "", "unsupported": "", "sftp_version": "", "sftp_limits": "",
		"file ": "", "output ": "", "terminal_output ": "", "environment ": "", "greeting ": "", "prompt ": "", "aliases ": "",
		"cron_process": "", "binary_file ": "", "reply ": "", "root_reply ": "", "user_reply ": "",
	}},
}

// Find returns the emulator of protocolName.
func Find(protocolName string) (entry Entry, ok bool) {
	entry, ok = entries[protocolName]
	return entry, ok
}
