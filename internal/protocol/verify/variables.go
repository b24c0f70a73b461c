package verify

import (
	"regexp"
	"strings"
)

const maxAssignmentCount = 256

var (
	assignment        = regexp.MustCompile(`(?:^|[\s;&|(])([A-Za-z_]\w{0,63})=("?\$\([^)]{0,200}|"?\x60[^\x60]{0,200}|[^\s;&|]{0,200})`)
	variableReference = regexp.MustCompile(`\$\{?\w+`)
)

func (v *Verifier) trackAssignments(command string) {
	if v.protocolName != "ssh" || len(command) > maxLineSize || !strings.Contains(command, "=") {
		return
	}
	if v.assignments == nil || len(v.assignments) > maxAssignmentCount {
		v.assignments = map[string]string{}
	}
	for _, match := range assignment.FindAllStringSubmatch(command, maxAssignmentCount) {
		v.assignments[strings.Clone(match[1])] = strings.Clone(match[2])
	}
}

// omitExceptedVariables returns command without its references to variables whose
// last assignment matches the except_variables of r.
func (v *Verifier) omitExceptedVariables(r *rule, command string) string {
	if r.exceptVariables == nil || len(v.assignments) == 0 {
		return command
	}
	return variableReference.ReplaceAllStringFunc(command, func(reference string) string {
		if value, found := v.assignments[strings.TrimLeft(reference, "${")]; found && r.exceptVariables.MatchString(value) {
			return ""
		}
		return reference
	})
}
