// Command summarize reads the output of make and go test, and prints each failure
// with its last messages. It omits the logs of nodes and the stacks of goroutines.
package main

import (
	"fmt"
	"io"
	"os"
	"regexp"
	"strings"
)

const messageLimit, messageLineLimit, lineSizeLimit = 3, 4, 300

var (
	// nodeLog matches the first line of the messages of labtest.KeepLogs.
	nodeLog = regexp.MustCompile(`\.log ends:$|: the logs are kept in `)
	// otherFailure matches a crash, a race, a compiler's or linter's finding, and a failed package or target.
	otherFailure = regexp.MustCompile(`^(panic: |fatal error: |WARNING: DATA RACE|\S+\.(go|py):\d+:\d+|In \S+ line \d+:|FAIL\t|make.*\*\*\* )`)
)

// failure is a line that reports one, and the messages of its test.
type failure struct {
	header   string
	messages [][]string
}

func parseFailures(output string) (failures []*failure) {
	var current *failure
	messageIndent := 0
	for line := range strings.SplitSeq(output, "\n") {
		text := strings.TrimLeft(line, " ")
		switch indent := len(line) - len(text); {
		case strings.HasPrefix(text, "--- FAIL: ") && (indent == 0 || current != nil && indent <= messageIndent):
			current, messageIndent = &failure{header: line}, indent+4
			failures = append(failures, current)
		case otherFailure.MatchString(line):
			failures, current = append(failures, &failure{header: line}), nil
		case indent == 0:
			current = nil
		case current == nil:
		case indent <= messageIndent || len(current.messages) == 0:
			current.messages, messageIndent = append(current.messages, []string{line}), indent // A parent's may follow its subtests.
		default:
			last := &current.messages[len(current.messages)-1]
			*last = append(*last, line)
		}
	}
	return failures
}

func (f *failure) listLines() []string {
	var own [][]string
	for _, message := range f.messages {
		if !nodeLog.MatchString(message[0]) {
			own = append(own, message[:min(len(message), messageLineLimit)])
		}
	}
	lines := []string{f.header}
	for _, message := range own[max(len(own)-messageLimit, 0):] {
		lines = append(lines, message...)
	}
	return lines
}

func summarizeOutput(output string) string {
	var summary strings.Builder
	for _, found := range parseFailures(output) {
		for _, line := range found.listLines() {
			fmt.Fprintf(&summary, "%.*s\n", lineSizeLimit, line)
		}
	}
	return summary.String()
}

func main() {
	output, err := io.ReadAll(os.Stdin)
	fmt.Print(summarizeOutput(string(output)))
	if err != nil {
		fmt.Fprintln(os.Stderr, "read the standard input:", err)
		os.Exit(1)
	}
}
