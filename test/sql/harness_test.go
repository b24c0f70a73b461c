// Package sql tests the SQL protocols of a running lab with stock clients.
package sql

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/rules"
	"decoysplice/internal/lab"
	"decoysplice/internal/lab/labtest"
)

const cheapPrelude = "BEGIN; COMMIT;"

// target is a public address that one test has to itself.
type target struct {
	*labtest.Lab
	lab.Service
	t      *testing.T
	useTLS bool
	// prelude is a statement without output. It escalates the session, or not.
	prelude string
}

// runCases runs each of cases with and without TLS, and before and after a
// handoff. The hold timeout is a minute, so no outcome depends on speed.
func runCases(t *testing.T, protocol, trigger string, cases map[string]func(*target)) {
	testenv.Require(t, slices.Contains(lab.ListAvailableProtocols(), protocol), "the test needs a server for "+protocol)
	running := labtest.Start(t, lab.Options{
		CheapCounts: map[string]int{protocol: 4 * len(cases)},
		Rules:       regexp.MustCompile(`hold_timeout_ms: \d+`).ReplaceAll(rules.DefaultFile, []byte("hold_timeout_ms: 60000")),
	})
	status, err := running.Status()
	testenv.RequireNoError(t, err)
	unused := status.Services
	for name, check := range cases {
		for phase, prelude := range map[string]string{"before": cheapPrelude, "after": trigger + ";"} {
			for _, useTLS := range []bool{false, true} {
				service := unused[0]
				unused = unused[1:]
				t.Run(fmt.Sprintf("%s/%s/tls=%t", name, phase, useTLS), func(t *testing.T) {
					t.Parallel()
					check(&target{Lab: running, Service: service, t: t, useTLS: useTLS, prelude: prelude})
				})
			}
		}
	}
}

// client is psql or mariadb, reading statements from a pipe.
type client struct {
	t       *testing.T
	command *exec.Cmd
	stdin   io.Writer
	output  *bufio.Reader
}

func (g *target) listClientArguments() []string {
	if g.Protocol == "mysql" {
		return []string{
			testenv.RequireProgram(g.t, "mariadb"), "--no-defaults", "--batch", "--unbuffered", "--force", "--skip-column-names", "--skip-reconnect",
			"--local-infile=1", fmt.Sprint("--ssl=", g.useTLS), "-h" + g.Address.String(), "-u" + g.User, "-p" + g.Password, g.Database,
		}
	}
	return []string{testenv.RequireProgram(g.t, "psql"), "-XqAt", "-F\t", "--set=VERBOSITY=sqlstate", g.formatPostgresURL()}
}

func (g *target) formatPostgresURL() string {
	sslMode := "disable"
	if g.useTLS {
		sslMode = "require&channel_binding=require"
	}
	return fmt.Sprintf("postgres://%s:%s@%s:%d/%s?sslmode=%s", g.User, g.Password, g.Address, g.Port, g.Database, sslMode)
}

// startClient logs in and sends the prelude.
func (g *target) startClient(arguments ...string) *client {
	c := g.startProgram(append(g.listClientArguments(), arguments...)...)
	c.sendText(g.prelude)
	return c
}

func (g *target) startProgram(arguments ...string) *client {
	const timeout = 3 * time.Minute
	command := g.Command(lab.AttackerNamespace, arguments...)
	reader, writer, err := os.Pipe()
	testenv.RequireNoError(g.t, err)
	defer writer.Close()
	testenv.RequireNoError(g.t, reader.SetDeadline(time.Now().Add(timeout)))
	command.Stdout, command.Stderr = writer, writer
	stdin, err := command.StdinPipe()
	testenv.RequireNoError(g.t, err)
	testenv.RequireNoError(g.t, command.Start())
	g.t.Cleanup(func() {
		_ = command.Process.Kill() // It may have exited.
		_ = command.Wait()
		reader.Close()
	})
	return &client{t: g.t, command: command, stdin: stdin, output: bufio.NewReader(reader)}
}

func (c *client) sendText(text string) {
	c.t.Helper()
	_, err := fmt.Fprintln(c.stdin, text)
	testenv.RequireNoError(c.t, err)
}

func (c *client) readLine() string {
	c.t.Helper()
	line, err := c.output.ReadString('\n')
	testenv.RequireNoError(c.t, err)
	return strings.TrimSpace(line)
}

// runQuery returns the first line of output for statements.
func (c *client) runQuery(statements string) string {
	c.t.Helper()
	c.sendText(statements + ";")
	return c.readLine()
}

func (c *client) expectLines(statements string, expected ...string) {
	c.t.Helper()
	c.sendText(statements + ";")
	for index, line := range expected {
		if actual := c.readLine(); actual != line {
			c.t.Fatalf("line %d for %.200q is %.200q, expected %.200q", index+1, statements, actual, line)
		}
	}
}

// expectPreludeTier checks that nothing but the prelude has caused a handoff.
func (g *target) expectPreludeTier() {
	g.t.Helper()
	if g.prelude == cheapPrelude {
		g.expectSession("cheap", "none")
	} else {
		g.expectSession("full", "committed")
	}
}

// expectSession waits until the capture log has a session of the target with
// tier and the outcome handoff.
func (g *target) expectSession(tier, handoff string) {
	g.t.Helper()
	testenv.WaitUntil(g.t, "a session has tier "+tier+" and handoff "+handoff, func() bool {
		for line := range bytes.Lines(g.RunCLI(g.t, "sessions", "list", "--json")) {
			var session struct{ Tier, Handoff, Target string }
			testenv.RequireNoError(g.t, json.Unmarshal(line, &session))
			if strings.HasPrefix(session.Target, g.Address.String()+":") && session.Tier == tier && session.Handoff == handoff {
				return true
			}
		}
		return false
	})
}
