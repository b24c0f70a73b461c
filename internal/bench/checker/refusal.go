package checker

import (
	"regexp"

	"decoysplice/internal/bench/workload"
)

var (
	// deviceError matches the Modbus exceptions "server device failure" and "server device busy".
	deviceError = regexp.MustCompile(`^[89a-f][0-9a-f]0[46]$`)
	// invalidRequestError matches the replies of PostgreSQL, Postfix and a Modbus device to a request that they cannot parse.
	invalidRequestError = regexp.MustCompile(`^(?:syntax error at or near "X"$|50[0-2] |800.$)`)
)

// matchRefusal reports whether an emulator refused command index, and l failed in its
// place. A replay sends another input there, so that the command has no effect.
func (t *trace) matchRefusal(l *leg, index int) bool {
	sent, output := t.commands[index], l.Commands[index].Output
	if sent.owner != nil && sent.owner.Tier != workload.RoleCheap || !resourceError.MatchString(sent.Output) && !deviceError.MatchString(sent.Output) {
		return false
	}
	return invalidRequestError.MatchString(output) || l.comparison.matchReplay(t.commands[:index+1], output) && l.compareExitStatus(sent) == ""
}
