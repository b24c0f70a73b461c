package e2e

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"regexp"
	"strings"
	"testing"

	"golang.org/x/crypto/ssh"
	"golang.org/x/sync/errgroup"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/lab"
)

var (
	terminalSeedCount = flag.Int("terminal-seeds", 4, "number of generated sessions for each terminal type")
	terminalTypeList  = flag.String("terminal-types", "network unknown dumb ansi vt52 cygwin vt100 linux screen-256color rxvt xterm xterm-256color xterm-kitty xterm-old tty33 wy60",
		"terminal types of the generated sessions")
)

// typingClient is a client that sends each batch of keys once the previous one has had an echo.
type typingClient struct {
	writer io.Writer
	reader io.Reader
	// enterKey depends on the protocol.
	enterKey string
	// history describes the inputs so far.
	history []string
}

var shellPrompt = regexp.MustCompile(`~(\x1b\[00m)?[#$] $`)

func (c *typingClient) sendKeys(keys string, isComplete func(output string) bool) (string, error) {
	c.history = append(c.history, fmt.Sprintf("%.12q(%d)", keys, len(keys)))
	_, err := io.WriteString(c.writer, keys)
	var output strings.Builder
	for err == nil && (output.Len() == 0 || !isComplete(output.String())) {
		var buffer [8192]byte
		size, readErr := c.reader.Read(buffer[:])
		output.Write(buffer[:size])
		err = readErr
	}
	return output.String(), err
}

// pressEnter returns the output through the next prompt.
func (c *typingClient) pressEnter(precedingKeys string) (string, error) {
	return c.sendKeys(precedingKeys+c.enterKey, func(output string) bool {
		return strings.Contains(output, "\n") && shellPrompt.MatchString(strings.ReplaceAll(output, "\x00", ""))
	})
}

// logInByTelnet offers terminalType. The type "network" stands for a refusal of that option.
func (c *typingClient) logInByTelnet(terminalType, user, password string) error {
	const requestType, will, wont, start, end = "\xff\xfa\x18\x01\xff\xf0", "\xff\xfb\x18", "\xff\xfc\x18", "\xff\xfa\x18\x00", "\xff\xf0"
	const otherRefusals = "\xff\xfc\x20\xff\xfc\x23\xff\xfc\x27\xff\xfc\x24" // speed, display and environment
	answer := wont
	if terminalType != "network" {
		if _, err := c.sendKeys(otherRefusals+will, func(output string) bool { return strings.Contains(output, requestType) }); err != nil {
			return err
		}
		answer = start + strings.ToUpper(terminalType) + end
	}
	_, err := c.pressEnter(answer + user + "\r\n" + password)
	return err
}

// logInBySSH replaces the socket with a terminal of a random width and locale.
func (c *typingClient) logInBySSH(socket net.Conn, random *rand.Rand, terminalType, user, password string) error {
	conn, channels, requests, err := ssh.NewClientConn(socket, "",
		&ssh.ClientConfig{User: user, Auth: []ssh.AuthMethod{ssh.Password(password)}, HostKeyCallback: ssh.InsecureIgnoreHostKey()})
	if err != nil {
		return err
	}
	session, err := ssh.NewClient(conn, channels, requests).NewSession()
	if err != nil {
		return err
	}
	columnCount, locale := []int{0, 40, 80, 133, 237}[random.IntN(5)], []string{"C", "C.UTF-8"}[random.IntN(2)]
	c.history, c.enterKey = append(c.history, fmt.Sprint(columnCount, " columns, ", locale)), "\r"
	var writerErr, readerErr error
	c.writer, writerErr = session.StdinPipe()
	c.reader, readerErr = session.StdoutPipe()
	if err := errors.Join(writerErr, readerErr, session.Setenv("LANG", locale), session.RequestPty(terminalType, 24, columnCount, nil), session.Shell()); err != nil {
		return err
	}
	_, err = c.sendKeys("", shellPrompt.MatchString)
	return err
}

// typeLine enters a command without effects, in random batches and with random edits.
func (c *typingClient) typeLine(random *rand.Rand, hasEdits bool) error {
	line := []byte("true ")
	for range []int{10, 70, 200, 1500, 9000}[random.IntN(5)] * (50 + random.IntN(100)) / 100 {
		line = append(line, "abcdefghijklmnopqrstuvwxyz   "[random.IntN(29)])
	}
	batchLimit := max(len(line)/[]int{1, 4, 100}[random.IntN(3)], 1)
	for rest := string(line); rest != ""; {
		size := min(1+random.IntN(2*batchLimit), len(rest))
		keys := rest[:size]
		if rest = rest[size:]; hasEdits && len(line)-len(rest) > len("true x") && random.IntN(8) == 0 {
			keys += []string{"\x7f", "\x1b[Dx\x05", "\x01\x05"}[random.IntN(3)]
		}
		if _, err := c.sendKeys(keys, func(string) bool { return true }); err != nil {
			return err
		}
	}
	_, err := c.pressEnter("")
	return err
}

func (g *target) runTypedSession(protocolName string, sourceIndex int, terminalType string, seed int) error {
	socket, err := g.dialFromSource(sourceIndex)
	if err != nil {
		return err
	}
	defer socket.Close()
	client, random := &typingClient{writer: socket, reader: socket, enterKey: "\r\n"}, rand.New(rand.NewPCG(uint64(seed), uint64(sourceIndex)))
	user := []string{g.User, "admin"}[seed%2]
	if protocolName == "ssh" {
		err = client.logInBySSH(socket, random, terminalType, user, g.Password)
	} else {
		err = client.logInByTelnet(terminalType, user, g.Password)
	}
	for index := 0; index < 3 && err == nil; index++ {
		err = client.typeLine(random, seed%4 >= 2)
	}
	var output string
	if err == nil {
		output, err = client.pressEnter("factor 91")
	}
	if err != nil || !strings.Contains(output, "91: 7 13") {
		return errors.Join(err, fmt.Errorf("%s on %s with the seed %d got %.200q after %.400s", user, terminalType, seed, output, strings.Join(client.history, " ")))
	}
	return nil
}

func TestTypedSessionsAreHandedOffWithAnyTerminalType(t *testing.T) {
	t.Parallel()
	for _, protocolName := range []string{"ssh", "telnet"} {
		t.Run(protocolName, func(t *testing.T) {
			t.Parallel()
			checkTypedSessions(t, protocolName)
		})
	}
}

func checkTypedSessions(t *testing.T, protocolName string) {
	g := startCluster(t, lab.Options{CheapCounts: map[string]int{protocolName: 1}}).takeTarget(t, protocolName)
	var sessions errgroup.Group
	sessions.SetLimit(4)
	for typeIndex, terminalType := range strings.Fields(*terminalTypeList) {
		for seed := range *terminalSeedCount {
			sessions.Go(func() error {
				if err := g.runTypedSession(protocolName, typeIndex**terminalSeedCount+seed, terminalType, seed); err != nil {
					t.Error(err)
				}
				return nil
			})
		}
	}
	testenv.RequireNoError(t, sessions.Wait())
	for _, session := range decodeLines[loggedSession](t, g.RunCLI(t, "sessions", "list", "--json", "--limit", "100000")) {
		if t.Failed() && session.Tier != "full" {
			divergence := regexp.MustCompile(`(?s)\* [^\n]*diverge.*`).FindString(g.readTranscript(session.ID))
			t.Logf("%.3000s", regexp.MustCompile(`([a-z ]{20})[a-z ]{20,}([a-z ]{20})`).ReplaceAllString(divergence, "$1...$2"))
		}
	}
}
