//go:build upgrade

package visits

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/monitor"
	"decoysplice/internal/lab"
	"decoysplice/internal/lab/labtest"
	"decoysplice/internal/persona"
)

// A slot's files need the layers of the machine that made them, and a visit expires, so no stored lab can stand in.
var releaseDirectory = flag.String("releases", "", "directory with release-COMMIT/decoysplice for each release")

func getReleaseBinary(commit string) string {
	return filepath.Join(*releaseDirectory, "release-"+commit, "decoysplice")
}

func TestVisitsOfTheReleaseKeepTheirFiles(t *testing.T) {
	t.Parallel()
	for _, commit := range []string{"8d213c5", "5e986ed4"} {
		t.Run(commit, func(t *testing.T) { checkSlotsOfRelease(t, commit) })
	}
}

func checkSlotsOfRelease(t *testing.T, commit string) {
	t.Parallel()
	testenv.ReserveCores(t, labtest.LabCoreCount)
	const visitCount = 24 // The host keeps 20 in memory.
	binary, directory := labtest.Build(t), t.TempDir()
	c := startDetachedLab(t, getReleaseBinary(commit), directory, "up", "--agents=3", "--full=1", "--full-session-limit=2", "--cheap=ssh=1,postgres=1,modbus=1")
	v, database, modbus := c.newVisitor(t, "ssh"), c.newVisitor(t, "postgres"), c.newVisitor(t, "modbus")
	database.expectOnce("CREATE TABLE t (v int); INSERT INTO t VALUES (7)", "")
	expectContains(t, modbus.runMbpoll("7"), "Written 1")
	for index := range visitCount {
		v.withSource(index).expectOnce(fmt.Sprintf("echo %d > /tmp/f", index), "")
		v.withSource(index).expectOnce(trigger+"; cat /tmp/f", fmt.Sprint(triggerReply, "\n", index))
	}
	if count, err := monitor.SumGauge(c.RunCLI(t, "metrics", "agent-1"), "slots_suspended"); err != nil || count == 0 {
		t.Fatalf("%v slots are suspended, with the error %v", count, err)
	}
	hostname := v.runOnce("hostname")
	testenv.RequireNoError(t, c.Down())

	// The addresses get other names, as they do if `lab up` learns a new persona.
	files := c.readDeploymentFiles(t)
	files.persona.Variety, files.persona.Roles = true, []persona.Role{newShopRole("first=1\n")}
	testenv.RequireNoError(t, files.persona.Save(filepath.Join(directory, lab.PersonaFileName)))
	c = startDetachedLab(t, binary, directory, "start")
	v, database, modbus = c.newVisitor(t, "ssh"), c.newVisitor(t, "postgres"), c.newVisitor(t, "modbus")
	for index := range visitCount {
		v.withSource(index).expectOnce("echo upgraded >> /tmp/f; cat /tmp/f", fmt.Sprint(index, "\nupgraded"))
	}
	v.expectOnce("hostname; echo $HOSTNAME", hostname+"\n"+hostname)
	expectContains(t, v.withSource(visitCount).runOnce("hostname"), "shop-")
	database.expectOnce("SELECT v FROM t", "7")
	expectContains(t, modbus.runMbpoll(), "[1]: \t7")
	c.waitForArchives(t, "agent-1")
}

