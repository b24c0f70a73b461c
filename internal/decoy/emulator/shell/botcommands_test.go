package shell_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"decoysplice/internal/learn"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

// botCommands has the shapes of frequent commands in published honeypot logs. Its lines run in order in one session.
const botCommands = `cd; chattr -ia .ssh; absent-tool .ssh
cd && rm -rf .ssh && mkdir .ssh && echo "# placeholder">>.ssh/authorized_keys && chmod -R go= ~/.ssh && cd
chattr -ia ~/.ssh ~/.ssh/authorized_keys; chattr -i -a ~/.ssh/; ls -la ~/.ssh; /usr/bin/chattr -ai /etc/ld.so.preload /etc/passwd/x '' /bin
touch /tmp/f; chmod 0 /tmp/f; chattr -i /tmp/f /root/absent; echo $?; chattr -f -i /tmp/absent; echo $?; ls -la /tmp
lscpu 2>/dev/null | awk -F: '/Model name/ {gsub(/^ +| +$/,"",$2); print $2; exit}'; dmidecode -s processor-version 2>/dev/null | head -n1
echo ' 12 a.b  c' | awk '{sub(/ +/, ""); gsub(/\./, "-", $2); x = $3; sub(/c/, "dd", x); print; print NF, x}'
pkill -9 sample; echo $?; pkill -x sample; pkill -f '[s]ample-miner'; killall -9 first second; killall -q first; echo $?`

func TestBotCommandsMatchSandbox(t *testing.T) {
	for _, user := range []string{"root", "admin"} {
		pair := openPair(t, user)
		for line := range strings.SplitSeq(botCommands, "\n") {
			pair.expectExact(runCommand(line))
		}
		pair.expectExact(startTerminal("xterm", 200))
		for line := range strings.SplitSeq(botCommands, "\n") {
			pair.expectExact(typeLine(line))
		}
	}
}

func TestReplacedKeyDirectoryIsRestoredFromDeltas(t *testing.T) {
	const listing = "ls -A ~ ~/.ssh; ls -ld ~ ~/.ssh | cut -c-10; cat ~/.ssh/*"
	f := getFixture(t)
	for _, command := range []string{"cd; rm -rf .ssh; mkdir .ssh; echo key >.ssh/authorized_keys", "rm -r ~/.ssh", "cd; mv .ssh old; mkdir .ssh"} {
		binding := newBinding("root")
		first := openLogin(t, f.emulator.Open, binding, nil)
		if first.RunCommand(command).Has(protocol.Unsupported) {
			t.Fatalf("%q is unsupported", command)
		}
		expected, openSlot := first.RunCommand(listing).GetText(shell.KindData), learn.NewMachineOpener(t.Context(), f.machine)
		follower := openLogin(t, openSlot, binding, nil)
		if follower.RunCommand(command); follower.checkState(first.conn.deltas) != "" {
			t.Errorf("the state check fails after %q", command)
		}
		for name, next := range map[string]*login{
			"follower": follower, "emulator": openLogin(t, f.emulator.Open, binding, first.conn.deltas), "slot": openLogin(t, openSlot, binding, first.conn.deltas),
		} {
			if actual := next.RunCommand(listing).GetText(shell.KindData); actual != expected {
				t.Errorf("after %q the %s has %q, expected %q", command, name, actual, expected)
			}
		}
	}
}

func TestBotCommandsWithOtherEffectsAreRefused(t *testing.T) {
	client := openClient(t, getFixture(t).emulator.Open, newBinding("root"))
	for _, command := range []string{
		"chattr +i ~/.ssh", "chattr -i +a ~/.ssh", "chattr ~/.ssh -i", "chattr -R -i ~/.ssh", "chattr -i /usr/bin/ls", "chattr -i /dev/null", "chattr -i",
		"pkill sshd", "pkill -f sample; true", "killall -9 bash; true", "killall cron", "pkill -99 sample", `echo a | awk '{gsub(/a/, "&&")}'`, `echo a | awk '{gsub(/b*/, "-")}'`,
	} {
		if reply := client.RunCommand(command); len(reply) == 0 || !reply[0].IsRefusal() {
			t.Errorf("%q has the reply %v, expected a refusal", command, reply)
		}
	}
}

func TestGeneratedAttributesAndSubstitutionsMatchSandbox(t *testing.T) {
	for seed := range *seedCount {
		random := rand.New(rand.NewPCG(uint64(seed), 9))
		choose := func(choices ...string) string { return choices[random.IntN(len(choices))] }
		choosePath := func() string {
			return choose("a", "d", "d/", "d/b", "a/", "link", ".", "..", "~", "~/.ssh", "absent", "/etc/shadow", "/root/.ssh", "/bin", "/bin/", "'x y'", "/var/tmp", "/tmp")
		}
		chooseSubstitution := func() string {
			return fmt.Sprintf("%s(/%s/, %s%s)", choose("sub", "gsub"), choose("^ +| +$", "[0-9]+", "a", "^.", ".$", ":", "a|ab", " ", "[^0-9]", "(b|c)+"),
				choose(`""`, `"-"`, `" "`, `"0"`, `"a:b"`, "$1", "NR"), choose("", "", ", $0", ", $1", ", $2", ", $7", ", x"))
		}
		pair := openPair(t, choose("root", "admin"))
		pair.expectExact(runCommand("mkdir -p /tmp/w/d; cd /tmp/w; touch a d/b"))
		for range 50 {
			pair.compare(runCommand(fmt.Sprintf("cd /tmp/w; chattr %s %s %s; echo $?; ls -ld . .. / ~ ~/..", choose("-i", "-ia", "-a -i", "-fi"), choosePath(), choosePath())))
			pair.compare(runCommand(fmt.Sprintf("chmod %s /tmp/w/%s", choose("0", "700", "300", "644"), choose("a", "d"))))
			pair.compare(runCommand(fmt.Sprintf(`printf ' ab 12:c  \n0a 010: b\n\n7 aab\n' | awk %s '{x = $2; %s; %s; print; print NF, $1, $2, x; %s}'`,
				choose("", "-F:"), chooseSubstitution(), chooseSubstitution(), choose("", "print ($1 < 9)", "if ($1) print $2 + 1", "if (NR == 2) print !x"))))
		}
	}
}
