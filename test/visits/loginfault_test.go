package visits

import (
	"crypto/rand"
	"os/exec"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
)

func TestReplacedPasswordIsRejectedAcrossAHostCrash(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	pgrep := testenv.RequireProgram(t, "pgrep")
	c := startCluster(t, lab.Options{AgentCount: 1, FullCount: 1, CheapCounts: map[string]int{"ssh": 3}})
	v, processName := c.newVisitor(t, "ssh"), rand.Text()
	// The account query runs perl, whose first call blocks.
	wrapper := `#!/bin/bash\nmkdir /root/called 2> /dev/null && exec -a ` + processName + ` sleep 1d\nexec /root/perl "$@"\n`
	v.expectOnce("echo root:replaced | chpasswd; mv /usr/bin/perl /root; printf '"+wrapper+"' > /usr/bin/perl; chmod +x /usr/bin/perl", "")
	reply := make(chan string, 1)
	go func() { reply <- v.runOnce("id -un") }()
	testenv.WaitUntil(t, "the account query is running", func() bool { return exec.Command(pgrep, "-f", "^"+processName).Run() == nil })
	testenv.RequireNoError(t, c.Kill("full-host-1"))
	testenv.RequireNoError(t, c.Restart("full-host-1"))
	expectContains(t, <-reply, sshRefusal)

	t.Log("the persona's accounts apply if the visit has broken the query")
	v.withLogin("root", "replaced").expectOnce("rm /usr/bin/perl; id -un", "root")
	v.expectOnce("id -un", "root")
}