// The first full host keeps its disk. The visits of the second have only their archives.
func TestVisitsOfTheReleaseKeepTheirLogsAndArchives(t *testing.T) {
	t.Parallel()
	testenv.ReserveCores(t, labtest.LabCoreCount)
	binary, directory := labtest.Build(t), t.TempDir()
	c := startDetachedLab(t, getReleaseBinary("5e986ed4"), directory, "up", "--agents=3", "--full=2", "--all-services", "--cheap=ssh=2,postgres=2,mysql=2,modbus=2")
	var reads visitReads
	add := func(v visitor, write, read, expected string) {
		v.expectOnce(write, "")
		expectContains(t, v.runOnce(read), expected)
		reads.add(v, read)
	}
	var shells, devices []visitor
	for _, decoys := range [][2]string{{"full-1", "full-2"}, {"full-2", "full-1"}} {
		c.RunCLI(t, "drain", decoys[0], "--undo")
		c.RunCLI(t, "drain", decoys[1])
		v := c.newVisitor(t, "ssh")
		shells, devices = append(shells, v), append(devices, c.newVisitor(t, "modbus"))
		add(v.withService("postgres"), "CREATE TABLE t AS SELECT 7", "TABLE t", "7")
		add(v.withService("mysql"), "CREATE TABLE t SELECT 8", "SELECT * FROM t", "8")
		v.expectOnce("useradd -m guest; echo guest:secret | chpasswd", "")
		add(v.withLogin("guest", "secret"), "echo guest > f", "cat f", "guest")
		add(v, "echo slot > /tmp/f", machineSurvey+"; cat /tmp/f", "slot")
		add(v.withSource(1), "echo rebooted > /tmp/f; "+startDaemon, "cat /tmp/f", "rebooted")
	}
	handOffRegisters(devices[1])
	c.RunCLI(t, "drain", "full-2") // No write can take a slot now.
	small, large := shells[0].withSource(2), shells[0].withSource(3)
	add(small, "echo extra >> /root/backup.sh; mv /root/backup.sh /tmp/f", machineSurvey+"; cat /tmp/f", "extra")
	large.uploadWithSCP(strings.Repeat("uploaded\n", 50_000), "/tmp/f")
	add(large, "echo after > /tmp/g", "sha256sum /tmp/f; wc -l /tmp/f /tmp/g", "50002 total")
	expectContains(t, devices[0].runMbpoll("7"), "Written 1")
	c.RunCLI(t, "drain", "full-1", "--undo")
	c.RunCLI(t, "drain", "full-2", "--undo")
	lost := c.findFullMachine(t, "full-host-2")
	c.waitForArchives(t, lost.agent)
	testenv.RequireNoError(t, c.Down())
	testenv.RequireNoError(t, os.RemoveAll(lost.listDirectories()[0]))

	c.Lab = startDetachedLab(t, binary, directory, "start").Lab
	expectUnchanged := func() {
		reads.expectUnchanged()
		expectContains(t, devices[0].runMbpoll(), "[1]: \t7")
		expectContains(t, devices[1].runMbpoll(), "[1]: \t11")
	}
	expectUnchanged()
	// The logins have stored the identities.
	c.applyChange(t, func(f deploymentFiles) {
		f.persona.Variety, f.persona.Roles = false, nil
	})
	small.expectOnce(trigger, triggerReply)
	large.expectOnce(trigger, triggerReply)
	expectUnchanged()
	c.waitForArchives(t, "agent-1", "agent-2")
}

func TestVisitsOfTheReleaseMoveToOwnersOnMoreMachines(t *testing.T) {
	t.Parallel()
	// The agents of the last case all share a machine.
	for _, agentCount := range []int{1, 4} {
		t.Run(fmt.Sprint(agentCount), func(t *testing.T) { checkOwnersOfRelease(t, agentCount) })
	}
}

func checkOwnersOfRelease(t *testing.T, agentCount int) {
	t.Parallel()
	testenv.ReserveCores(t, labtest.LabCoreCount)
	const visitCount = 8
	binary, directory := labtest.Build(t), t.TempDir()
	c := startDetachedLab(t, getReleaseBinary("5e986ed4"), directory, "up", fmt.Sprint("--agents=", agentCount), "--full=1", "--cheap=ssh=4")
	path := filepath.Join(directory, config.FileName)
	source, err := os.ReadFile(path)
	testenv.RequireNoError(t, err)
	source = regexp.MustCompile(`(name: agent-\d\s+machine: )\S+`).ReplaceAll(source, []byte("${1}front-1"))
	testenv.RequireNoError(t, os.WriteFile(path, source, 0o644))
	c.RunCLI(t, "config", "apply")
	v := c.newVisitor(t, "ssh")
	for index := range visitCount {
		v.withSource(index).uploadWithSCP(strings.Repeat("uploaded\n", 1+index*1000), "/tmp/f")
	}
	testenv.RequireNoError(t, c.Down())

	c.Lab = startDetachedLab(t, binary, directory, "start").Lab
	expectFiles := func(firstIndex int) {
		for index := firstIndex; index < visitCount; index += 2 {
			v.withSource(index).expectOnce("grep -c uploaded /tmp/f", fmt.Sprint(1+index*1000))
		}
	}
	expectFiles(0)
	testenv.WaitUntil(t, "the witnesses have the blobs", func() bool {
		names := map[string]bool{}
		for _, pattern := range []string{"switch-*", "proxy-*"} {
			paths, _ := filepath.Glob(filepath.Join(directory, "data", pattern, "visits", "*,*")) // The pattern is valid.
			for _, path := range paths {
				names[filepath.Base(path)] = true
			}
		}
		return len(names) >= visitCount-1
	})
	for _, action := range []func(string) error{c.EraseDisk, c.Restart} {
		for index := range agentCount {
			testenv.RequireNoError(t, action(fmt.Sprint("agent-", index+1)))
		}
	}
	c.RunCLI(t, "health", "--wait", "1m")
	expectFiles(1)
}

