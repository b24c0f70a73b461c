package faults_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"decoysplice/internal/base/atomicfile"
	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
	"decoysplice/internal/lab/labtest"
)

const (
	crashPointFileName = "crash-point"

	// The aliases cannot collide with the imports of the instrumented file.
	crashPointImports = `import (crashfmt "fmt"; crashos "os"; crashregexp "regexp"; crashsync "sync"; crashsyscall "syscall")`
	crashPointSource  = `
var effectHistories crashsync.Map

func (e *effects) reachCrashPoint(format string, arguments ...any) {
	previous, _ := effectHistories.LoadOrStore(e, "")
	history := previous.(string) + " " + crashfmt.Sprintf(format, arguments...)
	effectHistories.Store(e, history)
	pattern, err := crashos.ReadFile(e.server.node.Directory + "/` + crashPointFileName + `")
	if err == nil && crashregexp.MustCompile(string(pattern)).MatchString(history) {
		crashsyscall.Kill(crashos.Getpid(), crashsyscall.SIGKILL)
		select {}
	}
}`
)

// buildWithCrashPoints returns a build whose proxy keeps a list of each session's
// effects, and sends itself SIGKILL before the effect with which that list
// matches the pattern of setCrashPoint.
func buildWithCrashPoints(t *testing.T) string {
	var replacements []labtest.Replacement
	for _, insertion := range [][2]string{
		{"package proxy", crashPointImports},
		{"type effects relay", crashPointSource},
		{"speculative bool, exclude []string) {", `e.reachCrashPoint("open")`},
		{"CloseLeg(id session.LegID) {", `e.reachCrashPoint("close")`},
		{"Send(id session.LegID, input protocol.Message) {", `e.reachCrashPoint("send")`},
		{"Deliver(output protocol.Message) {", `e.reachCrashPoint("deliver")`},
		{"Record(details event.Event) {", `e.reachCrashPoint("%T", details)`},
		{"Commit(commit event.Commit) {", `e.reachCrashPoint("commit")`},
	} {
		replacements = append(replacements, labtest.Replacement{File: "internal/node/proxy/effects.go", Old: insertion[0], New: insertion[0] + "\n" + insertion[1]})
	}
	return labtest.Build(t, replacements...)
}

func (c *cluster) getCrashPointPath(proxyName string) string {
	node, _ := c.deployment.FindNode(proxyName)
	return filepath.Join(node.Directory, crashPointFileName)
}

func (c *cluster) setCrashPoint(proxyName, pattern string) {
	testenv.RequireNoError(c.t, atomicfile.Write(c.getCrashPointPath(proxyName), []byte(pattern+"$"), 0o644))
}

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
