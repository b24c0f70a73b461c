package checker

import "regexp"

// constantPatterns match the numbers that no correct replay changes, although they look like
// the gauges around them. The groups of a pattern are the constants. Runs of spaces are single.
var constantPatterns = []*regexp.Regexp{
	// free and /proc/meminfo: the totals and limits.
	regexp.MustCompile(`(?m)^((?:Mem|Swap)(?:Total)?|VmallocTotal|CommitLimit|Hugepagesize|HugePages_Total): (\S+)`),
	// df: the device, the type, the size and the mount point.
	regexp.MustCompile(`(?m)^(\S+) (?:([a-z]\S*) )?(\S+) \S+ \S+ (?:\d+%|-) (/\S*)`),
	// ps aux: the user and the command. A PID in its arguments would be translated, so those may differ.
	regexp.MustCompile(`(?m)^(\S+) \d+ [\d.]+ [\d.]+ \d+ \d+ \S+ [A-Za-z<+]+ \S+ \d+:\d\d (\S+)`),
	// An IPv4 address or a version, as w and uname print them.
	regexp.MustCompile(`(?m)(?:^|[ (=])(\d+\.\d+\.\d+[\w.-]*)`),
	// A machine type or a CPU's model, from another statement of the command.
	regexp.MustCompile(`\b(x86_\d+|aarch\d+|i\d86)\b|(?m:^(model name.*|CPU\(s\): \d+))`),
}

// listConstants returns the constants in the reply to a volatile command.
func listConstants(reply string) (constants []string) {
	reply = spaceRun.ReplaceAllString(reply, " ")
	for _, pattern := range constantPatterns {
		for _, groups := range pattern.FindAllStringSubmatch(reply, -1) {
			constants = append(constants, groups[1:]...)
		}
	}
	return constants
}
