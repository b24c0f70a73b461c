package e2e

import (
	"crypto/sha256"
	"fmt"
	"math"
	"os"
	"strings"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
)

func TestValuesContinueAcrossHandoff(t *testing.T) {
	t.Parallel()
	testenv.Require(t, os.Geteuid() == 0, "only root can mount the modelled files of /proc")
	tests := map[string]func(*target){
		"a UUID in a file":      checkUUIDInFile,
		"SFTP listings":         checkListingsAllowHandoff,
		"arithmetic on a gauge": checkGaugeArithmetic,
		"load and memory":       checkGaugesContinue,
	}
	runWithEachServer(t, lab.Options{CheapCounts: map[string]int{"ssh": max(len(tests), 3)}}, func(t *testing.T, c *cluster) {
		for name, check := range tests {
			t.Run(name, func(t *testing.T) { check(c.takeTarget(t, "ssh")) })
		}
	})
}

func checkUUIDInFile(g *target) {
	run := g.openTerminalSession()
	uuid := run("U=$(" + readUUID + "); echo $U")
	expectEqual(g.t, run("factor 91"), "91: 7 13")
	run("echo $U > /tmp/a; echo " + uuid + " > /tmp/b")
	digest := fmt.Sprintf("%x", sha256.Sum256([]byte(uuid+"\n")))
	expectEqual(g.t, run("cut -c1-8 /tmp/a; sha256sum < /tmp/b"), uuid[:8]+"\n"+digest+"  -")
	if next := run(readUUID); next == uuid {
		g.t.Errorf("the next UUID is %s again", next)
	}
}

func checkGaugesContinue(g *target) {
	run := g.openExecSession()
	type gauges struct{ uptime, idleTime, load, usedMiB float64 }
	readGauges := func() (values gauges) {
		output := run("cat /proc/uptime; cut -d' ' -f3 /proc/loadavg; free -m | grep Mem | awk '{print $3}'")
		_, err := fmt.Sscan(output, &values.uptime, &values.idleTime, &values.load, &values.usedMiB)
		testenv.RequireNoError(g.t, err)
		return values
	}
	before := readGauges()
	g.expectSession("cheap", "none")
	expectEqual(g.t, run("factor 91"), "91: 7 13")
	after := readGauges()
	expectedIdleTime := before.idleTime * after.uptime / before.uptime
	if after.idleTime < before.idleTime || math.Abs(after.idleTime-expectedIdleTime) > 10 || math.Abs(after.load-before.load) > 0.05 || math.Abs(after.usedMiB-before.usedMiB) > 12 {
		g.t.Errorf("the gauges went from %+v to %+v at the handoff", before, after)
	}
}

func checkListingsAllowHandoff(g *target) {
	for _, directory := range []string{"/root", "/", "/etc", "/var", "/run", "/dev", "/tmp"} {
		master := g.openMaster()
		g.run(g.newSSHCommand("sftp", master, "-b", "-", "target"), strings.NewReader("ls -la "+directory+"\n"))
		g.expectOutput(g.newSSHCommand("ssh", master, "target", "factor 91 # after "+directory), "", "^91: 7 13")
	}
}

func checkGaugeArithmetic(g *target) {
	run := g.openExecSession()
	run("echo $(($(grep MemAvailable /proc/meminfo | awk '{print $2}') / 4))")
	g.expectSession("cheap", "none")
	expectEqual(g.t, run("factor 91"), "91: 7 13")
}
