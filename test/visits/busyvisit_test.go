package visits

import (
	"bufio"
	"crypto/sha256"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
)

// busyVisit has a connection that writes rising numbers without a pause, so that no idle snapshot can save it.
type busyVisit struct {
	name string
	// write reports whether value was confirmed.
	write func(value int) bool
	// read returns the latest number in a new connection.
	read func() string
}

// expectBusyVisitsToSurvive destroys used between two writes or during one, and then reads each visit on spare.
func (c *cluster) expectBusyVisitsToSurvive(t *testing.T, used, spare fullMachine, visits ...busyVisit) {
	t.Helper()
	const minWriteCount = 20
	spare.restart()
	confirmed := make([]atomic.Int64, len(visits))
	var writers sync.WaitGroup
	for index, visit := range visits {
		writers.Go(func() {
			for value := 1; value < 1<<16 && visit.write(value); value++ {
				confirmed[index].Store(int64(value))
			}
		})
	}
	for index, visit := range visits {
		testenv.WaitUntil(t, visit.name+" writes", func() bool { return confirmed[index].Load() >= minWriteCount })
	}
	used.eraseDisk()
	used.restart()
	writers.Wait()
	for index, visit := range visits {
		last := confirmed[index].Load()
		if actual := visit.read(); actual != fmt.Sprint(last) && actual != fmt.Sprint(last+1) {
			t.Errorf("%s: the visit has read %q after the confirmed write %d", visit.name, actual, last)
		}
	}
}

// preventFailover is a command whose reply no replay repeats, so that its connection ends with its host.
const preventFailover = "python3 -c ''"

func (v visitor) startBusyShell() busyVisit {
	shell := v.openClient()
	shell.expectLine(trigger+"; "+preventFailover, triggerReply)
	return busyVisit{
		name: "ssh",
		write: func(value int) bool {
			return shell.runLine(fmt.Sprintf("echo %d | tee -a /tmp/f", value)) == fmt.Sprint(value)
		},
		// The first word differs if a line is missing.
		read: func() string { return v.runOnce("seq $(tail -1 /tmp/f) | cmp - /tmp/f && tail -1 /tmp/f") },
	}
}

// startBusyUpload replaces a file by a link to a new one. The file's content depends on its number.
func (v visitor) startBusyUpload() busyVisit {
	content := make([]byte, 300_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content) // It never fails.
	v.expectOnce(trigger, triggerReply)
	command := v.newSSHCommand("sftp", "-oBatchMode=no", "-b-", "target")
	stdin, err := command.StdinPipe()
	testenv.RequireNoError(v.t, err)
	stdout, err := command.StdoutPipe()
	testenv.RequireNoError(v.t, err)
	testenv.RequireNoError(v.t, command.Start())
	v.t.Cleanup(func() {
		stdin.Close()
		_ = command.Wait() // Its connection has failed.
	})
	replies, path := bufio.NewReader(stdout), v.writeLocalFile(string(content))
	return busyVisit{
		name: "sftp",
		write: func(value int) bool {
			fmt.Fprintf(stdin, "@put %s /tmp/next\n@rename /tmp/next /tmp/upload.%d\n@-rm /tmp/upload.%d\n@pwd\n", path, value, value-2)
			reply, _ := replies.ReadString('\n')
			return strings.HasPrefix(reply, "Remote working directory")
		},
		read: func() string {
			return v.runOnce(fmt.Sprintf("n=$(ls -v /tmp/upload.* | tail -1); echo %x $n | sha256sum --quiet -c && echo ${n#*.}", sha256.Sum256(append(content, '\n'))))
		},
	}
}

func (v visitor) startBusyTerminal() busyVisit {
	socket := v.dial(1)[0]
	output := bufio.NewReader(socket)
	exchange := func(line, expected string) bool {
		_, err := io.WriteString(socket, line)
		for text := ""; err == nil && !strings.HasSuffix(text, expected); {
			var next byte
			next, err = output.ReadByte()
			text += string(next)
		}
		return err == nil
	}
	for _, step := range [][2]string{{"", "login: "}, {v.User + "\r\n", "Password: "}, {v.Password + "\r\n", "# "}, {preventFailover + "; " + trigger + "\r\n", triggerReply}} {
		if !exchange(step[0], step[1]) {
			v.t.Fatalf("Telnet has closed before %q", step[1])
		}
	}
	return busyVisit{
		name: "telnet",
		write: func(value int) bool {
			return exchange(fmt.Sprintf("echo %d >> /tmp/f; echo done-$((%[1]d))\r\n", value), fmt.Sprintf("done-%d\r\n", value))
		},
		read: func() string { return v.withService("ssh").runOnce("tail -1 /tmp/f") },
	}
}

func TestBusyShellsSurviveTheLossOfTheirHost(t *testing.T) {
	t.Parallel()
	c, used, spare := startOnOneHost(t, lab.Options{AllServices: true, CheapCounts: map[string]int{"ssh": 1, "telnet": 1}})
	v := c.newVisitor(t, "ssh")
	c.expectBusyVisitsToSurvive(t, used, spare, v.withSource(0).startBusyShell(), v.withSource(1).startBusyUpload(), v.withSource(2).withService("telnet").startBusyTerminal())
}

