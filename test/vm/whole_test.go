package vm

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/rules"
	"decoysplice/internal/lab"
	"decoysplice/internal/lab/labtest"
)

var sessionCount = flag.Int("sessions", len(preparations), "number of varied sessions on whole machines")

// testWholeMachines has slots in vm-1. The other guests are whole.
func testWholeMachines(t *testing.T, persona []byte) {
	rulesFile := strings.Replace(string(rules.DefaultFile), "  ssh:\n", "  ssh:\n    - {name: kernel module, pattern: modprobe, whole_vm: true}\n", 1)
	c := startWithPersona(t, persona, lab.Options{Binary: labtest.Build(t), VMCount: 1, WholeVMCount: 2, ReturnTTL: 10 * time.Minute, Rules: []byte(rulesFile)})
	for _, name := range []string{"vm-1", "vm-2", "vm-3"} {
		c.waitForService(t, name, 1)
	}
	t.Run("slot by default", func(t *testing.T) {
		visitor := c.newAttacker(t)
		visitor.expectReply("mount -t tmpfs none /mnt 2> /dev/null || echo refused", "refused")
		expectEqual(t, visitor.waitForFullMachine(), "vm-1")
	})
	t.Run("requested by a rule", c.testRootOverKernel)
	t.Run("requested by an analyst", c.testManualRequest)
	c.RunCLI(t, "drain", "vm-1")
	// Only the scan before the reset finds a file that stays open.
	c.newAttacker(t).expectReply(trigger+"; sleep 3; (echo unfinished; exec sleep 1d) > /tmp/open 2>&1 &", triggerReply)
	t.Run("identity", c.testIdentity)
	t.Run("recording", func(t *testing.T) {
		expectContains(t, string(c.RunCLI(t, "export", "cowrie")), `"destfile":"/tmp/open"`, `"arguments":["modprobe","veth"]`)
	})
	for index := range *sessionCount {
		t.Run(fmt.Sprint("varied session ", index), func(t *testing.T) { runVariedSession(c.newAttacker(t), index) })
	}
}

func (c *cluster) testRootOverKernel(t *testing.T) {
	randomValues := map[string]bool{}
	const visitCount = 3 // one machine is used twice
	for range visitCount {
		visitor := c.newAttacker(t)
		visitor.expectReply("grep -c ^veth /proc/modules; modprobe veth && mount -t tmpfs none /mnt && sysctl -w kernel.panic=7 && grep -c ^veth /proc/modules",
			"0\nkernel.panic = 7\n1")
		// 2.5 GiB of the memory that the machine reports.
		visitor.expectReply("sysctl -qw vm.nr_hugepages=1280; cat /proc/sys/vm/nr_hugepages", "1280")
		visitor.expectReply(`perl -e 'rename "/var/cache", "/var/moved" or print $!'; touch /usr/bin/perl; stat -c %h /usr/bin/perl; ls -d /var/moved/apt`, "2\n/var/moved/apt")
		randomValues[visitor.runLine("head -c 16 /dev/urandom | base64")] = true
	}
	if len(randomValues) != visitCount {
		t.Errorf("%d visits got the random values %v", visitCount, randomValues)
	}
}

func (c *cluster) testManualRequest(t *testing.T) {
	visitor := c.newAttacker(t)
	shell := visitor.openTerminal()
	directory := shell.typeLine("mktemp -d")
	var session struct{ ID string }
	waitUntil(t, "the log has the session", func() bool {
		return json.Unmarshal(c.RunCLI(t, "sessions", "list", "--json", "--source", visitor.source.String()), &session) == nil
	})
	c.RunCLI(t, "sessions", "escalate", "--whole-vm", session.ID)
	expectEqual(t, shell.typeLine("mount -t tmpfs none "+directory+" && echo mounted"), "mounted")
}

const identityLine = "echo $(hostname) $(cat /etc/hostname) $(grep btime /proc/stat)"

