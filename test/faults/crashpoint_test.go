package faults_test

import (
	"errors"
	"os"
	"slices"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
)

// setCrashPoint makes a proxy send itself SIGKILL before the effect with which
// the list of a session's effects matches pattern.
func (c *cluster) setCrashPoint(proxyName, pattern string) {
	c.failpoints.SetText("effects="+proxyName, pattern+"$")
}

func (c *cluster) clearCrashPoint(proxyName string) { c.failpoints.Clear("effects=" + proxyName) }

func (c *cluster) waitForExit(nodeName string) {
	testenv.WaitUntil(c.t, nodeName+" has exited", func() bool {
		status, err := c.Status()
		testenv.RequireNoError(c.t, err)
		return slices.ContainsFunc(status.Nodes, func(node lab.Node) bool { return node.Name == nodeName && node.PID == 0 })
	})
}

// isDisconnect reports whether err is what the death of a proxy may cause.
func isDisconnect(err error) bool {
	return err != nil && !errors.Is(err, errWrongReply) && !errors.Is(err, os.ErrDeadlineExceeded)
}
