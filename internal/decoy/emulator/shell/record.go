package shell

import (
	"encoding/hex"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"decoysplice/internal/decoy/emulator/shell/probe"
	"decoysplice/internal/decoy/emulator/shell/profile"
	"decoysplice/internal/decoy/emulator/shell/programs"
	"decoysplice/internal/decoy/emulator/shell/sftpserver"
	"decoysplice/internal/decoy/hostmodel"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

var (
	// recordedFiles are all world-readable, so a persona holds no secret of the machine.
	recordedFiles = strings.Fields(`/etc/os-release /etc/passwd /etc/group /etc/hostname /etc/hosts /etc/issue /etc/issue.net
		/etc/debian_version /etc/lsb-release /etc/motd /etc/shells /etc/resolv.conf /etc/timezone /etc/profile
		/proc/cpuinfo /proc/meminfo /proc/version /proc/mounts /proc/1/cgroup /proc/loadavg /proc/sys/kernel/pid_max
		/etc/crontab /etc/fstab /etc/machine-id /etc/nsswitch.conf /etc/environment /etc/network/interfaces /etc/apt/sources.list
		/etc/ssh/sshd_config /proc/1/comm /proc/cmdline /proc/filesystems /proc/partitions /proc/swaps
		/proc/sys/kernel/hostname /proc/sys/kernel/osrelease /proc/sys/kernel/ostype /proc/sys/kernel/random/boot_id`)
	// RecordedCommands have the same output for every user.
	RecordedCommands = []string{"arch", "getconf LONG_BIT", "hostname", "locale -a", "lscpu", "nice", "nproc", "nproc --all", "date +%Z%z"}
	// lastLogin matches the line of a greeting that names the learner's address.
	lastLogin = regexp.MustCompile(`(?m)^Last login: .*\n`)
	// sessionVariable matches a line of env that the emulator computes itself.
	sessionVariable = regexp.MustCompile(`(?m)^(_|HOME|LOGNAME|OLDPWD|PWD|SHLVL|SSH_\w+|TERM|USER)=.*\n`)
)

// recorder runs probes in one session. None of them changes the machine.
type recorder struct {
	client   *probe.Client
	binding  protocol.Binding
	identity profile.Identity
	values   map[string]string
}

// recordCommand stores stdout if the command succeeds.
func (r *recorder) recordCommand(key, command string) {
	if reply := r.client.RunCommand(command); reply.GetText(shell.KindExitStatus) == "0" {
		r.values[key] = reply.GetText(shell.KindData)
	}
}

func (r *recorder) readOutput(command string) string {
	return r.client.RunCommand(command).GetText(shell.KindData)
}

func (r *recorder) recordOutputs() {
	r.recordCommand(profile.KeyCronProcess, "pgrep -lox cron")
	// A file is stored under the target of its links, except in /proc.
	script := `for f in %s; do [ -r $f ] || continue; case $f in /proc/*) echo $f;; *) realpath $f;; esac; cat $f; printf '\0'; done`
	for file := range strings.SplitSeq(r.readOutput(fmt.Sprintf(script, strings.Join(recordedFiles, " "))), "\x00") {
		if path, content, ok := strings.Cut(file, "\n"); ok {
			r.values[profile.PrefixFile+path] = content
		}
	}
	// Bots read this program to find the architecture.
	r.recordCommand(profile.PrefixBinaryFile+"/usr/bin/echo", "base64 -w 0 /usr/bin/echo")
	// Only the default file is known to hold no secret.
	r.recordCommand(profile.PrefixFile+"/root/.bashrc", "cmp -s /root/.bashrc /usr/share/base-files/dot.bashrc && cat /root/.bashrc")
	commands := append(slices.Clone(RecordedCommands), profile.MountCommand)
	for _, letter := range programs.UnameOptions {
		commands = append(commands, "uname -"+string(letter))
	}
	for _, command := range commands {
		r.recordCommand(profile.PrefixOutput+command, command)
	}
	r.client.Setup.Terminal = &shell.Terminal{Term: "dumb", Size: shell.Size{Columns: 20000, Rows: 24}}
	r.values[profile.PrefixTerminalOutput+"lscpu"] = removeReturns(r.readOutput("lscpu"))
	r.client.Setup.Terminal = nil
}

func removeReturns(output string) string { return strings.ReplaceAll(output, "\r\n", "\n") }

func (r *recorder) recordTables() {
	r.recordCommand(profile.KeyProcesses, profile.ProcessCommand)
	r.detectHostModel()
	r.values[profile.KeyTerminalTypes] = r.readOutput(`find /etc/terminfo /lib/terminfo /usr/share/terminfo -mindepth 2 -printf '%f\n'`)
	r.client.StartSFTP()
	for _, request := range [][2]string{{profile.KeySFTPVersion, sftpserver.InitRequest}, {profile.KeySFTPLimits, sftpserver.LimitsRequest}} {
		packet := r.client.RequestSFTP([]byte(request[1])).GetText(shell.KindSFTP)
		if len(packet) < sftpserver.HeaderSize {
			return // the machine has no SFTP server
		}
		r.values[request[0]] = hex.EncodeToString([]byte(packet[sftpserver.HeaderSize:]))
	}
}

// recordShell records how a login shell starts in mode, first in a connection and later.
func (r *recorder) recordShell(mode string) {
	const script = ` printf '\0%s\0%s\0' "$UID $USER" "$PS1"; alias; printf '\0'; env; printf '\0'; unset HISTFILE; exit`
	const sectionCount = 6
	for _, suffix := range []string{"", profile.SuffixRepeated} {
		var sections []string
		if mode == profile.ModeLogin {
			r.client.Start(shell.KindShell, "")
			r.client.SendStdin(script + "\n")
			sections = strings.Split(r.client.Finish().GetText(shell.KindData), "\x00")
		} else {
			greeting := removeReturns(r.client.StartTerminal(mode, 200).GetText(shell.KindData))
			sections = strings.Split(removeReturns(r.client.TypeLine(script).GetText(shell.KindData)), "\x00")
			sections[0] = greeting[:strings.LastIndexByte(greeting, '\n')+1]
		}
		if len(sections) != sectionCount {
			return // the emulator marks this kind of shell as unsupported
		}
		uid, user, _ := strings.Cut(sections[1], " ")
		if user != r.binding.Login.User {
			r.values[profile.KeyUser] = user
		}
		isRoot := uid == "0"
		key := profile.FormatShellKey(isRoot, mode)
		r.values[profile.PrefixGreeting+key+suffix] = lastLogin.ReplaceAllString(sections[0], "")
		r.values[profile.PrefixPrompt+key] = sections[2]
		r.values[profile.PrefixAliases+key] = sections[3]
		r.values[profile.PrefixEnvironment+key] = sessionVariable.ReplaceAllString(sections[4], "")
		if mode == profile.ModeLogin {
			r.values[profile.PrefixEnvironment+profile.FormatShellKey(isRoot, profile.ModeExec)] = sessionVariable.ReplaceAllString(r.readOutput("env"), "")
		}
	}
}

// detectHostModel must make the session's first read of the UUID file.
func (r *recorder) detectHostModel() {
	if r.readOutput("cat /proc/sys/kernel/random/uuid") == hostmodel.DeriveSessionUUID(r.binding.Seed, 0)+"\n" {
		r.recordCommand(profile.KeyModelCPUCount, "grep -c '^cpu[0-9]' /proc/stat")
	}
}
