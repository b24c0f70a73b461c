package smtp

import (
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/decoy"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/protocoltest"
	"decoysplice/internal/protocol/smtp"
	"decoysplice/internal/protocol/verify"
)

// startPostfix runs Postfix in private network and PID namespaces.
func startPostfix(t *testing.T) protocoltest.Opener {
	testenv.RequireRoot(t)
	testenv.RequireProgram(t, "postfix")
	// The user postfix cannot enter t.TempDir.
	directory, err := os.MkdirTemp("", "postfix")
	if err = errors.Join(err, os.Chmod(directory, 0o755)); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { os.RemoveAll(directory) })
	command := exec.CommandContext(t.Context(), "sh", "testdata/postfix.sh", directory)
	command.Stderr = os.Stderr
	command.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET | syscall.CLONE_NEWPID, Pdeathsig: syscall.SIGKILL}
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = command.Wait() })
	open := protocoltest.NewOpener(smtp.Adapter{}, "unix", filepath.Join(directory, "queue/public/smtpd"))
	testenv.WaitUntil(t, "Postfix greets", func() bool {
		_, err := decoy.RunProbe(t.Context(), open, protocoltest.Binding)
		return err == nil
	})
	return open
}

// listSampleCommands returns valid and invalid command lines.
func listSampleCommands() []string {
	commands := strings.Split("EHLO x|HELO x|HELO|EHLO|ehlo a b|| |FOO|HELP|EXPN a|NOOP|NOOP a b| NOOP|NOOP \xff|NOOP\x00x|RSET|RSET a|QUIT a|"+
		"DATA x|RCPT|MAIL|VRFY|STARTTLS|STARTTLS x|ETRN|ETRN example.test|ETRN example.org|ETRN !|ETRN a b|GET / HTTP/1.0|Subject: x|a b: c|\x16\x03|"+
		"XCLIENT|XCLIENT a=b|XFORWARD|XFORWARD a=b|BDAT|BDAT 1 x|AUTH|AUTH FOO|AUTH LOGIN|auth login dGVzdA==|AUTH PLAIN|AUTH PLAIN AGEAYg==|"+
		"AUTH PLAIN YQ==|AUTH PLAIN !|AUTH PLAIN a b|MAIL FROM:|MAIL FROM <a@b>|mail from: <a@b>|RCPT TO:|rcpt to: root|VRFY a b", "|")
	for address := range strings.SplitSeq(`<>,root,<root>,<nobody9>,<admin>,postmaster,<ROOT+x@localhost>,<test@localhost>,<x@example.test>,`+
		`<x@a.b.EXAMPLE.test>,<x@example.test.>,<x@example.org>,x@example.org,<x@>,<@example.test>,<x%example.org@example.test>,<example.org!x>,`+
		`<"x@example.org">,<@example.test:x@example.org>,<x@[192.0.2.9]>,<a b@example.test>,<"a b"@example.org>,<-x@example.test>,<x@a..b>,<x@-b>,<x@1.2>,<a@b`, ",") {
		commands = append(commands, "MAIL FROM:"+address, "RCPT TO:"+address, "VRFY "+address)
	}
	for parameter := range strings.FieldsSeq("SIZE=10240000 SIZE=10240001 SIZE=x BODY=7bit BODY=x AUTH=<> RET=FULL RET=x ENVID=a ENVID=+z SMTPUTF8 FOO " +
		"NOTIFY=NEVER NOTIFY=SUCCESS,DELAY NOTIFY=NEVER,DELAY ORCPT=a ORCPT=rfc822;a") {
		commands = append(commands, "MAIL FROM:<a@example.org> "+parameter, "RCPT TO:<root> "+parameter)
	}
	return commands
}

// differentialSession sends the same inputs to a reference and a candidate.
type differentialSession struct {
	t                    *testing.T
	reference, candidate protocol.Conn
	verifier             *verify.Verifier
	history              []string
	lastCode             int
	// ended is true after a close, an Unsupported reply or a difference.
	ended, unsupported bool
}

func startDifferentialSession(t *testing.T, catalog *verify.Catalog, reference, candidate protocoltest.Opener) *differentialSession {
	s := &differentialSession{t: t, reference: openSession(t, reference), candidate: openSession(t, candidate)}
	s.verifier = catalog.NewVerifier(smtp.Name, smtp.Adapter{})
	s.compareReplies()
	return s
}

func (s *differentialSession) sendInputs(inputs dialog) {
	for _, input := range inputs {
		if s.ended {
			return
		}
		if err := errors.Join(s.reference.Write(input), s.candidate.Write(input)); err != nil {
			s.t.Fatal(err)
		}
		if input.Has(protocol.Submit) {
			s.history = append(s.history, input.Command)
			s.compareReplies()
		}
	}
}

func (s *differentialSession) compareReplies() {
	reference, referenceErr := s.reference.Read()
	candidate, candidateErr := s.candidate.Read()
	s.lastCode, s.unsupported = smtp.ParseReplyCode(reference.Data), candidate.Has(protocol.Unsupported)
	if s.ended = s.unsupported || errors.Is(referenceErr, io.EOF) && errors.Is(candidateErr, io.EOF); s.ended {
		return
	}
	if s.verifier.Compare(verify.Exchange{Expected: dialog{candidate}, Actual: dialog{reference}}) != nil || referenceErr != nil {
		s.ended = true
		s.t.Errorf("after %q:\nPostfix   %q, %v\ncandidate %q, %v", s.history, reference.Data, referenceErr, candidate.Data, candidateErr)
	}
}

func (s *differentialSession) closeConns() {
	s.reference.Close()
	s.candidate.Close()
}

