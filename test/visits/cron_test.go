package visits

import (
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
)

func TestCronRunsInstalledJobs(t *testing.T) {
	testenv.RequireRoot(t)
	t.Parallel()
	v := startCluster(t, lab.Options{CheapCounts: map[string]int{"ssh": 3}}).newVisitor(t, "ssh")
	v.expectOnce("crontab -l 2>/dev/null; "+trigger, triggerReply)
	v.withSource(1).expectOnce(`printf '@reboot echo reboot >> /tmp/job\n* * * * * whoami >> /tmp/job\n' | crontab -`, "")
	v.withSource(2).expectOnce(`echo '* * * * * nobody whoami >> /tmp/job' > /etc/cron.d/job`, "")
	deadline := time.Now().Add(130 * time.Second)
	for index, user := range []string{"root", "nobody"} {
		output := ""
		for output == "" && time.Now().Before(deadline) {
			time.Sleep(time.Second)
			output = v.withSource(1 + index).runOnce("head -n 1 /tmp/job 2>/dev/null || true")
		}
		expectEqual(t, output, user)
	}
	v.expectOnce("pgrep -cx cron", "1") // a visit without a job starts no daemon
}
