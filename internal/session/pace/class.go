package pace

import (
	"path"
	"slices"
	"strconv"
	"strings"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

// Limits on the work and memory that one input can cause.
const (
	scannedByteLimit = 2048
	termCountLimit   = 48
	termSizeLimit    = 16
)

// Terms that a command line has besides the names of its programs.
const (
	termProgram = "+program" // an execve
	// termConcurrent replaces termProgram after the first program of a pipeline.
	termConcurrent = "+concurrent"
	termFork       = "+fork"
	termPipe       = "+pipe"
	termBackground = "+background"
	termRedirect   = "+redirect"
)

// Classify returns the class of input: a group, such as "exec" or "key", and the
// terms that add to the group's latency, separated by spaces.
func Classify(protocolName string, input protocol.Message) string {
	command := input.Command[:min(len(input.Command), scannedByteLimit)]
	if protocolName != shell.Protocol {
		return strings.TrimSpace("kind-" + strconv.Itoa(int(input.Kind)) + " " + extractVerb(command))
	}
	const sftpInit = 1
	var group string
	switch {
	case input.Kind == shell.KindExec:
		group = "exec"
	case input.Kind == shell.KindShell:
		return "shell"
	case input.Kind == shell.KindSubsystem:
		return "subsystem"
	case input.Kind == shell.KindSFTP && !input.Has(protocol.Opaque) && len(input.Data) > 4 && input.Data[4] == sftpInit:
		return "sftp-init" // it waits for the server to start
	case input.Kind == shell.KindSFTP:
		return "sftp"
	case input.Has(protocol.Submit):
		group = "line"
	case input.Has(protocol.Interactive):
		return "key"
	default:
		return "stdin"
	}
	return strings.Join(append([]string{group}, listShellTerms(command, group == "exec")...), " ")
}

// extractVerb returns the first word of a text command, or the function code of
// a command in hexadecimal.
func extractVerb(command string) string {
	command = strings.TrimSpace(command)
	if len(command) >= 2 && command[0] >= '0' && command[0] <= '9' {
		return command[:2]
	}
	verb := strings.ToLower(command[:min(len(command), termSizeLimit)])
	if end := strings.IndexFunc(verb, func(r rune) bool { return r < 'a' || r > 'z' }); end >= 0 {
		return verb[:end]
	}
	return verb
}

var builtinNames = []string{":", "[", "cd", "echo", "exit", "export", "false", "history", "kill", "printf", "pwd", "set", "test", "true", "type", "ulimit", "umask", "unset"}

// listShellTerms approximates the processes that bash starts for line. With
// replacesShell, the last program runs without a fork, as under bash -c.
func listShellTerms(line string, replacesShell bool) []string {
	var terms []string
	isPiped, startTerm := false, termProgram
	for line != "" && len(terms) < termCountLimit {
		var command, operator string
		command, operator, line = cutCommand(line)
		name := findProgramName(command)
		isProgram := name != "" && !slices.Contains(builtinNames, name)
		switch {
		case operator == "&":
			terms = append(terms, termFork, termBackground)
			continue
		case isPiped:
			terms = append(terms, termPipe)
		case operator == "|", operator == "(", isProgram && operator != ")" && (operator != "" || !replacesShell):
			terms = append(terms, termFork)
		}
		if isProgram {
			terms, startTerm = append(terms, startTerm, name), termConcurrent
		}
		if strings.Contains(command, ">") {
			terms = append(terms, termRedirect)
		}
		if isPiped = operator == "|"; !isPiped {
			startTerm = termProgram
		}
		if operator == ")" {
			line = ": " + strings.TrimPrefix(line, `"`) // the rest continues the outer command
		}
	}
	return terms
}

// cutCommand splits line around its first control operator outside quotes.
func cutCommand(line string) (command, operator, rest string) {
	var quote, previous byte
	for index := 0; index < len(line); index++ {
		character := line[index]
		switch {
		case character == '\\' && quote != '\'':
			index++
		case character == '(' && previous == '$' && quote != '\'':
			if !strings.HasPrefix(line[index:], "((") {
				return line[:index-1], "(", line[index+1:]
			}
			index += strings.Index(line[index:], "))") + 1
		case quote != 0:
			if character == quote {
				quote = 0
			}
		case character == '\'' || character == '"':
			quote = character
		case character == '#' && previous == ' ':
			if _, rest, hasNextLine := strings.Cut(line[index:], "\n"); hasNextLine {
				return line[:index], "\n", rest
			}
			return line[:index], "", ""
		case strings.IndexByte(";&|)\n", character) >= 0 && previous != '>':
			end := index + 1
			if strings.HasPrefix(line[index:], "&&") || strings.HasPrefix(line[index:], "||") {
				end++
			}
			return line[:index], line[index:end], line[end:]
		}
		previous = character
	}
	return line, "", ""
}

func findProgramName(command string) string {
	for word := range strings.FieldsSeq(command) {
		if !strings.ContainsAny(word, "=>") {
			name := path.Base(word)
			return name[:min(len(name), termSizeLimit)]
		}
	}
	return ""
}
