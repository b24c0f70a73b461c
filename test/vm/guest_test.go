package vm

import (
	"cmp"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/fstest"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
	"decoysplice/internal/lab/labtest"
)

// guestLabCoreCount allows for emulated guests, each of which keeps a core busy.
const guestLabCoreCount = 4

var personaPath = flag.String("persona", "", "persona `file` of a lab with guests, to run subtests without the first")

// TestGuests shares one persona, because learning it from an emulated guest takes minutes.
func TestGuests(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	testenv.RequireProgram(t, "qemu-system-x86_64")
	directory := t.TempDir()
	testenv.RequireNoError(t, os.CopyFS(directory, fstest.MapFS{"sinkhole/_/a.txt": {Data: []byte("supplied")}}))
	t.Run("lab up", func(t *testing.T) {
		c := runLabUp(t, directory, "--vms", "2", "--cheap", "ssh=3")
		t.Run("handoff", c.testHandoff)
		t.Run("hypervisor privileges", c.testHypervisorPrivileges)
		t.Run("ten attackers in one guest", c.testIsolation)
	})
	persona, err := os.ReadFile(cmp.Or(*personaPath, filepath.Join(directory, lab.PersonaFileName)))
	testenv.RequireNoError(t, err)
	t.Run("whole machines", func(t *testing.T) {
		t.Parallel()
		testWholeMachines(t, persona)
	})
	t.Run("operator's guest", func(t *testing.T) {
		t.Parallel()
		testOperatorGuest(t, persona)
	})
	t.Run("containment and life cycle", func(t *testing.T) {
		t.Parallel()
		testHostileGuest(t, persona)
	})
}

func runLabUp(t *testing.T, directory string, flags ...string) *cluster {
	testenv.ReserveCores(t, guestLabCoreCount)
	binary := labtest.Build(t)
	output, err := exec.Command(binary, append([]string{"lab", "up", "--detach", "--dir", directory}, flags...)...).CombinedOutput()
	if err != nil {
		paths, _ := filepath.Glob(filepath.Join(directory, lab.LogDirectoryName, "agent-*.log")) // The pattern is valid.
		for _, path := range paths {
			t.Logf("%s ends:\n%s", path, lab.ReadLogTail(path))
		}
		t.Fatalf("lab up: %v\n%s", err, output)
	}
	running, err := lab.Open(directory)
	testenv.RequireNoError(t, err)
	return &cluster{Lab: labtest.Adopt(t, running, binary)}
}

func startWithPersona(t *testing.T, persona []byte, options lab.Options) *cluster {
	options.Directory, options.AgentCount, options.CheapCounts = t.TempDir(), 1, map[string]int{"ssh": 3}
	testenv.RequireNoError(t, lab.Generate(t.Context(), options))
	testenv.RequireNoError(t, os.WriteFile(filepath.Join(options.Directory, lab.PersonaFileName), persona, 0o644))
	running, err := lab.Start(t.Context(), options)
	testenv.RequireNoError(t, err)
	return &cluster{Lab: labtest.Adopt(t, running, options.Binary)}
}

func (c *cluster) testHandoff(t *testing.T) {
	visitor := c.newAttacker(t)
	visitor.expectReply("echo kept > /tmp/earlier", "")
	shell := visitor.openTerminal()
	kernel, bootTime, directory := shell.typeLine("uname -a"), shell.typeLine("grep btime /proc/stat"), shell.typeLine("mktemp -d")
	expectCurrentTime(t, func() string { return shell.typeLine("date +%s") })
	expectEqual(t, shell.typeLine("echo "+trigger+" > "+directory+"/run"), "")
	expectEqual(t, shell.typeLine("chmod +x "+directory+"/run"), "")
	expectEqual(t, shell.typeLine(directory+"/run"), triggerReply)
	expectEqual(t, shell.typeLine("cat /tmp/earlier"), "kept")
	expectEqual(t, shell.typeLine("uname -a"), kernel)
	expectEqual(t, shell.typeLine("grep btime /proc/stat"), bootTime)
	expectEqual(t, shell.typeLine("test -f /boot/vmlinuz-$(uname -r) && echo own kernel"), "own kernel")
	expectCurrentTime(t, func() string { return shell.typeLine("date +%s") })
	expectEqual(t, shell.typeLine("curl -s example.test/a.txt; echo"), "supplied")
	if name := visitor.waitForFullMachine(); !strings.HasPrefix(name, "vm-") {
		t.Errorf("the session is on %s, expected a guest", name)
	}
}

func expectCurrentTime(t *testing.T, readUnixTime func() string) {
	t.Helper()
	earliest := time.Now().Unix() - 2
	output := readUnixTime()
	actual, err := strconv.ParseInt(output, 10, 64)
	if latest := time.Now().Unix(); err != nil || actual < earliest || actual > latest {
		t.Errorf("the time is %q, expected %d to %d", output, earliest, latest)
	}
}

func (c *cluster) testHypervisorPrivileges(t *testing.T) {
	directory := fmt.Sprint("/proc/", c.findNode(t, "vm-1").PID)
	status, err := os.ReadFile(directory + "/status")
	testenv.RequireNoError(t, err)
	for _, expected := range []string{"Name:\tqemu", "Uid:\t65534", "CapEff:\t0000000000000000", "Seccomp:\t2"} {
		if !strings.Contains(string(status), expected) {
			t.Errorf("QEMU's status lacks %q:\n%s", expected, status)
		}
	}
	interfaces, err := os.ReadFile(directory + "/net/dev")
	if err != nil || strings.Contains(string(interfaces), "eth0") {
		t.Errorf("QEMU has the agent's network (error %v):\n%s", err, interfaces)
	}
}

func (c *cluster) testIsolation(t *testing.T) {
	const attackerCount = 10
	c.RunCLI(t, "drain", "vm-2")
	var prepared, finished sync.WaitGroup
	prepared.Add(attackerCount)
	var visitors []attacker
	for index := range attackerCount {
		visitor := c.newAttacker(t)
		shell := visitor.openTerminal()
		visitors = append(visitors, visitor)
		finished.Go(func() {
			setup := fmt.Sprintf("touch /tmp/own%[1]d /etc/own%[1]d /dev/shm/own%[1]d; (sleep 90%[1]d &); %s", index, trigger)
			expectEqual(t, shell.typeLine(setup), triggerReply)
			prepared.Done()
			prepared.Wait()
			expectEqual(t, shell.typeLine("echo /tmp/own* /etc/own* /dev/shm/own* $(ps -C sleep -o args=) $(who | grep -o '(.*)')"),
				fmt.Sprintf("/tmp/own%[1]d /etc/own%[1]d /dev/shm/own%[1]d sleep 90%[1]d (%s)", index, visitor.source))
		})
	}
	finished.Wait()
	for _, visitor := range visitors {
		expectEqual(t, visitor.waitForFullMachine(), "vm-1")
	}
}
