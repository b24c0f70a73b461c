package visits

import (
	"testing"

	"decoysplice/internal/lab"
)

// The expected replies are those of OpenSSH 9.2 on Debian 12.
func TestLoginRunsTheShellThatItsVisitHasSet(t *testing.T) {
	t.Parallel()
	c := startCluster(t, lab.Options{AgentCount: 1, FullCount: 1, CheapCounts: map[string]int{"ssh": 3}})
	v := c.newVisitor(t, "ssh")
	v.expectOnce("useradd -m -s /usr/sbin/nologin service; useradd -m plain; printf 'service:first\\nplain:second\\n' | chpasswd", "")
	expectContains(t, v.withLogin("service", "first").runOnce("id -un"), "This account is currently not available.")
	v.withLogin("plain", "second").expectOnce("echo $0 $SHELL ${BASH:-dash}", "sh /bin/sh dash")
	v.expectOnce("echo $0 $SHELL; chsh -s /bin/dash root", "bash /bin/bash")
	v.expectOnce("echo $0 $SHELL", "dash /bin/dash")
}