// A node of the release caches the settings that the new controllers have upgraded, and starts the new build with that copy.
func TestVisitsOfTheReleaseMoveIfTheControllersAreUpgradedFirst(t *testing.T) {
	t.Parallel()
	testenv.ReserveCores(t, labtest.LabCoreCount)
	binary, installedPath := labtest.Build(t), filepath.Join(filepath.Dir(labtest.Build(t)), "installed")
	install := func(source string) {
		testenv.RequireNoError(t, exec.Command("cp", "--remove-destination", source, installedPath).Run())
	}
	install(getReleaseBinary("5e986ed4"))
	c := startDetachedLab(t, installedPath, t.TempDir(), "up", "--agents=1", "--full=1", "--cheap=ssh=1")
	status, err := c.Status()
	testenv.RequireNoError(t, err)
	readVersion := func(name string) float64 {
		version, err := monitor.SumGauge(c.RunCLI(t, "metrics", name), "settings_version")
		testenv.RequireNoError(t, err)
		return version
	}
	restartNodes := func(areControllers bool) {
		for _, action := range []func(string) error{c.Kill, c.Restart} {
			for _, node := range status.Nodes {
				if strings.HasPrefix(node.Name, "controller-") == areControllers {
					testenv.RequireNoError(t, action(node.Name))
				}
			}
		}
	}
	firstVersion := readVersion("switch-1")
	install(binary)
	restartNodes(true)
	testenv.WaitUntil(t, "the release's nodes have the upgraded settings", func() bool {
		return min(readVersion("switch-1"), readVersion("proxy-1"), readVersion("proxy-2"), readVersion("agent-1")) > firstVersion
	})
	output, err := exec.Command(binary, "health", "--wait", "1m", "controller-1", "switch-1", "--dir", c.Directory).CombinedOutput()
	if err == nil || !strings.Contains(string(output), `"switch-1" runs an earlier release`) {
		t.Errorf("health of two releases gives %q and the error %v", output, err)
	}
	restartNodes(false)
	c.RunCLI(t, "health", "--wait", "2m")
	c.newVisitor(t, "ssh").expectOnce("echo kept > /tmp/f", "")
	testenv.WaitUntil(t, "a witness has the write", func() bool {
		size, _ := monitor.SumGauge(slices.Concat(c.RunCLI(t, "metrics", "switch-1"), c.RunCLI(t, "metrics", "proxy-2")), "visit_stored_bytes")
		return size > 0
	})
}

func TestFollowerOfTheReleaseRepeatsNoEvent(t *testing.T) {
	t.Parallel()
	testenv.ReserveCores(t, labtest.LabCoreCount)
	binary, directory, followedPath := labtest.Build(t), t.TempDir(), filepath.Join(t.TempDir(), "cowrie.json")
	c := startDetachedLab(t, getReleaseBinary("5e986ed4"), directory, "up", "--indexers=1", "--cheap=ssh=2")
	load, stopFollower := newGeneratedLoad(c.newVisitor(t, "ssh"), 8, 1), c.startFollower(t, followedPath)
	load.runRound(func() {})
	testenv.WaitUntil(t, "the follower has an upload", func() bool {
		text, _ := os.ReadFile(followedPath) // The follower creates it.
		return strings.Contains(string(text), "cowrie.session.file_upload")
	})
	load.runRound(stopFollower)
	testenv.RequireNoError(t, c.Down())

	c.Lab = startDetachedLab(t, binary, directory, "start").Lab
	c.startFollower(t, followedPath)
	load.runRound(func() {})
	waitForNoDifferences(t, "follower", func() (differences []string) {
		text, err := os.ReadFile(followedPath)
		testenv.RequireNoError(t, err)
		followed, exported := countFacts(decodeLines[cowrieEvent](t, text)), countFacts(decodeLines[cowrieEvent](t, c.RunCLI(t, "export", "cowrie")))
		for _, counts := range []map[fact]int{followed, exported, load.confirmed} {
			for caused := range counts {
				if followed[caused] != exported[caused] || caused.kind == factUpload && load.confirmed[caused] > followed[caused] {
					differences = append(differences, fmt.Sprintf("%v occurs %d times, and %d times in a new export", caused, followed[caused], exported[caused]))
				}
			}
		}
		return differences
	})
}
