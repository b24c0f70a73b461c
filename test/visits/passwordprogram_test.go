package visits

import (
	"strings"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
)

func startAdminLab(t *testing.T) (root, admin visitor) {
	t.Parallel()
	testenv.RequireRoot(t) // for a second user id
	root = startCluster(t, lab.Options{AgentCount: 1, FullCount: 1, CheapCounts: map[string]int{"ssh": 1}}).newVisitor(t, "ssh")
	return root, root.withLogin("admin", root.Password)
}

func TestHashesOfThePersonaAreNoWriteOfTheVisit(t *testing.T) {
	root, admin := startAdminLab(t)
	admin.expectOnce(trigger, triggerReply)
	var times, hashes visitReads
	times.add(admin, "stat -c %y /etc/shadow")
	hashes.add(root, "grep ^root: /etc/shadow")
	admin.expectOnce("which su; passwd --status > /dev/null", "/usr/bin/su")
	hashes.expectUnchanged()
	admin.expectOnce("echo "+root.Password+" | su -c 'id -un' 2> /dev/null; echo last > /tmp/last", "root")
	times.expectUnchanged()
	root.waitForExportedText(`"destfile":"/tmp/last"`, 1)
	if events := string(root.RunCLI(t, "export", "cowrie")); strings.Contains(events, `"destfile":"/etc/shadow"`) {
		t.Error("the log has a write of /etc/shadow")
	}
	expectContains(t, admin.runOnce("printf '%s\\n' "+root.Password+" Xk4-changed-9Qz Xk4-changed-9Qz | passwd"), "password updated successfully")
	root.waitForExportedText(`"destfile":"/etc/shadow"`, 1)
}

func TestProgramThatCallsSuWithoutNamingItIsAccepted(t *testing.T) {
	root, admin := startAdminLab(t)
	admin.expectOnce("echo "+root.Password+` | perl -e 'exec "s" . "u", "-c", "id -un"' 2> /dev/null || echo rejected`, "root")
}

func TestScriptOfAnEarlierConnectionCallsSu(t *testing.T) {
	root, admin := startAdminLab(t)
	admin.expectOnce("echo 'echo "+root.Password+" | su -c whoami 2> /dev/null' > script; echo written", "written")
	admin.expectOnce(trigger, triggerReply)
	var hashes visitReads
	hashes.add(root, "grep ^root: /etc/shadow")
	root.expectOnce("su -c whoami", "root") // It needs no password.
	hashes.expectUnchanged()
	admin.expectOnce("sh script", "root")
}
