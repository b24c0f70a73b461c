package e2e

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
)

// checkReturningVisitIsHandedOff writes in connections that stay on emulators, and escalates in a later one.
func checkReturningVisitIsHandedOff(g *target) {
	content := make([]byte, 3<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	g.run(g.newSSHCommand("ssh", "target", "mkdir /tmp/d; cat > /tmp/d/upload"), strings.NewReader(string(content)))
	g.run(g.newSSHCommand("ssh", "target", `cd /tmp; mv d "it's"; echo one > f; chmod 600 f; touch gone; rm gone`), nil)
	if sessions := g.RunCLI(g.t, "sessions", "list", "--json"); strings.Contains(string(sessions), `"tier":"full"`) {
		g.t.Fatalf("a writer has left its emulator:\n%s", sessions)
	}
	run := g.openExecSession()
	run("echo two >> /tmp/f; cp /tmp/f /tmp/copy")
	expectEqual(g.t, run("factor 91; cd /tmp; sha256sum < it*/upload; cat copy; stat -c %a f; ls gone 2>&- || echo removed"),
		fmt.Sprintf("91: 7 13\n%x  -\none\ntwo\n600\nremoved", sha256.Sum256(content)))
	g.expectSession("full", "committed")
}

func TestReturningVisitIsHandedOffWithItsFiles(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	testenv.RequireProgram(t, "/usr/sbin/sshd")
	for name, options := range map[string]lab.Options{"real sshd": {Real: true}, "operator's host": {Attachment: loadAttachment(t, "full-ssh.yaml")}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options.CheapCounts, options.ReturnTTL = map[string]int{"ssh": 3}, 10*time.Minute
			checkReturningVisitIsHandedOff(startCluster(t, options).takeTarget(t, "ssh"))
		})
	}
}
