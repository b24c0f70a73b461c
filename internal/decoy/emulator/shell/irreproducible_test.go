package shell_test

import (
	"maps"
	"strings"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	emulator "decoysplice/internal/decoy/emulator/shell"
	"decoysplice/internal/decoy/emulator/shell/probe"
	"decoysplice/internal/decoy/emulator/shell/profile"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

const irreproducibleCommands = `echo $RANDOM | cut -c1-3
echo $(echo $RANDOM)
(echo $((RANDOM % 7)))
bash -c 'echo $RANDOM'; true
echo $(( $(date +%s) % 60 ))
date +%s | cut -c9-
date +%s | head -c 9
date | cut -d: -f3
date +%T | awk -F: '{print $3}'
cut -d. -f2 /proc/uptime
cut -c1-3 /proc/loadavg
cat /proc/loadavg | wc -c
date +%s | grep -c '[05]$'
date +%s | grep -c '12345$'
case $(date +%T) in *:17:28) echo a;; esac
[ $(date +%s) = 1234567890 ]
date +%T | cut -d: -f3 | grep -c 17
case $(date +%s) in *[02468]) echo even;; esac
[ $(cut -d' ' -f1 /proc/loadavg) = 0.00 ]
exit $(date +%s | cut -c10)
ls /tmp/$(date +%s)
cat < /tmp/log.$(date +%s)
bash -c "echo $(date +%s)"
free > /tmp/memory
date +%s | cut -c9- > /tmp/seconds`

func TestIrreproducibleResultEscalatesButIsAnswered(t *testing.T) {
	client := openClient(t, getFixture(t).emulator.Open, newBinding("root"))
	for command := range strings.SplitSeq(irreproducibleCommands, "\n") {
		if first := client.RunCommand(command)[0]; !first.Has(protocol.Unsupported) || first.IsRefusal() {
			t.Errorf("%q: the first output is %+v, expected Unsupported and Approximate", command, first)
		}
	}
}

func TestReproducibleUseOfVolatileValueMatchesLaterReplay(t *testing.T) {
	const command = `echo $((RANDOM % 7)); R=$RANDOM; echo $R | cut -c1-3; echo $(date); echo $(date '+%F %T'); echo $(uptime); echo $(uptime -s)
date | cut -c1-3; date | grep -c ' 20[0-9][0-9]$'; cut -d. -f1 /proc/uptime; free | wc -l; ps aux | grep -c '[x]mr64'
free | grep -c '[0-9]'; df / | awk '{print $5}' | cut -d% -f1; [ "$(date +%s)" != "" ]`
	pair := openPair(t, "root")
	pair.expectExact(command, func(client *probe.Client) probe.Reply {
		if client == pair.full {
			time.Sleep(time.Second)
		}
		return client.RunCommand(command)
	})
}

func TestUUIDEscalatesUnlessTheMachineDerivesIt(t *testing.T) {
	const command = "sha256sum < /proc/sys/kernel/random/uuid"
	testenv.RequireRoot(t)
	openPair(t, "root").expectExact(runCommand(command))

	rootless := *getFixture(t).persona
	rootless.Services = map[string]map[string]string{"ssh": maps.Clone(rootless.Services["ssh"])}
	delete(rootless.Services["ssh"], profile.KeyModelCPUCount)
	cheap, err := emulator.New(&rootless)
	testenv.RequireNoError(t, err)
	if reply := openClient(t, cheap.Open, newBinding("root")).RunCommand(command); !reply.Has(protocol.Approximate) {
		t.Errorf("reply %+v, expected Unsupported and Approximate", reply)
	}
}

func TestIdentifiersEscalateIfAMachineIsExternal(t *testing.T) {
	for _, command := range []string{"mktemp -d", "echo $RANDOM", "echo $$ > /tmp/pid", "sleep 600 >/dev/null 2>&1 & echo $!", "ps", "cat /proc/sys/kernel/random/uuid"} {
		binding := newBinding("root")
		binding.HasExternalMachines = true
		if first := openClient(t, getFixture(t).emulator.Open, binding).RunCommand(command)[0]; !first.Has(protocol.Approximate) {
			t.Errorf("%q: the first output is %+v, expected Unsupported and Approximate", command, first)
		}
	}
}

func TestRandomOfALoginShellWithoutATerminalEscalates(t *testing.T) {
	client := openClient(t, getFixture(t).emulator.Open, newBinding("root"))
	client.Start(shell.KindShell, "")
	client.SendStdin("echo $RANDOM > /tmp/value\n")
	if reply := client.Finish(); !reply.Has(protocol.Approximate) {
		t.Errorf("reply %+v, expected Unsupported and Approximate", reply)
	}
}
