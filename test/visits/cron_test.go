package visits

import (
	"strings"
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
	v.withSource(3).expectOnce(`systemctl stop cron; echo '* * * * * root whoami >> /tmp/job' > /etc/cron.d/job`, "")
	v.withSource(2).expectOnce("systemctl stop cron; systemctl start cron; rm -f /tmp/job", "")
	deadline := time.Now().Add(130 * time.Second)
	for index, user := range []string{"root", "nobody"} {
		output := ""
		for output == "" && time.Now().Before(deadline) {
			time.Sleep(time.Second)
			output = v.withSource(1 + index).runOnce("head -n 1 /tmp/job 2>/dev/null || true")
		}
		expectEqual(t, output, user)
	}
	v.withSource(3).expectOnce("pgrep -cx cron; test -e /tmp/job; echo $?", "0\n1")
	v.expectOnce("pgrep -cx cron", "1") // a visit without a job starts no daemon
}

func TestStoppedDaemonHasNoProcess(t *testing.T) {
	t.Parallel()
	v := startCluster(t, lab.Options{AgentCount: 1, ProxyCount: 1, FullCount: 1, CheapCounts: map[string]int{"ssh": 3}}).newVisitor(t, "ssh")
	const query = "systemctl is-active cron; pgrep -x cron; systemctl show -p MainPID --value ssh; pgrep -x dbus-daemon"
	before := strings.Fields(v.runOnce(query))
	if len(before) != 4 {
		t.Fatalf("the state before the stop is %q, expected 4 words", before)
	}
	v.expectOnce("systemctl stop cron dbus; test -e /proc/"+before[1]+"; echo $?; "+query+"; true", "1\ninactive\n"+before[2])
	v.expectOnce("systemctl start cron dbus; "+query, strings.Join(before, "\n"))
	v.expectOnce("service cron stop >/dev/null; pgrep -cx cron; systemctl restart cron; pgrep -cx cron", "0\n1")
}
