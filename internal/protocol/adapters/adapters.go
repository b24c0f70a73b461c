// Package adapters is the table of protocol adapters.
package adapters

import (
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/generic"
	"decoysplice/internal/protocol/ssh"
)

// New returns the built-in adapters and one generic adapter for each of
// framings, by protocol name. Each framing must have passed Validate.
func New(framings map[string]generic.Framing) map[string]protocol.Adapter {
	adapters := map[string]protocol.Adapter{
		// One line per protocol, sorted by name.
		"ssh": ssh.New(),
	}
	return adapters
}
