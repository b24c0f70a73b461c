// Package adapters is the table of protocol adapters.
package adapters

import (
	"decoysplice/internal/base/snapshot"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/generic"
	"decoysplice/internal/protocol/modbus"
	"decoysplice/internal/protocol/mysql"
	"decoysplice/internal/protocol/postgres"
	"decoysplice/internal/protocol/s7comm"
	"decoysplice/internal/protocol/smtp"
	"decoysplice/internal/protocol/ssh"
)

// A verifier holds its adapter. Those that are pointers are externals instead.
func init() {
	snapshot.Register(modbus.Adapter{}, mysql.Adapter{}, postgres.Adapter{}, generic.Raw{}, s7comm.Adapter{}, smtp.Adapter{})
}

// New returns the built-in adapters and one generic adapter for each of
// framings, by protocol name. Each framing must have passed Validate.
func New(framings map[string]generic.Framing) map[string]protocol.Adapter {
	adapters := map[string]protocol.Adapter{
		"modbus":   modbus.Adapter{},
		"mysql":    mysql.Adapter{},
		"postgres": postgres.Adapter{},
		"raw":      generic.Raw{},
		"s7comm":   s7comm.Adapter{},
		"smtp":     smtp.Adapter{},
		"ssh":      ssh.New(),
	}
	for name, framing := range framings {
		adapters[name] = generic.New(framing)
	}
	return adapters
}
