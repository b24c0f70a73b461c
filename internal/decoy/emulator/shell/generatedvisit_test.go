package shell_test

import (
	"fmt"
	"math/rand/v2"
	"strings"

	"decoysplice/internal/decoy/emulator/shell/probe"
	"decoysplice/internal/decoy/emulator/shell/sftpserver"
	"decoysplice/internal/decoy/statedelta"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

// step is a part of a session. It ends with no command running.
type step struct {
	description string
	run         func(*login) probe.Reply
}

// channelPlan is one channel of a generated session. Only its steps are optional.
type channelPlan struct {
	open, close func(*login)
	steps       []step
}

type sessionPlan struct {
	user     string
	channels []channelPlan
}

const (
	prepareDirectory = "mkdir -p /tmp/w/d; chmod 777 /tmp/w; test -e /tmp/w/a || echo root:x:1 > /tmp/w/a"
	enterDirectory   = "cd /tmp/w; "
)

var filePaths = []string{"a", "a", "b", "b", ".c", "d", "d/a", "d/e", "e", "e/f", "g h", "/tmp/w/b", "/dev/shm/s", "/var/tmp/v", "\xc3\xa9\xff"}

func choosePath(random *rand.Rand) string {
	path := chooseOne(random, filePaths...)
	if !strings.HasPrefix(path, "/") {
		return "/tmp/w/" + path
	}
	return path
}

func generateData(random *rand.Rand) string {
	data := make([]byte, chooseOne(random, 0, 1, 100, 5000, statedelta.InlineSizeLimit-1, statedelta.InlineSizeLimit, 70_000, 200_000))
	for index := range data {
		data[index] = byte(random.Uint32())
	}
	return string(data)
}

func generateWritingLine(random *rand.Rand) string {
	template := chooseOne(random, "<line>", "<change>", "<change>; <change>", "echo <words> <output>", "mkdir -p d e; echo <words> <output>; <change>",
		"cat <system> <output>", "cp <own> <own>", "cp -r <own> <own>", "mv <own> <own>", "cat a b > k", "echo <word> | tee -a <own> <own>",
		"{ echo 1; <change>; echo 2; } <output>", "for i in 1 2 3; do echo $i >> <own>; done", "date <output>", "echo $RANDOM <output>",
		"echo <word> >> ~/notes", "cp <own> ~; cp <own> /dev/shm", "echo 1 > <own>; sleep 0.001; <change>", ": > <own>", "head -c 70000 <own> > k")
	line := nonterminal.ReplaceAllStringFunc(template, func(symbol string) string { return generate(random, symbol) })
	// A slot derives its UUIDs from the seed of its first session, but an emulator from its own.
	return strings.ReplaceAll(line, "random/uuid", "random/boot_id")
}

func sendSignal(l *login, name string) {
	l.Send(protocol.Message{Kind: shell.KindSignal, Flags: protocol.Continue, Data: []byte(name)})
}

func startSFTP(l *login) {
	l.StartSFTP()
	l.RequestSFTP([]byte(sftpserver.InitRequest))
}

func waitUntilBlocked(l *login) { l.request(protocol.NewBarrier()) }

func generateExecStep(random *rand.Rand) step {
	path, data, signal := choosePath(random), generateData(random), chooseOne(random, "INT", "TERM", "KILL", "HUP")
	command, stdin := enterDirectory+generateWritingLine(random), ""
	switch random.IntN(8) {
	case 0:
		command, stdin = fmt.Sprintf("cat %s '%s'", chooseOne(random, ">", ">>"), path), data
	case 1:
		command = fmt.Sprintf("scp %s -t /tmp/w", chooseOne(random, "-r", "-rp"))
		stdin = fmt.Sprintf("D0750 0 %s\nT1600000000 0 1600000000 0\nC0%o %d a\n%s\x00E\n", chooseOne(random, "d", "u"), chooseOne(random, 0o644, 0o777), len(data), data)
	case 2:
		command, stdin = "bash", enterDirectory+generateWritingLine(random)+"\n"+generateWritingLine(random)+"\n"
	case 3:
		return step{"signal " + signal + " for " + path, func(l *login) probe.Reply {
			l.Start(shell.KindExec, fmt.Sprintf("{ cat; } >> '%s' || cat; echo late > /tmp/w/late", path))
			l.SendStdin("early\n")
			if waitUntilBlocked(l); l.conn.lastRefusal.IsRefusal() {
				return probe.Reply{l.conn.lastRefusal}
			}
			sendSignal(l, signal)
			return l.ReadExchange()
		}}
	}
	return step{fmt.Sprintf("%s < %.200q", command, stdin), func(l *login) probe.Reply {
		l.Start(shell.KindExec, command)
		l.SendStdin(stdin)
		return l.Finish()
	}}
}

func generateTerminalStep(random *rand.Rand) step {
	line := generateWritingLine(random)
	if random.IntN(6) > 0 {
		return step{line, func(l *login) probe.Reply { return l.TypeLine(line) }}
	}
	line = fmt.Sprintf("cd %s; cat >> typed$UID; cd /tmp; echo late > late", chooseOne(random, "/tmp/w", "~", "/dev/shm"))
	return step{line + " ^C", func(l *login) probe.Reply {
		l.SendKeys(line)
		l.SendEnter(line)
		if waitUntilBlocked(l); l.conn.lastRefusal.IsRefusal() {
			return probe.Reply{l.conn.lastRefusal}
		}
		l.SendKeys("typed\r")
		waitUntilBlocked(l)
		l.SendKeys("\x03")
		l.ReadExchange()
		return l.TypeLine("echo after > after; cd /tmp/w")
	}}
}

func generateSFTPStep(random *rand.Rand) step {
	const updateFlags, appendFlags = 0x0a, 0x0e
	path, other, data := choosePath(random), choosePath(random), generateData(random)
	offset, mode := int64(chooseOne(random, 0, 0, len(data)/2, len(data))), chooseOne(random, 0o600, 0o755, 0o777)
	open := encodeRequest(sftpOpen, path, chooseOne(random, createFlags, updateFlags, appendFlags), modeAttribute, mode)
	write := encodeRequest(sftpWrite, firstHandle, int64(0), data)
	requests := [][]byte{open, write, chooseOne(random,
		encodeRequest(sftpWrite, firstHandle, offset, generateData(random)), encodeRequest(sftpFsetstat, firstHandle, sizeAttribute, offset),
		encodeRequest(sftpSetstat, other, modeAttribute|timesBlock, mode, 1500000000, 1600000000), encodeRequest(sftpMkdir, other, modeAttribute, mode|0o700),
		encodeRequest(sftpRename, path, other), encodeRequest(sftpExtended, "posix-rename@openssh.com", path, other),
		encodeRequest(sftpRemove, path), encodeRequest(sftpRmdir, other),
	), encodeRequest(sftpWrite, firstHandle, offset, "end"), encodeRequest(sftpClose, firstHandle)}
	return step{fmt.Sprintf("%.60q", requests), func(l *login) (replies probe.Reply) {
		for _, request := range requests {
			replies = append(replies, l.RequestSFTP(request)...)
		}
		return replies
	}}
}

func generateChannel(random *rand.Rand) channelPlan {
	plan, generateStep := channelPlan{open: func(*login) {}, close: func(*login) {}}, generateExecStep
	switch random.IntN(4) {
	case 0:
		plan.open = func(l *login) {
			l.StartTerminal("xterm", 1000)
			l.TypeLine(enterDirectory)
		}
		plan.close, generateStep = func(l *login) { l.TypeLine("exit") }, generateTerminalStep
	case 1:
		plan.open, plan.close, generateStep = startSFTP, func(l *login) { l.Finish() }, generateSFTPStep
	}
	for range 1 + random.IntN(6) {
		plan.steps = append(plan.steps, generateStep(random))
	}
	return plan
}

func generateVisit(random *rand.Rand) (sessions []sessionPlan) {
	user := chooseOne(random, "root", "admin")
	for range 1 + random.IntN(3) {
		session := sessionPlan{user: chooseOne(random, user, user, user, "root", "guest")}
		for range 1 + random.IntN(3) {
			session.channels = append(session.channels, generateChannel(random))
		}
		sessions = append(sessions, session)
	}
	return sessions
}
