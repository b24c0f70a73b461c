// Package e2e tests a running lab with stock clients.
package e2e

import (
	"bytes"
	"encoding/json"
	"io"
	"maps"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/capture/reader"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/cluster/rules"
	"decoysplice/internal/lab"
	"decoysplice/internal/lab/labtest"
)

// cluster is a lab whose public addresses are each used by one test.
type cluster struct {
	*labtest.Lab
	mutex  sync.Mutex
	unused []lab.Service
}

// startCluster uses the shipped rules with a hold timeout of a minute, so that
// no outcome depends on the speed of the machine.
func startCluster(t *testing.T, options lab.Options) *cluster {
	t.Helper()
	if options.Rules == nil {
		options.Rules = regexp.MustCompile(`hold_timeout_ms: \d+`).ReplaceAll(rules.DefaultFile, []byte("hold_timeout_ms: 60000"))
	}
	running := labtest.Start(t, options)
	status, err := running.Status()
	if err != nil {
		t.Fatal(err)
	}
	return &cluster{Lab: running, unused: status.Services}
}

// target is one public address of a cluster.
type target struct {
	*cluster
	lab.Service
	t *testing.T
}

func (c *cluster) takeTarget(t *testing.T, protocol string) *target {
	t.Helper()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := slices.IndexFunc(c.unused, func(s lab.Service) bool { return s.Protocol == protocol })
	if index < 0 {
		t.Fatalf("the lab has no unused %s service", protocol)
	}
	service := c.unused[index]
	c.unused = slices.Delete(c.unused, index, index+1)
	return &target{cluster: c, Service: service, t: t}
}

// startCommand starts command and kills it when the test ends or after a timeout.
func (g *target) startCommand(command *exec.Cmd) {
	g.t.Helper()
	const timeout = 5 * time.Minute
	command.WaitDelay = time.Second
	if err := command.Start(); err != nil {
		g.t.Fatal(err)
	}
	kill := func() { _ = command.Process.Kill() } // it has usually exited
	timer := time.AfterFunc(timeout, kill)
	g.t.Cleanup(func() {
		timer.Stop()
		kill()
	})
}

// run requires command to succeed, and returns its trimmed stdout and stderr.
func (g *target) run(command *exec.Cmd, stdin io.Reader) string {
	g.t.Helper()
	var output bytes.Buffer
	command.Stdin, command.Stdout, command.Stderr = stdin, &output, &output
	g.startCommand(command)
	if err := command.Wait(); err != nil {
		g.t.Fatalf("%s: %v\n%s", command, err, &output)
	}
	return strings.TrimSpace(output.String())
}

// loggedSession is one line of `sessions list --json`.
type loggedSession struct{ ID, Protocol, Tier, Handoff, Target, Decoy string }

// expectSession waits until the capture log has a session of the target with
// the given tier and handoff outcome.
func (g *target) expectSession(tier, handoff string) (found loggedSession) {
	g.t.Helper()
	var listing []byte
	defer func() {
		if g.t.Failed() {
			g.t.Logf("the sessions are:\n%s", listing)
			g.logTranscriptEnds(listing)
		}
	}()
	testenv.WaitUntil(g.t, "a session has tier "+tier+" and handoff "+handoff, func() bool {
		listing = g.RunCLI(g.t, "sessions", "list", "--json")
		for line := range bytes.Lines(listing) {
			if err := json.Unmarshal(line, &found); err != nil {
				g.t.Fatal(err)
			}
			if strings.HasPrefix(found.Target, g.Address.String()+":") && found.Tier == tier && found.Handoff == handoff {
				return true
			}
		}
		return false
	})
	return found
}

// logTranscriptEnds logs the last events of each of the target's sessions in listing.
func (g *target) logTranscriptEnds(listing []byte) {
	const sizeLimit = 1500
	for line := range bytes.Lines(listing) {
		var session loggedSession
		if json.Unmarshal(line, &session) == nil && strings.HasPrefix(session.Target, g.Address.String()+":") {
			transcript := g.RunCLI(g.t, "sessions", "show", session.ID)
			g.t.Logf("session %s ends:\n%s", session.ID, transcript[max(len(transcript)-sizeLimit, 0):])
		}
	}
}

// readLoggedInput returns the data of a session's input records.
func (g *target) readLoggedInput(sessionID string) string {
	deployment, err := g.LoadDeployment()
	if err != nil {
		g.t.Fatal(err)
	}
	inputs := map[uint64]string{}
	for _, node := range deployment.Captures {
		err := reader.ScanDirectory(g.t.Context(), node.Directory, record.Filter{}, func(r record.Record, _ time.Time) error {
			if r.Session.String() != sessionID || r.Type != record.Input {
				return nil
			}
			message, err := r.DecodeMessage()
			inputs[r.Sequence] = string(message.Data)
			return err
		})
		if err != nil {
			g.t.Fatal(err)
		}
	}
	var text strings.Builder
	for _, sequence := range slices.Sorted(maps.Keys(inputs)) {
		text.WriteString(inputs[sequence])
	}
	return text.String()
}

func expectEqual(t *testing.T, actual, expected string) {
	t.Helper()
	if actual != expected {
		t.Fatalf("output is %q, expected %q", actual, expected)
	}
}