// drawInputs returns the next step of a random session.
func drawInputs(random *rand.Rand, commands []string, lastCode int) dialog {
	choose := func(lines ...string) dialog { return dialog{}.addCommands(lines[random.IntN(len(lines))]) }
	switch draw := random.IntN(20); {
	case lastCode == smtp.CodeChallenge:
		return choose("dGVzdA==", "dGVzdA==", "AGEAYg==", "*", "!!", "!!!!")
	case lastCode == smtp.CodeStartData:
		return dialog{}.addBody("DATA", "Subject: a\r\n\r\n..\r\n")[1:]
	case draw == 0:
		return dialog{}.addBody("BDAT 3", "a\r\n")
	case draw == 1:
		// RSET avoids a state after a refused last chunk in which Postfix 3.7
		// exits at the next DATA.
		return dialog{}.addBody("BDAT 3 LAST", "a\r\n").addCommands("RSET")
	case draw < 10:
		return choose("MAIL FROM:<a@example.org>", "RCPT TO:<b@example.test>", "DATA")
	}
	return choose(commands...)
}

func TestRepliesEqualPostfix(t *testing.T) {
	const sessionCount, stepCount = 600, 15
	postfix, commands := startPostfix(t), listSampleCommands()
	catalog, err := verify.LoadCatalog()
	if err != nil {
		t.Fatal(err)
	}
	_, _, rcpt := listEnvelopeSteps()
	oversized := strings.Repeat(strings.Repeat("a", 998)+"\r\n", 10241)
	limitDialogs := []dialog{
		dialog{}.addCommands(slices.Repeat([]string{"X"}, 25)...),
		dialog{}.addCommands(slices.Repeat([]string{"NOOP"}, 125)...),
		dialog{}.addCommands("VRFY "+strings.Repeat(" ", 3000)+"root", "NOOP"),
		rcpt.addBody("BDAT 4", "a\nb\r").addBody("BDAT 2 LAST", "\nc"),
		rcpt.addBody("DATA", oversized).addCommands("DATA"),
		rcpt.addBody("BDAT 10241000", oversized).addCommands("BDAT 0", "BDAT 0 LAST"),
		rcpt.addCommands(slices.Repeat([]string{"RCPT TO:<b@example.test>"}, 1030)...),
	}
	for name, candidate := range map[string]protocoltest.Opener{
		"default emulator": newEmulator(t, nil).Open,
		"learned emulator": newEmulator(t, learnTemplates(t, postfix)).Open,
		"server":           startServer(t),
	} {
		t.Run(name, func(t *testing.T) {
			replyCount, unsupportedCount := 0, 0
			for index := range sessionCount {
				current, random := startDifferentialSession(t, catalog, postfix, candidate), rand.New(rand.NewPCG(uint64(index), 0))
				if index < len(limitDialogs) {
					current.sendInputs(limitDialogs[index].addCommands("RSET"))
				}
				for range stepCount {
					current.sendInputs(drawInputs(random, commands, current.lastCode))
				}
				current.closeConns()
				if replyCount += len(current.history); current.unsupported {
					unsupportedCount++
				}
			}
			t.Logf("%d replies, %d of them Unsupported", replyCount, unsupportedCount)
			if unsupportedCount*5 > replyCount {
				t.Errorf("%d of %d replies are Unsupported, so few were compared", unsupportedCount, replyCount)
			}
		})
	}
}

func TestVerdictOnABodyEqualsPostfixOrEscalates(t *testing.T) {
	postfix := startPostfix(t)
	catalog, err := verify.LoadCatalog()
	testenv.RequireNoError(t, err)
	_, _, rcpt := listEnvelopeSteps()
	for index, test := range []struct {
		command, body string
		isEscalated   bool
	}{
		{"DATA", strings.Repeat("Received: from a\r\n", 60) + "\r\n", true},
		{"DATA", strings.Repeat("Received: from a\r\n", safeHopCount) + "\r\n", false},
		{"DATA", strings.Repeat(strings.Repeat("a", 78)+"\r\n", 127_999), true},
		{"DATA", strings.Repeat(strings.Repeat("a", 78)+"\r\n", 50_000), false},
		{"DATA", strings.Repeat("..\r\n", 2_600_000), true},
		{"BDAT 5002 LAST", strings.Repeat("a", 5000) + "\r\n", true},
		{"BDAT 2048 LAST", strings.Repeat("a", 2046) + "\r\n", false},
		{"BDAT 4 LAST", "a\r\r\n", true},
	} {
		current := startDifferentialSession(t, catalog, postfix, newEmulator(t, nil).Open)
		current.sendInputs(rcpt.addBody(test.command, test.body))
		if current.closeConns(); current.unsupported != test.isEscalated {
			t.Errorf("body %d: Unsupported is %t, expected %t", index, current.unsupported, test.isEscalated)
		}
	}
}

// The adapter relays only the first relayedSize bytes of a line.
func TestPostfixIgnoresTheRestOfALongLine(t *testing.T) {
	const relayedSize = 12288
	open := startPostfix(t)
	for _, prefix := range []string{"NOOP ", "VRFY root", "MAIL FROM:<a@example.test>"} {
		line, replies := prefix+strings.Repeat(" ", relayedSize)+"<invalid", []string{}
		for _, size := range []int{relayedSize, len(line)} {
			conn := openSession(t, open)
			testenv.RequireNoError(t, conn.Write(dialog{}.addCommands(line[:size])...))
			_, greetingErr := conn.Read()
			reply, err := conn.Read()
			testenv.RequireNoError(t, errors.Join(greetingErr, err))
			replies = append(replies, string(reply.Data))
		}
		if replies[0] != replies[1] {
			t.Errorf("%q: the replies to the truncated and the whole line are %q", prefix, replies)
		}
	}
}
