// Package determinism recognizes the inputs whose effect on a full machine a
// replay restores. It is a list of what is known: any other input may leave state
// that no reply shows, such as a background job or a stored clock value.
package determinism

import "decoysplice/internal/protocol"

// IsDeterministic reports whether input leaves the same state on any full machine
// at any time, apart from file times. Its reply may differ: that is verified.
func IsDeterministic(protocolName string, input protocol.Message) bool {
	switch protocolName {
	case "ssh":
		return isDeterministicShellInput(input)
	case "postgres", "mysql":
		return isDescribedByCommand(protocolName, input) && isDeterministicSQL(input.Command)
	case "s7comm":
		return s7Reader.MatchString(input.Command) || !s7UserData.MatchString(input.Command)
	case "smtp", "modbus": // their state is an envelope, or the values that were written
		return true
	default:
		return false
	}
}
