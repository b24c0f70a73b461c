//go:build upgrade

package visits

import (
	"flag"
	"fmt"
	"os/exec"
	"slices"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/monitor"
	"decoysplice/internal/lab"
	"decoysplice/internal/lab/labtest"
)

// A slot's files need the layers of the machine that made them, and a visit expires, so no stored lab can stand in.
var releaseBinary = flag.String("release", "", "path of the previous release's decoysplice")

func startDetachedLab(t *testing.T, binary, directory string, arguments ...string) *cluster {
	if output, err := exec.Command(binary, slices.Concat([]string{"lab"}, arguments, []string{"--dir", directory, "--detach"})...).CombinedOutput(); err != nil {
		t.Fatalf("%s lab %q: %v\n%s", binary, arguments, err, output)
	}
	opened, err := lab.Open(directory)
	testenv.RequireNoError(t, err)
	status, err := opened.Status()
	testenv.RequireNoError(t, err)
	return &cluster{Lab: labtest.Adopt(t, opened, binary), unused: status.Services}
}

func TestVisitsOfTheReleaseKeepTheirFiles(t *testing.T) {
	testenv.ReserveCores(t, labtest.LabCoreCount)
	const visitCount = 24 // The host keeps 20 in memory.
	binary, directory := labtest.Build(t), t.TempDir()
	c := startDetachedLab(t, *releaseBinary, directory, "up", "--agents=3", "--full=1", "--full-session-limit=2", "--cheap=ssh=1,postgres=1,modbus=1")
	v, database, modbus := c.newVisitor(t, "ssh"), c.newVisitor(t, "postgres"), c.newVisitor(t, "modbus")
	database.expectOnce("CREATE TABLE t (v int); INSERT INTO t VALUES (7)", "")
	expectContains(t, modbus.runMbpoll("7"), "Written 1")
	for index := range visitCount {
		v.withSource(index).expectOnce(fmt.Sprintf("echo %d > /tmp/f", index), "")
		v.withSource(index).expectOnce("cat /tmp/f", fmt.Sprint(index))
	}
	if count, err := monitor.SumGauge(c.RunCLI(t, "metrics", "agent-1"), "slots_suspended"); err != nil || count == 0 {
		t.Fatalf("%v slots are suspended, with the error %v", count, err)
	}
	testenv.RequireNoError(t, c.Down())

	c = startDetachedLab(t, binary, directory, "start")
	v, database, modbus = c.newVisitor(t, "ssh"), c.newVisitor(t, "postgres"), c.newVisitor(t, "modbus")
	for index := range visitCount {
		v.withSource(index).expectOnce("echo upgraded >> /tmp/f; cat /tmp/f", fmt.Sprint(index, "\nupgraded"))
	}
	database.expectOnce("SELECT v FROM t", "7")
	expectContains(t, modbus.runMbpoll(), "[1]: \t7")
	c.waitForArchives(t, "agent-1")
}
