package determinism

import (
	"regexp"
	"strings"
	"time"

	"decoysplice/internal/protocol"
)

// sleepJob matches the only background job that the shell emulator runs.
var sleepJob = regexp.MustCompile(`\bsleep +([\d.]+)s?(?: *(?:\d?>|&>) *(?:&\d|/dev/null))* *&(?:[^&>]|$)`)

// GetJobDuration returns how long the longest background job of input runs, if that is known.
func GetJobDuration(input protocol.Message) (longest time.Duration) {
	if !strings.Contains(input.Command, "sleep") { // The pattern has no literal prefix.
		return 0
	}
	for _, match := range sleepJob.FindAllStringSubmatch(input.Command, -1) {
		duration, _ := time.ParseDuration(match[1] + "s") // sleep fails at once for a malformed number.
		longest = max(longest, duration)
	}
	return longest
}
