package learn

import (
	"context"
	"time"

	"decoysplice/internal/decoy/emulator/shell/probe"
	"decoysplice/internal/decoy/emulator/shell/profile"
	"decoysplice/internal/decoy/emulator/shell/sftpserver"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
	"decoysplice/internal/session/pace"
)

// timedCommands has each emulated program alone, so that its cost can be told
// apart, and then each way to combine commands. None of them changes a file.
var timedCommands = []string{
	"awk '{print $1}' /etc/issue", "base64 /etc/issue", "cat /proc/version", "chmod -f +r /missing/a", "cp /etc/issue /dev/null", "crontab -l",
	"cut -d: -f1 /etc/passwd", "date", "df -h", "free -m", "grep root /etc/passwd", "head -n 2 /etc/passwd", "hostname", "id", "ls -l /etc/issue", "lscpu",
	"mkdir -p /tmp", "mktemp -u", "nproc", "ps aux", "rm -f /missing/a", "sha256sum /etc/issue", "uname -a", "uptime", "w", "wc -l /etc/issue", "which ls",
	"echo a", "echo a > /dev/null", "echo $(pwd)", "echo $(uname)", "uname; hostname", "echo a | wc -l", "uname | wc -l", "id | cat | wc -l",
	"sleep 0 > /dev/null 2>&1 &",
}

// timingConn measures the time from each input that starts work to the latest output.
type timingConn struct {
	protocol.Conn
	input              protocol.Message
	sendTime, readTime time.Time
}

func (c *timingConn) openClient(ctx context.Context, open Opener) (*probe.Client, error) {
	return probe.Open(ctx, func(binding protocol.Binding) (_ protocol.Conn, err error) {
		c.Conn, err = open(binding)
		return c, err
	}, protocol.Binding{Login: protocol.Login{User: "root"}})
}

func (c *timingConn) Write(inputs ...protocol.Message) error {
	if last := inputs[len(inputs)-1]; !last.Has(protocol.Continue) || last.Has(protocol.Submit) {
		c.input, c.sendTime = last, time.Now()
	}
	return c.Conn.Write(inputs...)
}

func (c *timingConn) Read() (protocol.Message, error) {
	defer func() { c.readTime = time.Now() }()
	return c.Conn.Read()
}

// measureShell records the latencies of commands, keystrokes and channel starts.
func (s *service) measureShell(ctx context.Context) error {
	var timed timingConn
	client, err := timed.openClient(ctx, s.openSession)
	if err != nil {
		return err
	}
	record := func(reply probe.Reply) {
		if reply != nil {
			s.latencies.addSample(pace.Classify(s.Protocol, timed.input), timed.readTime.Sub(timed.sendTime))
			time.Sleep(s.options.TimingInterval)
		}
	}
	hasOutput := func(reply probe.Reply) bool { return reply.GetText(shell.KindData) != "" }
	roundCount := max(s.options.TimingRoundCount, minimumRoundCount)
	for index := range roundCount {
		s.reportStep("timing commands, round %d of %d", index+1, roundCount)
		for _, command := range timedCommands {
			record(client.RunCommand(command))
		}
		record(client.StartTerminal("xterm", 200))
		client.TypeLine(disableHistory)
		for _, command := range timedCommands {
			client.SendKeys(command)
			record(client.ReadUntil(hasOutput))
			client.SendEnter(command)
			record(client.ReadExchange())
		}
		client.TypeLine("exit")
		if s.values[profile.KeySFTPVersion] != "" {
			record(client.StartSFTP())
			record(client.RequestSFTP([]byte(sftpserver.InitRequest)))
			record(client.RequestSFTP([]byte(sftpserver.LimitsRequest)))
			client.Finish()
		}
	}
	return client.Close()
}
