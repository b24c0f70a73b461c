package shell

import (
	"maps"
	"slices"
)

// ListImitatedTerminalTypes returns the types that start without an escalation.
func ListImitatedTerminalTypes() []string {
	return slices.Concat(slices.Collect(maps.Values(terminalClasses))...)
}
