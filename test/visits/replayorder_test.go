package visits

import (
	"bufio"
	"io"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/crypto/ssh"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
)

const forkFailure = "fork: Resource temporarily unavailable"

// silentWriteDelay lets a write pass that is due after 1 s. A read of the file would order the replay.
const silentWriteDelay = 4 * time.Second

// multiplexer is an SSH connection with any number of channels.
type multiplexer struct {
	t      testing.TB
	socket *net.TCPConn
	client *ssh.Client
}

func (v visitor) openMultiplexer() *multiplexer {
	socket := v.dial(1)[0].(*net.TCPConn)
	conn, channels, requests, err := ssh.NewClientConn(socket, "target", &ssh.ClientConfig{
		User: v.User, Auth: []ssh.AuthMethod{ssh.Password(v.Password)}, HostKeyCallback: ssh.InsecureIgnoreHostKey(),
	})
	testenv.RequireNoError(v.t, err)
	return &multiplexer{t: v.t, socket: socket, client: ssh.NewClient(conn, channels, requests)}
}

// channel has stdout and stderr in one stream.
type channel struct {
	t      testing.TB
	stdin  io.Writer
	output *bufio.Reader
}

// openChannel runs command, or a shell on a terminal if that is empty.
func (m *multiplexer) openChannel(command string) *channel {
	return m.openChannelWithTerminal(command, "xterm")
}

func (m *multiplexer) openChannelWithTerminal(command, terminalType string) *channel {
	session, err := m.client.NewSession()
	testenv.RequireNoError(m.t, err)
	stdin, err := session.StdinPipe()
	testenv.RequireNoError(m.t, err)
	reader, writer := io.Pipe()
	m.t.Cleanup(func() { reader.Close() })
	session.Stdout, session.Stderr = writer, writer
	opened := &channel{t: m.t, stdin: stdin, output: bufio.NewReader(reader)}
	if command == "" {
		testenv.RequireNoError(m.t, session.RequestPty(terminalType, 24, 200, nil))
		testenv.RequireNoError(m.t, session.Shell())
	} else {
		testenv.RequireNoError(m.t, session.Start(command))
	}
	go func() { writer.CloseWithError(session.Wait()) }()
	if command == "" {
		opened.exchangeText("", "~# ")
	}
	return opened
}

func (m *multiplexer) runCommand(command string) string {
	output, _ := io.ReadAll(m.openChannel(command).output) // The error is the exit status.
	return strings.TrimSpace(string(output))
}

// exchangeText sends input, and reads up to expected.
func (c *channel) exchangeText(input, expected string) {
	c.t.Helper()
	_, _ = io.WriteString(c.stdin, input) // The read reports a closed channel.
	for output := ""; !strings.HasSuffix(output, expected); {
		piece, err := c.output.ReadString(expected[len(expected)-1])
		if output += piece; err != nil {
			c.t.Fatalf("%q printed %q, expected %q: %v", input, output, expected, err)
		}
	}
}

// timedWrites each leave "new" in /tmp/f, if a replay keeps the order of events.
var timedWrites = map[string]func(m *multiplexer){
	"a silent write precedes another channel's": func(m *multiplexer) {
		m.openChannel("echo started; sleep 1; echo old > /tmp/f; sleep 600").exchangeText("", "started\n")
		time.Sleep(silentWriteDelay)
		m.runCommand("echo new > /tmp/f")
	},
	"a script's line precedes another channel's write": func(m *multiplexer) {
		m.openChannel("bash").exchangeText("id | sort | uniq | wc -l; echo old > /tmp/f\n", "1\n")
		m.runCommand("echo new > /tmp/f")
	},
	"an interrupt follows output": func(m *multiplexer) {
		terminal := m.openChannel("")
		terminal.exchangeText("sleep 1; echo new > /tmp/f; echo $((6*7)); sleep 600\r", "42\r\n")
		terminal.exchangeText("\x03", "~# ")
	},
	"an interrupt follows a silent write": func(m *multiplexer) {
		terminal := m.openChannel("")
		terminal.exchangeText("echo $((6*7)); sleep 1; echo new > /tmp/f; sleep 600\r", "42\r\n")
		time.Sleep(silentWriteDelay)
		terminal.exchangeText("\x03", "~# ")
	},
	"a program still reads its stdin": func(m *multiplexer) {
		m.openChannel("tee /tmp/f").exchangeText("new\n", "new\n")
		testenv.WaitUntil(m.t, "the write is visible", func() bool { return m.runCommand("cat /tmp/f") == "new" })
	},
	"a slow line precedes the write": func(m *multiplexer) {
		m.openChannel("bash").exchangeText("sleep 6\necho new > /tmp/f; echo written\n", "written\n")
	},
}