func (c *cluster) testIdentity(t *testing.T) {
	const addressCount = 3
	identities := map[string]bool{}
	for range addressCount {
		visitor := c.newAttacker(t)
		shell := visitor.openTerminal()
		identity := shell.typeLine(identityLine)
		identities[identity] = true
		expectEqual(t, shell.typeLine(trigger), triggerReply)
		expectEqual(t, shell.typeLine(identityLine), identity)
		expectEqual(t, shell.typeLine("echo ${SSH_CLIENT%% *} $(hostname -I) $(ls -A .ssh)"), fmt.Sprint(visitor.source, " ", visitor.Address))
		expectEqual(t, shell.typeLine("(ip address; ip route; ss -tan; last) | grep -cF 10.201."), "0")
		visitor.expectPresentedKeys(shell.typeLine)
		shell.typeLine("exit")
	}
	if len(identities) != addressCount {
		t.Errorf("%d addresses have the identities %v", addressCount, identities)
	}
}

func (a attacker) expectPresentedKeys(runLine func(string) string) {
	presented, err := a.newCommand(testenv.RequireProgram(a.t, "ssh-keyscan"), "-T", "60", a.Address.String()).Output()
	testenv.RequireNoError(a.t, err)
	keys := strings.Fields(runLine("for key in /etc/ssh/*_key; do ssh-keygen -yf $key; cat $key.pub; done | cut -d' ' -f2 | uniq"))
	if len(keys) != 3 {
		a.t.Errorf("the host keys on disk are %q, expected 3", keys)
	}
	expectContains(a.t, string(presented), keys...)
}

// preparations act on the emulator. Each returns a line with the reply that it must get after the handoff.
var preparations = []func(attacker, terminal) (line, expected string){
	func(_ attacker, shell terminal) (string, string) {
		shell.typeLine("uptime")
		shell.typeLine("w")
		return "grep btime /proc/stat", shell.typeLine("grep btime /proc/stat")
	},
	func(_ attacker, shell terminal) (string, string) {
		directory := shell.typeLine("mktemp -d")
		shell.typeLine(fmt.Sprintf("echo stored > %[1]s/data; echo cat %[1]s/data > /tmp/script", directory))
		return "sh /tmp/script", "stored"
	},
	func(_ attacker, shell terminal) (string, string) {
		shell.typeLine("free -m")
		return "ls $name", shell.typeLine("name=$(mktemp); echo $name")
	},
	func(_ attacker, shell terminal) (string, string) {
		shell.typeLine("date")
		shell.typeLine("ps aux")
		return "cat /proc/" + shell.typeLine("echo $$") + "/comm", "bash"
	},
	func(visitor attacker, _ terminal) (string, string) { return uploadFile(visitor, "-O") },
	func(visitor attacker, _ terminal) (string, string) { return uploadFile(visitor, "-s") },
}

// uploadFile takes the option of scp that selects its protocol.
func uploadFile(visitor attacker, option string) (line, expected string) {
	content, path := []byte(strings.Repeat(rand.Text(), 20_000)), filepath.Join(visitor.t.TempDir(), "upload"+option)
	testenv.RequireNoError(visitor.t, os.WriteFile(path, content, 0o644))
	expectEqual(visitor.t, getOutput(visitor.newSSHCommand("scp", option, path, "target:/var/tmp/"), ""), "")
	return "sha256sum < /var/tmp/upload" + option, fmt.Sprintf("%x  -", sha256.Sum256(content))
}

// runVariedSession gives each index below 72 its own pair of preparations and order of connections.
func runVariedSession(visitor attacker, index int) {
	t, checks, count := visitor.t, map[string]string{trigger: triggerReply}, len(preparations)
	if (index+index/(count*count))%2 == 1 {
		line, expected := uploadFile(visitor, "-s")
		checks[line] = expected
	}
	shell := visitor.openTerminal()
	expectCurrentTime(t, func() string { return shell.typeLine("date +%s") })
	for _, preparationIndex := range []int{index, index + 1 + index/count} {
		line, expected := preparations[preparationIndex%count](visitor, shell)
		checks[line] = expected
	}
	triggers := []string{"wget -q http://files.example.test/a", "chmod +x /root", "ln -s /tmp /root/link"}
	expectEqual(t, shell.typeLine(triggers[index%len(triggers)]), "")
	for line, expected := range checks {
		expectEqual(t, shell.typeLine(line), expected)
	}
	expectCurrentTime(t, func() string { return shell.typeLine("date +%s") })
}
