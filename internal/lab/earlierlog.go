package lab

import (
	"fmt"
	"strconv"
	"strings"

	"decoysplice/internal/cluster/config"
)

// listEarlierCaptures returns the capture nodes of the deployment file at configPath, if it is valid.
func listEarlierCaptures(configPath string) []config.Capture {
	if earlier, err := config.Load(configPath); err == nil {
		return earlier.Captures
	}
	return nil
}

// countCaptures returns the lowest Options.CaptureCount that includes the names of captures.
func countCaptures(captures []config.Capture) (count int) {
	for _, node := range captures {
		number, _ := strconv.Atoi(strings.TrimPrefix(node.Name, "capture-")) // checkLogIsKept reports other names.
		count = max(count, number)
	}
	return count
}

// checkLogIsKept refuses a deployment in which no node would serve the records of one of earlier.
func checkLogIsKept(earlier []config.Capture, deployment *config.Deployment, hasSeveralHosts bool) error {
	for _, node := range earlier {
		successor, err := config.Find(deployment.Captures, node.Name)
		isKept := err == nil && successor.Directory == node.Directory && successor.Cell == node.Cell && (!hasSeveralHosts || successor.Machine == node.Machine)
		if !isKept && fileExists(node.Directory) {
			return fmt.Errorf("the new lab would lose the capture log in %s: keep %s on its machine and in its cell, or choose another directory", node.Directory, node.Name)
		}
	}
	return nil
}