// refusedWrites each leave "new" in /tmp/f, if a replay omits exactly what was refused.
var refusedWrites = map[string]func(m *multiplexer){
	"a write follows a refusal": func(m *multiplexer) {
		terminal := m.openChannel("")
		terminal.exchangeText("echo old >> /tmp/f; "+trigger+"\r", forkFailure)
		terminal.exchangeText("", "~# ")
		terminal.exchangeText("echo new >> /tmp/f\r", "~# ")
	},
	"a part of a refused command was visible": func(m *multiplexer) {
		expectContains(m.t, m.runCommand("echo new >> /tmp/f; echo written; sleep 0.05; rm /tmp/f; "+trigger), forkFailure)
	},
	"a batch has equal refused lines": func(m *multiplexer) {
		refused := "echo old >> /tmp/f; " + trigger + "\n"
		m.openChannel("bash").exchangeText(strings.Repeat("true\n", 20)+refused+"echo new >> /tmp/f\n"+refused+"echo written\n", "written\n")
	},
	"a here-document is refused": func(m *multiplexer) {
		m.openChannel("bash").exchangeText("echo new > /tmp/f\ncat > /tmp/f <<'EOF'\nrm /tmp/f\nEOF\necho written\n", "written\n")
	},
}

// divergentWrites are like refusedWrites, but print what no replay does, so that no handoff succeeds.
var divergentWrites = map[string]func(m *multiplexer){
	"a refused job":              typeRefusedKeys(trigger + " &\r"),
	"a refused line typed ahead": typeRefusedKeys("sleep 2\rrm /tmp/f; " + trigger + "\r"),
	"a refused edited line":      typeRefusedKeys("m /tmp/f; " + trigger + "\x01r\r"),
	"a refusal in a subshell":    typeRefusedKeys("(echo started; sleep 0.05; rm /tmp/f; " + trigger + ")\r"),
}

func typeRefusedKeys(keys string) func(m *multiplexer) {
	return func(m *multiplexer) {
		terminal := m.openChannel("")
		terminal.exchangeText("echo new > /tmp/f\r", "~# ")
		terminal.exchangeText(keys, forkFailure)
		terminal.exchangeText("", "~# ")
	}
}

// endings end a connection during an outage, and return the check that follows the outage.
var endings = map[string]func(m *multiplexer) (check func()){
	"close": func(m *multiplexer) func() { m.socket.Close(); return func() {} },
	"reset": func(m *multiplexer) func() {
		testenv.RequireNoError(m.t, m.socket.SetLinger(0))
		m.socket.Close()
		return func() {}
	},
	"handoff": func(m *multiplexer) func() {
		return func() { expectEqual(m.t, m.runCommand("sleep 2; cat /tmp/f; "+trigger), "new\n"+triggerReply) }
	},
}

// runWrites runs each of writes with each ending, then endOutage, and then reads each file in a new connection.
func runWrites(t *testing.T, v visitor, sourceIndex int, endOutage func(), writes ...map[string]func(*multiplexer)) {
	var written, checked sync.WaitGroup
	isOutageOver := make(chan struct{})
	for _, group := range writes {
		for name, write := range group {
			for endingName, end := range endings {
				if endingName == "handoff" && divergentWrites[name] != nil {
					continue
				}
				sourceIndex++
				v := v.withSource(sourceIndex)
				written.Add(1)
				markWritten := sync.OnceFunc(written.Done)
				checked.Go(func() {
					defer markWritten()
					t.Run(name+"/"+endingName, func(t *testing.T) {
						v.t = t
						m := v.openMultiplexer()
						write(m)
						check := end(m)
						markWritten()
						<-isOutageOver
						expectEqual(t, v.openMultiplexer().runCommand("sleep 2; cat /tmp/f"), "new")
						check()
					})
				})
			}
		}
	}
	defer checked.Wait()
	defer close(isOutageOver)
	written.Wait()
	endOutage()
}

func (v visitor) drainFullMachine() {
	v.RunCLI(v.t, "drain", "full-1")
	sourceIndex := 100
	testenv.WaitUntil(v.t, "no slot is available", func() bool {
		sourceIndex++
		return v.withSource(sourceIndex).runOnce(trigger) != triggerReply
	})
}

func (v visitor) waitForFreeSlot() {
	sourceIndex := 200
	testenv.WaitUntil(v.t, "a slot is available", func() bool {
		sourceIndex++
		return v.withSource(sourceIndex).runOnce(trigger) == triggerReply
	})
}

func TestReplayKeepsTheOrderAndTheRefusalsOfWrites(t *testing.T) {
	t.Parallel()
	c := startCluster(t, lab.Options{AgentCount: 1, FullCount: 1, CheapCounts: map[string]int{"ssh": 3, "modbus": 1}})
	v, modbus := c.newVisitor(t, "ssh"), c.newVisitor(t, "modbus")
	t.Run("free slots", func(t *testing.T) { runWrites(t, v, 0, func() {}, timedWrites) })

	v.drainFullMachine()
	// A refused mask write of register 0 is pipelined with a write of register 1.
	socket := modbus.dial(1)[0]
	for replies := modbus.exchangeFrame(socket, "000100000008011600000000beef"+"00020000000601060001004d"); !strings.HasSuffix(replies, "0001004d"); {
		replies += modbus.exchangeFrame(socket, "")
	}
	socket.Close()
	t.Run("no slots", func(t *testing.T) {
		runWrites(t, v, 50, func() { c.RunCLI(t, "drain", "full-1", "--undo") }, timedWrites, refusedWrites, divergentWrites)
	})
	expectEqual(t, modbus.exchangeFrame(modbus.dial(1)[0], "000100000006010300000002"), "0001000000070103040000004d")
}
