package visits

import (
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
)

func TestBackgroundJobOutlivesItsConnectionWithoutASlot(t *testing.T) {
	t.Parallel()
	v := startCluster(t, lab.Options{AgentCount: 1, FullCount: 1, CheapCounts: map[string]int{"ssh": 3}}).newVisitor(t, "ssh")
	v.drainFullMachine()
	pid := v.runOnce("sleep 999 </dev/null &>/dev/null & echo $!")
	v.waitUntilLogged(`"source":"`+v.source.String()+":", `"end_time"`) // An overlapping connection would not see the job.
	const listing = "pgrep -a sleep; ps -o user=,ppid=,tty= -p "
	expected := v.runOnce(listing + pid)
	expectEqual(t, expected, pid+" sleep 999\nroot           1 ?")

	brief := v.withSource(1)
	brief.expectOnce("sleep 2 </dev/null &>/dev/null &", "")
	testenv.WaitUntil(t, "the short job has ended", func() bool { return brief.runOnce("pgrep -c sleep") == "0" })

	v.RunCLI(t, "drain", "full-1", "--undo")
	v.waitForFreeSlot()
	brief.expectOnce(trigger+"; pgrep -c sleep", triggerReply+"\n0")
	returning := v.openClient()
	returning.expectLine("pgrep -a sleep", pid+" sleep 999")
	returning.expectLine(trigger, triggerReply)
	v.expectOnce(listing+pid, expected)
	v.expectOnce("kill "+pid+"; while pgrep sleep >/dev/null; do :; done; echo ended", "ended")
}
