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
}

var entries = map[string]Entry{
	"modbus":   {modbus.Learn, modbus.New},
	"mysql":    {mysql.Learn, mysql.New},
	"postgres": {postgres.Learn, postgres.New},
	"s7comm":   {s7comm.Learn, s7comm.New},
	"smtp":     {smtp.Learn, smtp.New},
	"ssh":      {shell.Learn, shell.New},
}

// Find returns the emulator of protocolName.
func Find(protocolName string) (entry Entry, ok bool) {
	entry, ok = entries[protocolName]
	return entry, ok
}
