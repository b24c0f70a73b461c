package visits

import (
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
)

// startOnOneHost returns a cluster whose slots are on used until spare restarts.
func startOnOneHost(t *testing.T, options lab.Options) (c *cluster, used, spare fullMachine) {
	options.AgentCount, options.FullCount = 3, 2
	c = startCluster(t, options)
	used, spare = c.findFullMachine(t, "full-host-1"), c.findFullMachine(t, "full-host-2")
	testenv.RequireNoError(t, c.Kill(spare.host))
	return c, used, spare
}

func TestWritesThatResembleReadsSurviveTheLossOfTheirHost(t *testing.T) {
	t.Parallel()
	c, used, spare := startOnOneHost(t, lab.Options{CheapCounts: map[string]int{"ssh": 1, "mysql": 1}})
	shell, database := c.newVisitor(t, "ssh"), c.newVisitor(t, "mysql")
	shell.expectOnce("ls -R /usr/share/doc >/dev/null; jobs -x mkdir /root/kept", "")
	database.expectOnce("SELECT count(*) > 0 FROM information_schema.plugins;\nDELIMITER //\nBEGIN NOT ATOMIC CREATE DATABASE kept; END//\nDELIMITER ", "1")
	spare.restart()
	c.waitForArchives(t, used.agent)
	used.eraseDisk()
	shell.expectOnce("ls -d /root/kept", "/root/kept")
	database.expectOnce("SHOW DATABASES LIKE 'kept'", "kept")
}
