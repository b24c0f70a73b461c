package shell

import (
	_ "embed"
	"regexp"
	"slices"
	"strings"

	"decoysplice/internal/decoy/emulator/shell/profile"
	"decoysplice/internal/protocol/shell"
)

//go:embed survey.txt
var surveyText string

// surveyCommand is a line of survey.txt.
type surveyCommand struct{ option, line string }

func listSurveyCommands() (commands []surveyCommand) {
	for line := range strings.SplitSeq(strings.TrimSpace(surveyText), "\n") {
		switch option, rest, hasOption := strings.Cut(line, ": "); {
		case strings.HasPrefix(line, "#"):
		case hasOption:
			commands = append(commands, surveyCommand{option, rest})
		default:
			commands = append(commands, surveyCommand{line: line})
		}
	}
	return commands
}

type surveyReply struct{ stdout, stderr, status string }

// survey holds the replies of one session by command line, with placeholders.
type survey map[string]surveyReply

// runSurvey omits the commands that are missing or time out.
func (r *recorder) runSurvey(replies survey, terminal *shell.Terminal) {
	commands := slices.DeleteFunc(listSurveyCommands(), func(command surveyCommand) bool { return terminal != nil && command.option == "paged" })
	script := "exec </dev/null"
	for _, command := range commands {
		prefix := "timeout --foreground 10 "
		if command.option == "builtin" {
			prefix = ""
		}
		script += "; " + prefix + command.line + `; printf '\0%d\0' $?; printf '\1' >&2`
	}
	r.client.Setup.Terminal = terminal
	reply := r.client.RunCommand(script)
	r.client.Setup.Terminal = nil
	stdout := r.identity.InsertPlaceholders(strings.ReplaceAll(removeReturns(reply.GetText(shell.KindData)), "\x01", ""))
	outputs, errorOutputs := strings.Split(stdout, "\x00"), strings.Split(r.identity.InsertPlaceholders(reply.GetText(shell.KindStderr)), "\x01")
	if len(outputs) != 2*len(commands)+1 {
		return
	}
	for index, command := range commands {
		if status := outputs[2*index+1]; len(status) < len("124") {
			replies[command.line] = surveyReply{outputs[2*index], errorOutputs[min(index, len(errorOutputs)-1)], status}
		}
	}
}

// mergeSurveys returns, by command line, the persona values of the replies on
// which first and second agree. isSameOnTerminal has the results of compareTerminalSurvey.
func mergeSurveys(first, second survey, isSameOnTerminal map[string]bool) map[string]string {
	values := map[string]string{}
	for _, command := range listSurveyCommands() {
		reply, other := first[command.line], second[command.line]
		template, isMerged := profile.MergeRecordings(reply.stdout+reply.stderr, other.stdout+other.stderr)
		// The order of writes to two streams is unknown.
		if !isMerged || reply.status == "" || reply.status != other.status || reply.stdout != "" && reply.stderr != "" ||
			profile.HasFields(template) && command.option != "gauges" {
			continue
		}
		if command.option == "gauges" {
			template = markCounters(template)
		}
		values[command.line] = profile.FormatReply(reply.status, reply.stderr != "", isSameOnTerminal[command.line], template)
	}
	return values
}

var (
	trafficCounter = regexp.MustCompile(`\b(packets|bytes|errors|dropped) (\d+)`)
	trafficSize    = regexp.MustCompile(`\((?:\{\{gauge:)?([\d.]+)(?:\}\})? (\w*B)\)`)
)

// markCounters marks the traffic counters of ifconfig, which can be equal in two idle slots.
func markCounters(template string) string {
	return trafficSize.ReplaceAllString(trafficCounter.ReplaceAllString(template, "$1 {{gauge:$2}}"), "({{byte_size:$1 $2}})")
}

// compareTerminalSurvey reports which commands print the same on a terminal as on a pipe.
func compareTerminalSurvey(piped, onTerminal survey) map[string]bool {
	isSame := map[string]bool{}
	for line, reply := range onTerminal {
		expected := piped[line].stdout + piped[line].stderr
		_, differsOnlyInNumbers := profile.MergeRecordings(expected, reply.stdout)
		isSame[line] = expected == reply.stdout || differsOnlyInNumbers && trafficCounter.MatchString(expected)
	}
	return isSame
}
