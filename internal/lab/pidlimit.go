package lab

import (
	"bytes"
	"fmt"
	"os"
	"strconv"
)

const pidLimitPath = "/proc/sys/kernel/pid_max"

// readPIDLimit returns the limit of the caller's PID namespace, or 0 if it is unknown.
func readPIDLimit() int {
	content, _ := os.ReadFile(pidLimitPath)
	limit, _ := strconv.Atoi(string(bytes.TrimSpace(content)))
	return limit
}

// inheritPIDLimit lowers the limit of the lab's PID namespace to outerLimit, which also binds
// its processes. Decoy hosts could not otherwise tell how many process ids remain. Before
// Linux 6.14, all namespaces share one limit, and nothing is written.
func inheritPIDLimit(outerLimit int) error {
	if outerLimit == 0 || readPIDLimit() <= outerLimit {
		return nil
	}
	if err := os.WriteFile(pidLimitPath, []byte(strconv.Itoa(outerLimit)), 0); err != nil {
		return fmt.Errorf("lower the lab's pid_max to %d: %w", outerLimit, err)
	}
	return nil
}
