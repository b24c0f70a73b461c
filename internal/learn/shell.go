package learn

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"decoysplice/internal/decoy"
	shelldecoy "decoysplice/internal/decoy/emulator/shell"
	"decoysplice/internal/decoy/emulator/shell/bash"
	"decoysplice/internal/decoy/emulator/shell/probe"
	"decoysplice/internal/decoy/emulator/shell/profile"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

// Checked commands change nothing. Each is a simple command without quotes, so
// that the emulator also recognizes it inside a longer line.
var (
	checkedCommands = append([]string{
		"uname -a", "whoami", "id", "pwd", "env", "uptime", "w", "free", "free -m", "free -h", "df", "df -h", "ps", "ps aux", "ps -p 1 -o comm=",
		"date", "date +%s", "which ls", "crontab -l", "ls", "ls -la", "ls /", "ls -la /", "ls /tmp", "ls -la /tmp", "ls -lh /usr/bin/ls",
		"cat /etc/os-release", "cat /etc/passwd", "cat /etc/hostname", "cat /etc/issue", "cat /proc/cpuinfo", "cat /proc/meminfo",
		"cat /proc/version", "cat /proc/uptime", "cat /proc/mounts", "cat /proc/1/cgroup", "cat /proc/sys/kernel/random/uuid",
		"ps -ef", "last", "who", "who -b", "uptime -s", "cat /proc/cmdline",
		"wc /etc/passwd", "sha256sum /etc/issue", "cat /missing", "ls /missing", "cd /missing", bash.MissingCommand,
	}, shelldecoy.RecordedCommands...)
	checkedTerminalLines = []string{"ps aux", "lscpu", "ls /", "ls -la", "grep root /etc/passwd", bash.MissingCommand, "w", "who"}
)

func (s *service) learnShell(ctx context.Context) (err error) {
	if err := s.detectFixedIdentity(ctx); err != nil {
		return err
	}
	if s.values, err = s.emulator.Learn(ctx, s.openSession); err != nil {
		return err
	}
	s.VolatileKeys = slices.DeleteFunc(slices.Sorted(maps.Keys(s.values)), func(key string) bool { return !profile.HasFields(s.values[key]) })
	emulator, err := s.createEmulator()
	if err != nil {
		return err
	}
	// Sessions run one at a time, since they may share a machine and see each other.
	for _, user := range shelldecoy.ProbeUsers {
		for _, mode := range shelldecoy.LoginModes {
			s.reportStep("checking the emulator as %s, in the mode %s", user, mode)
			if err := s.checkShellRepeatedly(ctx, emulator, user, mode); err != nil {
				return err
			}
		}
	}
	var unsupported []string
	for _, check := range s.Checks {
		if check.Divergence != nil && !check.IsFlagged && !slices.Contains(unsupported, check.Input) {
			unsupported = append(unsupported, check.Input)
		}
	}
	s.values[profile.KeyUnsupported] = strings.Join(unsupported, "\n")
	return nil
}

// requirementCheck prints a line for each part of a machine that the emulator cannot do without.
const requirementCheck = `test -n "$BASH_VERSION" || echo bash as the login shell
ls --version 2>&1 | grep -q coreutils || echo coreutils
find --version 2>&1 | grep -q GNU || echo GNU find`

func (s *service) detectFixedIdentity(ctx context.Context) error {
	binding := s.completeBinding(protocol.Binding{Login: protocol.Login{User: "root"}})
	client, err := probe.Open(ctx, s.openSession, binding)
	if err != nil {
		return err
	}
	missing := client.RunCommand(requirementCheck).GetText(shell.KindData)
	output := client.RunCommand("uname -n; grep btime /proc/stat").GetText(shell.KindData)
	if err := client.Close(); err != nil {
		return err
	}
	if missing != "" {
		return fmt.Errorf("the emulator imitates bash with GNU tools, but the machine lacks: %.200q", strings.Split(strings.TrimSpace(missing), "\n"))
	}
	var hostname string
	var bootSeconds int64
	if _, err := fmt.Sscanf(output, "%s\nbtime %d", &hostname, &bootSeconds); err != nil {
		return fmt.Errorf("read the host name and boot time from %q: %w", output, err)
	}
	if hostname != binding.Hostname {
		s.hostname = hostname
	}
	if bootTime := time.Unix(bootSeconds, 0).UTC(); bootTime.Sub(binding.BootTime).Abs() > time.Minute {
		s.bootTime = bootTime
	}
	return nil
}

// checkShellRepeatedly records a divergence only if a second session repeats it.
// A scheduling race on the machine must not make an input escalate forever.
func (s *service) checkShellRepeatedly(ctx context.Context, emulator decoy.Emulator, user, mode string) error {
	checks, err := s.checkShell(ctx, emulator, user, mode)
	if err == nil && slices.ContainsFunc(checks, func(check Check) bool { return check.Divergence != nil }) {
		var repeated []Check
		repeated, err = s.checkShell(ctx, emulator, user, mode)
		for index, check := range repeated {
			if check.Divergence == nil {
				checks[index] = check
			}
		}
	}
	s.Checks = append(s.Checks, checks...)
	return err
}

// checkShell compares the start of a login shell in mode, and then commands.
func (s *service) checkShell(ctx context.Context, emulator decoy.Emulator, user, mode string) (checks []Check, err error) {
	binding := s.completeBinding(protocol.Binding{Hostname: s.hostname, BootTime: s.bootTime, Login: protocol.Login{User: user}})
	cheap, err := probe.Open(ctx, emulator.Open, binding)
	if err != nil {
		return nil, err
	}
	full, err := probe.Open(ctx, s.openSession, binding)
	if err != nil {
		return nil, errors.Join(err, cheap.Close())
	}
	verifier := s.newVerifier()
	check := func(input string, exchange func(*probe.Client, string) probe.Reply) {
		start := time.Now()
		checks = append(checks, compareReplies(verifier, input, exchange(cheap, input), exchange(full, input), start))
	}
	key := profile.FormatShellKey(cmp.Or(s.values[profile.KeyUser], user) == "root", mode)
	if mode == profile.ModeLogin {
		check(key, func(client *probe.Client, _ string) probe.Reply {
			client.Start(shell.KindShell, "")
			return client.Finish()
		})
		for _, command := range checkedCommands {
			check(command, (*probe.Client).RunCommand)
		}
	} else {
		check(key, func(client *probe.Client, _ string) probe.Reply { return client.StartTerminal(mode, 120) })
		for _, line := range append([]string{disableHistory}, checkedTerminalLines...) {
			check(line, (*probe.Client).TypeLine)
		}
	}
	return checks, errors.Join(cheap.Close(), full.Close())
}

// disableHistory keeps probes out of the machine's .bash_history.
const disableHistory = "unset HISTFILE"