// startBusyDatabase has a statement whose reply no replay repeats.
func (v visitor) startBusyDatabase(randomCall string) busyVisit {
	database := v.openClient()
	database.expectLine("CREATE TABLE t (v int); SELECT 1", "1")
	v.expectOnce("SELECT count(*) FROM t", "0") // A second connection hands the visit off.
	database.runLine("SELECT " + randomCall)
	return busyVisit{
		name: v.Protocol,
		write: func(value int) bool {
			return database.runLine(fmt.Sprintf("INSERT INTO t VALUES (%d) RETURNING v", value)) == fmt.Sprint(value)
		},
		read: func() string { return v.runOnce("SELECT max(v) FROM t HAVING max(v) = count(*)") },
	}
}

func TestBusyDatabasesSurviveTheLossOfTheirHost(t *testing.T) {
	t.Parallel()
	c, used, spare := startOnOneHost(t, lab.Options{CheapCounts: map[string]int{"postgres": 1, "mysql": 1}})
	c.expectBusyVisitsToSurvive(t, used, spare, c.newVisitor(t, "postgres").startBusyDatabase("random()"), c.newVisitor(t, "mysql").startBusyDatabase("rand()"))
}

// tryFrame is exchangeFrame for a connection that may have ended.
func tryFrame(socket net.Conn, request string) bool {
	var frame []byte
	_, err := fmt.Sscanf(request, "%x", &frame)
	if err == nil {
		_, err = socket.Write(frame)
	}
	if err == nil {
		_, err = socket.Read(make([]byte, 512))
	}
	return err == nil
}

func decodeLastWord(reply string) string {
	var value int
	if _, err := fmt.Sscanf(reply[max(len(reply)-4, 0):], "%x", &value); err != nil {
		return reply
	}
	return fmt.Sprint(value)
}

// startBusyController uses the second of two connections, which joins the first in its slot and so cannot fail over.
func (v visitor) startBusyController(setup []string, writePrefix, read string) busyVisit {
	openConnection := func() net.Conn {
		socket := v.dial(1)[0]
		for _, request := range setup {
			v.exchangeFrame(socket, request)
		}
		return socket
	}
	v.exchangeFrame(openConnection(), writePrefix+"0000")
	socket := openConnection()
	v.exchangeFrame(socket, writePrefix+"0000")
	return busyVisit{
		name:  v.Protocol,
		write: func(value int) bool { return tryFrame(socket, fmt.Sprintf("%s%04x", writePrefix, value)) },
		read:  func() string { return decodeLastWord(v.exchangeFrame(openConnection(), read)) },
	}
}

func TestBusyControllersSurviveTheLossOfTheirHost(t *testing.T) {
	t.Parallel()
	for _, isSpliced := range []bool{false, true} {
		t.Run(fmt.Sprint("packet_splice=", isSpliced), func(t *testing.T) {
			t.Parallel()
			options := lab.Options{CheapCounts: map[string]int{"modbus": 1, "s7comm": 1}}
			if options.Sessions.PacketSplice = isSpliced; isSpliced {
				testenv.RequireRoot(t)
			}
			c, used, spare := startOnOneHost(t, options)
			modbus := c.newVisitor(t, "modbus").startBusyController(nil, "00010000000601060000", readRegister)
			controller := c.newVisitor(t, "s7comm").startBusyController([]string{connect, setUp}, writeWord, readWord)
			if isSpliced {
				c.waitForSplices(t, 2)
			}
			c.expectBusyVisitsToSurvive(t, used, spare, modbus, controller)
		})
	}
}

// A write that exceeds the budget of a record has one copy until the next archive, which a busy connection does not prevent.
func TestBusyVisitIsArchivedAfterAnOversizedWrite(t *testing.T) {
	t.Parallel()
	c, used, spare := startOnOneHost(t, lab.Options{CheapCounts: map[string]int{"ssh": 1}})
	v := c.newVisitor(t, "ssh")
	shell := v.openClient()
	shell.expectLine(trigger+"; "+preventFailover, triggerReply)
	if count := v.sumCounters("slot_fallbacks_total", "budget"); count != 0 {
		t.Fatalf("the handoff has caused %v fallbacks", count)
	}
	sum := shell.runLine("head -c 40M /dev/urandom | tee /tmp/large | sha256sum; while sleep 0.1; do echo never idle; done")
	go func() { _, _ = io.Copy(io.Discard, shell.output) }()
	if count := v.sumCounters("slot_fallbacks_total", "budget"); count != 1 {
		t.Fatalf("the write has caused %v fallbacks, expected 1", count)
	}
	spare.restart()
	c.waitForCleanVisits(t)
	used.eraseDisk()
	used.restart()
	v.expectOnce("sha256sum < /tmp/large", sum)
}
