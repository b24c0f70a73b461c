package e2e

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// formRules replace, in order, the values that differ between two real servers.
var formRules = []struct {
	pattern     *regexp.Regexp
	replacement string
}{
	{regexp.MustCompile(`\b[a-z][a-z\d]*-[a-z][a-z\d]*-\d{2,3}\b`), "HOST"},
	// A slot shows the kernel of the machine that runs the test.
	{regexp.MustCompile(`Linux version .*`), "Linux version KERNEL"},
	{regexp.MustCompile(`#\S+ SMP .*(\d{4}-\d\d-\d\d\)| \d{4})`), "KERNEL"},
	{regexp.MustCompile(`(?m)(^| )\d\.\d+\.\d+-[\w.+-]+`), "${1}KERNEL"},
	{regexp.MustCompile(`\b[0-9a-f]{8}(-?[0-9a-f]{4}){6,}\b|\b([0-9a-f]{2}:){5}[0-9a-f]{2}\b|\bfe80::[0-9a-f:]+|\$y\$[\w./$]{70}`), "ID"},
	{regexp.MustCompile(`\b(Mon|Tue|Wed|Thu|Fri|Sat|Sun|Jan|Feb|Mar|Apr|May|Jun|Jul|Aug|Sep|Oct|Nov|Dec)\b`), "DATE"},
	{regexp.MustCompile(`\bup( +(\d+ (week|day|hour|minute|min)s?|\d+:\d+),?)+|; [\w ]+ ago`), "UPTIME"},
	{regexp.MustCompile(`\(?[\d.-]+ ?[KMG]?B/s\)?|(Reading|Building) [a-z ]+\.\.\. \d+%`), ""}, // progress
	{regexp.MustCompile(`\d+([.:]\d+)*( ?[KMG]iB|[KMG]i?\b| ?B\b)?`), "0"},
	{regexp.MustCompile(`\b0 (min|days?)\b`), "UPTIME"},
	{regexp.MustCompile(`0s +\? `), "0s 0s "}, // w, for less than a tick of CPU time
	{regexp.MustCompile(`[ \t,]+`), " "},
}

var (
	// inventoryCommand lists hardware, processes, mounts, sockets, logins or an operator's
	// settings, whose rows differ between real servers.
	inventoryCommand = regexp.MustCompile(`\b(ps|lscpu|lspci|lsblk|cpuinfo|cmdline|dmi|dmesg|systemd-detect-virt|hostnamectl|mounts?|df|fstab|last|netstat|ss)\b`)
	diagnosticLine   = regexp.MustCompile(`(?i)^exit status|not found|no such|denied|not permitted|cannot|failed|unavailable`)
)

// computeForm returns the distinct lines of reply, without their values. Of an
// inventory, only diagnostics and the presence of rows remain.
func computeForm(command, reply string) (lines []string) {
	for line := range strings.Lines(reply) {
		for _, rule := range formRules {
			if !strings.HasPrefix(line, "exit status") {
				line = rule.pattern.ReplaceAllString(line, rule.replacement)
			}
		}
		switch line = strings.TrimSpace(line); {
		case line == "":
		case inventoryCommand.MatchString(command) && !diagnosticLine.MatchString(line):
			lines = append(lines, "ROW")
		default:
			lines = append(lines, line)
		}
	}
	slices.Sort(lines)
	return slices.Compact(lines)
}

func subtractLines(lines, removed []string) []string {
	return slices.DeleteFunc(slices.Clone(lines), func(line string) bool { return slices.Contains(removed, line) })
}

// listFormDifferences compares the steps that both servers completed.
func listFormDifferences(session fieldSession, replies, referenceReplies []string) (differences []string) {
	for index, reply := range replies[:min(len(replies), len(referenceReplies))] {
		command := session.Steps[index]["input"].(string)
		form, expected := computeForm(command, reply), computeForm(command, referenceReplies[index])
		difference := fmt.Sprintf("%.80q has %.100q and lacks %.100q", command, subtractLines(form, expected), subtractLines(expected, form))
		if !slices.Equal(form, expected) && !slices.Contains(differences, difference) {
			differences = append(differences, difference)
		}
	}
	return differences
}

func TestFormsKeepAllButValues(t *testing.T) {
	for _, current := range []struct {
		command, first, second string
		isEqual                bool
	}{
		{"uptime", " 10:55:25 up 41 days, 20:17,  0 user", " 09:01:02 up 1 min,  1 user", true},
		{"ps ax", "1 ? /sbin/init", "1 ? /sbin/init\n9 ? cron", true},
		{"ls /", "bin\nboot", "bin", false},
		{"id", "uid=0(root)", "uid=0(nobody)", false},
		{"crontab -l", "\nexit status 1", "\nexit status 127", false},
		{"lspci", "00:00.0 Host bridge", "", false},
		{"dmesg", "[ 0.0] Command line", "dmesg: Operation not permitted", false},
	} {
		first, second := computeForm(current.command, current.first), computeForm(current.command, current.second)
		if slices.Equal(first, second) != current.isEqual {
			t.Errorf("the forms of %s are %q and %q, expected their equality to be %t", current.command, first, second, current.isEqual)
		}
	}
}
