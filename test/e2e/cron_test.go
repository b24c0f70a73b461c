package e2e

import (
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
)

func TestCronRunsInstalledJobs(t *testing.T) {
	testenv.RequireRoot(t)
	t.Parallel()
	c := startCluster(t, lab.Options{CheapCounts: map[string]int{"ssh": 3}})
	runWithoutJob := c.takeTarget(t, "ssh").openExecSession()
	runWithoutJob("crontab -l; factor 91")
	sessions := map[string]runCommand{}
	for user, command := range map[string]string{
		"root":   `printf '@reboot echo reboot >> /tmp/job\n* * * * * whoami >> /tmp/job\n' | crontab -`,
		"nobody": `echo '* * * * * nobody whoami >> /tmp/job' > /etc/cron.d/job`,
	} {
		sessions[user] = c.takeTarget(t, "ssh").openExecSession()
		sessions[user](command)
	}
	deadline := time.Now().Add(130 * time.Second)
	for user, run := range sessions {
		output := ""
		for output == "" && time.Now().Before(deadline) {
			time.Sleep(time.Second)
			output = run("head -n 1 /tmp/job 2>/dev/null || true")
		}
		expectEqual(t, output, user)
	}
	expectEqual(t, runWithoutJob("pgrep -cx cron"), "1")
}
