package e2e

import (
	"strings"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
)

// With escalate_unsupported off, the emulator answers mktemp as it does while no machine is free.
func TestKnownIssueOfASubstringThatShowsTheNameOfAnExternalMachine(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	testenv.RequireProgram(t, "/usr/sbin/sshd")
	run := startCluster(t, lab.Options{
		CheapCounts: map[string]int{"ssh": 1}, Attachment: loadAttachment(t, "full-ssh.yaml"),
		Rules: []byte("{version: 1, escalate_unsupported: false, hold_timeout_ms: 60000, escalate: {ssh: [factor]}}"),
	}).takeTarget(t, "ssh").openExecSession()
	path := run("mktemp")
	expectEqual(t, run("factor 91"), "91: 7 13")
	value, suffix, _ := strings.Cut(run("name="+path+"; echo $name ${name: -6}"), " ")
	expectEqual(t, value, path)
	if strings.HasSuffix(path, suffix) {
		t.Errorf("the substring %q is now part of %s; delete the known issue", suffix, path)
	}
}
