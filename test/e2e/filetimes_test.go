package e2e

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/rules"
	"decoysplice/internal/lab"
)

func TestFileTimesSurviveALateReplay(t *testing.T) {
	t.Parallel()
	c := startCluster(t, lab.Options{CheapCounts: map[string]int{"ssh": 3}, Rules: rules.DefaultFile, ReturnTTL: time.Hour})
	returning := c.takeTarget(t, "ssh")
	master := returning.openMaster()
	sessions := map[string]runCommand{
		"exec":               c.takeTarget(t, "ssh").openExecSession(),
		"terminal":           c.takeTarget(t, "ssh").openTerminalSession(),
		"earlier connection": returning.shareMaster(master),
	}
	for _, host := range c.listFullHosts(t) {
		testenv.RequireNoError(t, c.Pause(host.Name))
	}
	time.Sleep(pauseSettleTime)
	type write struct {
		session, path      string
		startTime, endTime int64
	}
	var writes []write
	for _, path := range []string{"/tmp/first", "/dev/shm/second", "/root/third"} {
		for name, run := range sessions {
			startTime := time.Now().Unix()
			expectEqual(t, run("echo text > "+path), "")
			writes = append(writes, write{name, path, startTime, time.Now().Unix()})
			run("ls -l " + path)
		}
		time.Sleep(4 * time.Second)
	}
	returning.run(returning.newSSHCommand("ssh", master, "-Oexit", "target"), nil)
	for _, host := range c.listFullHosts(t) {
		testenv.RequireNoError(t, c.Resume(host.Name))
	}
	c.handOffOpenSessions(t)
	sessions["earlier connection"] = returning.openExecSession()
	for _, written := range writes {
		actual, err := strconv.ParseInt(strings.TrimSpace(sessions[written.session]("stat -c %Y "+written.path)), 10, 64)
		if err != nil || actual < written.startTime-1 || actual > written.endTime+2 {
			t.Errorf("modification time is %d (error %v) after the write %+v", actual, err, written)
		}
	}
}
