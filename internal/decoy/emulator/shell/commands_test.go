package shell_test

import (
	"regexp"
	"slices"
	"strings"
	"testing"

	"decoysplice/internal/decoy/emulator/shell/probe"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

// exactCommands complements the generated lines. Its lines run in order in one session.
const exactCommands = `uname -s -v -n -r -m
grep -c ^processor /proc/cpuinfo; cat /proc/cpuinfo | grep name | wc -l
lscpu | grep -i model; cat /proc/mounts | head -n 3
ls -la /tmp ~ /home /var/tmp /opt
ls -l /; ls -lah /etc
ls /usr/bin /usr/sbin /bin /dev /var /usr
ls -l /usr/bin/awk /bin /etc/os-release /bin/sh /etc/hostname
env; export
id -u; id -gn; arch; nproc --all; free -h; free -g; df -h /; cat /proc/loadavg
echo $0 $SHELL $PATH $HOSTNAME $UID $LOGNAME $SSH_CLIENT $SSH_CONNECTION $TERM $SHLVL $PWD "$!" ~ ~/x
F=/tmp/f$RANDOM; echo $$ > $F; echo $F; cat $F; ls $F; wc -l $F; rm $F
D=$(mktemp -d); cd $D; pwd; touch x; ls -la $D; cd; rm -rf $D
export T=$(cat /proc/sys/kernel/random/uuid); echo $T | cut -d' ' -f1; env | grep ^T=
ps; ps -p 1,$$ -o pid,ppid,user,comm; ps -p 1 -o comm,pid=; ps -p 9
cd /bin; pwd; cd ..; pwd; cd -; cd a b; cd /etc/passwd; cd /missing/..; cd
mkdir; touch; rm; cp; mv a; chmod; chmod +x; mktemp x; kill; kill x
./missing; /tmp; /etc/passwd; /bin/echo a; /bin/ls /missing; /usr/bin/uname -m
cd /tmp; touch "it's" 'a b' plain; ls; ls -l; rm "it's" 'a b' plain; rm -r . ..; cd
echo a > /tmp/p; chmod 0 /tmp/p; cat /tmp/p; echo b >> /tmp/p; ls /root; cd /root; rm -f /tmp/p
(echo a; exit 3); echo $?; { echo b; } | cat; ! true; echo $?; echo c >&2
for i in 1 2; do echo $i; done; if false; then echo a; elif true; then echo b; else echo c; fi
A=1 B=2; A=3 env | grep ^A=; echo $((A+B*-2)) $(($A - 010)); unset A; echo "[$A]"; export 1x
echo 'echo $0; missing' | bash; bash -c 'exit 4'; echo $?
wc -l < /etc/passwd; wc < /etc/passwd; cut -c2-4 /etc/issue; grep -v nologin /etc/passwd; awk -F: '{print $1 "=" $NF}' /etc/passwd
grep 'root\|daemon' /etc/passwd; grep -E '^root|sync$' /etc/passwd; grep -q root /etc/passwd; echo $(echo -e 'a\0b')`

func TestCommandsMatchSandbox(t *testing.T) {
	for _, user := range []string{"root", "admin"} {
		t.Run(user+" exec", func(t *testing.T) {
			pair := openPair(t, user)
			for line := range strings.SplitSeq(exactCommands+"\nexit 5\nps aux\nenv\ntrue && ps aux", "\n") {
				pair.expectExact(runCommand(line))
			}
		})
		t.Run(user+" terminal", func(t *testing.T) {
			pair := openPair(t, user)
			pair.expectExact(startTerminal("xterm", 200))
			for line := range strings.SplitSeq(exactCommands+"\nw\necho 'a\nb' |\ncat \\\n-\n\nexit 3", "\n") {
				pair.expectExact(typeLine(line))
			}
			pair.expectExact(startTerminal("absent-type", 0))
		})
		t.Run(user+" stdin", func(t *testing.T) {
			openPair(t, user).expectExact(exactCommands, func(c *probe.Client) probe.Reply {
				c.Start(shell.KindShell, "")
				// This shell reads no bashrc, so its $RANDOM escalates.
				c.SendStdin(strings.ReplaceAll(exactCommands, "$RANDOM", "$$") + "\necho 'a\nb'\nmissing\nexit\necho unreachable\n")
				return c.Finish()
			})
		})
	}
}

func TestStdinMatchesSandbox(t *testing.T) {
	pair := openPair(t, "root", "LC_ALL=xx_XX")
	for _, command := range []string{"cat > /tmp/f; sha256sum /tmp/f", "bash", "wc -c", "sleep 0.01; echo done"} {
		pair.expectExact(command, func(c *probe.Client) probe.Reply {
			c.Start(shell.KindExec, command)
			c.SendStdin("echo a\n")
			return c.Finish()
		})
	}
}

func TestBackgroundJobsMatchSandbox(t *testing.T) {
	pair := openPair(t, "root")
	pair.expectExact(runCommand("sleep 0.01 & echo $!"))
	pair.expectExact(startTerminal("dumb", 500))
	var pids []string
	pair.expectExact("sleep 400 & echo pid=$!", func(c *probe.Client) probe.Reply {
		reply := c.TypeLine("sleep 400 & echo pid=$!")
		pids = append(pids, regexp.MustCompile(`pid=\d+`).FindString(reply.GetText(shell.KindData)))
		return reply
	})
	if pids[0] == "" || pids[0] != pids[1] {
		t.Errorf("the PID plan gave %q, expected two equal PIDs", pids)
	}
	// Both replies depend on scheduling, so each is repeated until it has settled.
	repeatUntil := func(line, expected string) {
		pair.expectExact(line, func(c *probe.Client) probe.Reply {
			for {
				if reply := c.TypeLine(line); reply == nil || strings.Contains(reply.GetText(shell.KindData), expected) {
					return reply
				}
			}
		})
	}
	repeatUntil("ps -p $! -o comm=; kill -0 $!; echo $?", "sleep\r\n")
	pair.expectExact(typeLine("sleep 2   >/dev/null 2>&1 & cd /tmp"))
	repeatUntil("sleep 0", "Done")
}

func TestUnsupportedInputIsFlaggedOnTheFirstOutput(t *testing.T) {
	client := openClient(t, getFixture(t).emulator.Open, newBinding("root"))
	for _, command := range []string{
		"echo a; wget http://example.test/", "ls /proc/*", "ls -t", "echo {a,b}", "echo ${A/a/b}", "echo )", "cat /etc/services", "ls /proc", "echo $SECONDS",
		"echo id > /tmp/s; sh /tmp/s", "echo id > /tmp/s; chmod +x /tmp/s; /tmp/s", "echo x >> /etc/passwd", "echo x >> ~/.bashrc", "grep -P a /etc/passwd", "head -c 9 /dev/urandom",
		"while true; do :; done", "cat <<E\na\nE", "history -w", "echo a &", "kill 1", "awk 'BEGIN{system(1)}'", "ls -l /var/log", "ls -l /run",
		"touch /usr/x", "touch /opt/x",
	} {
		if reply := client.RunCommand(command); len(reply) == 0 || !reply[0].Has(protocol.Unsupported) {
			t.Errorf("%q: the first output of %v lacks Unsupported", command, reply)
		}
	}
}

func TestStoredClockEscalates(t *testing.T) {
	client := openClient(t, getFixture(t).emulator.Open, newBinding("root"))
	client.StartTerminal("dumb", 80)
	for line, expected := range map[string]bool{"date > /dev/null; echo $(date)": false, "A=$(date)": true, "date +%s > /tmp/d": true} {
		if actual := client.TypeLine(line).Has(protocol.Unsupported); actual != expected {
			t.Errorf("%q: Unsupported is %t, expected %t", line, actual, expected)
		}
	}
}

func TestStoredGaugesAndJobsArePersistent(t *testing.T) {
	client := openClient(t, getFixture(t).emulator.Open, newBinding("root"))
	client.StartTerminal("dumb", 80)
	for line, expected := range map[string]bool{"date; A=$$": false, "A=$(free)": true, "sleep 400 &": true} {
		if actual := client.TypeLine(line).Has(protocol.Persistent); actual != expected {
			t.Errorf("%q: Persistent is %t, expected %t", line, actual, expected)
		}
	}
}

func TestFileChangesArePersistent(t *testing.T) {
	client := openClient(t, getFixture(t).emulator.Open, newBinding("admin"))
	for command, expected := range map[string]bool{"id > /dev/null": false, "cat /etc/passwd": false, "touch a": true, "mktemp": true} {
		if actual := client.RunCommand(command).Has(protocol.Persistent); actual != expected {
			t.Errorf("%q: Persistent is %t, expected %t", command, actual, expected)
		}
	}
}

func TestDerivedDataHasNoFields(t *testing.T) {
	client := openClient(t, getFixture(t).emulator.Open, newBinding("root"))
	for _, command := range []string{"R=$RANDOM; echo $R | wc -c", "echo $((RANDOM+1))", "mktemp | base64", "cut -d- -f1 /proc/sys/kernel/random/uuid"} {
		if output := client.RunCommand(command)[0]; len(output.Data) == 0 || len(output.Fields) > 0 || output.Has(protocol.Unsupported) {
			t.Errorf("%q: output %+v, expected plain data", command, output)
		}
	}
}

func TestDigestOfVolatileValueEscalatesButIsAnswered(t *testing.T) {
	client := openClient(t, getFixture(t).emulator.Open, newBinding("root"))
	isTyped := func(field protocol.Field) bool { return field.Type != protocol.FragmentType }
	for _, command := range []string{"date +%s | sha256sum", "echo $RANDOM | md5sum", "base64 /proc/uptime"} {
		if reply := client.RunCommand(command); !reply[0].Has(protocol.Unsupported) || reply.GetText(shell.KindExitStatus) != "0" || slices.ContainsFunc(reply[0].Fields, isTyped) {
			t.Errorf("%q: reply %+v, expected an Unsupported success without a field that lets a replay differ", command, reply)
		}
	}
}

func TestUntypedSecondsAndMinutesAreUnsupported(t *testing.T) {
	client := openClient(t, getFixture(t).emulator.Open, newBinding("root"))
	for command, expected := range map[string]bool{"date +%S": true, "date +%H%M": true, "date +%H:%M:%S": false, "date +%Y%m%d": false} {
		if actual := client.RunCommand(command).Has(protocol.Unsupported); actual != expected {
			t.Errorf("%q: Unsupported is %t, expected %t", command, actual, expected)
		}
	}
}

func TestSessionsDoNotShareFiles(t *testing.T) {
	open := getFixture(t).emulator.Open
	openClient(t, open, newBinding("root")).RunCommand("touch /tmp/a; echo > /etc/hostname; rm /etc/issue; chmod 0 /tmp")
	reply := openClient(t, open, newBinding("admin")).RunCommand("ls /tmp; cat /etc/hostname; ls /etc/issue")
	if actual := reply.GetText(shell.KindData) + reply.GetText(shell.KindStderr); actual != "web-07\n/etc/issue\n" {
		t.Errorf("the second session sees %q", actual)
	}
}

func TestRandomValuesDependOnlyOnSessionSeed(t *testing.T) {
	drawValues := func(seed uint64) string {
		binding := newBinding("root")
		binding.Seed = seed
		client := openClient(t, getFixture(t).emulator.Open, binding)
		return client.RunCommand("mktemp; cat /proc/sys/kernel/random/uuid; echo $(echo $RANDOM)").GetText(shell.KindData)
	}
	if first, repeated, other := drawValues(1), drawValues(1), drawValues(2); first != repeated || first == other {
		t.Errorf("seed 1 gives %q and %q, and seed 2 gives %q", first, repeated, other)
	}
}
