package cli

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"decoysplice/internal/capture/capturetest"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/shell"
)

const deploymentWithoutCaptures = `version: 1
personas: {web: web.json}
services: [{addresses: 203.0.113.0/28, persona: web, ports: {22: ssh}}]
controllers: [{name: controller-1, address: "127.0.0.1:1"}]
switches: [{name: switch-1, address: "127.0.0.2:1", uplink: uplink0}]
proxies: [{name: proxy-1, address: "127.0.0.3:1"}]
agents: [{name: agent-1, address: "127.0.0.4:1"}]
captures:
`

// startLog returns a cluster and the path of its deployment file.
func startLog(t *testing.T) (*capturetest.Cluster, string) {
	cluster := capturetest.StartCluster(t, capturetest.Options{Machines: []string{"a", "b"}, OnDisk: true})
	source, configPath := deploymentWithoutCaptures, filepath.Join(t.TempDir(), config.FileName)
	for _, node := range cluster.Nodes {
		source += fmt.Sprintf("- {name: %s, address: %q, directory: %q}\n", node.Name, node.Address, node.Directory)
	}
	if err := os.WriteFile(configPath, []byte(source), 0o600); err != nil {
		t.Fatal(err)
	}
	return cluster, configPath
}

func TestSessionsCommandsReadTheLog(t *testing.T) {
	cluster, configPath := startLog(t)
	id := record.NewSessionID()
	stream := cluster.NewWriter("proxy-1").OpenStream(id)
	stream.AppendEvent(event.Connect{Protocol: "ssh"})
	stream.AppendEvent(event.Login{User: "a\x1b\u009b\tb", Success: true})
	stream.AppendMessage(protocol.Output, protocol.Message{Kind: shell.KindData, Flags: protocol.Stream, Data: []byte("Linux\n")})
	if err := stream.WaitDurable(t.Context(), stream.AppendEvent(event.Commit{Tier: "full", Cause: event.CauseHandoff})); err != nil {
		t.Fatal(err)
	}
	runSessions := func(arguments ...string) string {
		var output strings.Builder
		command := newSessionsCommand()
		command.SetOut(&output)
		command.SetArgs(append(arguments, "--offline", "--index", filepath.Dir(configPath), "--config", configPath))
		if err := command.ExecuteContext(t.Context()); err != nil || strings.ContainsAny(output.String(), "\x1b\u009b") {
			t.Fatalf("sessions %v printed %q, error %v", arguments, output.String(), err)
		}
		return output.String()
	}

	var listed map[string]any
	if err := json.Unmarshal([]byte(runSessions("list", "--json")), &listed); err != nil {
		t.Fatal(err)
	}
	for key, expected := range map[string]string{"id": id.String(), "protocol": "ssh", "tier": "full", "handoff": "committed"} {
		if listed[key] != expected {
			t.Errorf("%s is %q, expected %q", key, listed[key], expected)
		}
	}
	if table := runSessions("list"); !strings.Contains(table, `a‹\x1b›‹\u009b›‹\t›b`) {
		t.Errorf("table %q lacks the escaped user", table)
	}
	if table := runSessions("top", "user"); !strings.Contains(table, `100.0%  a‹\x1b›`) {
		t.Errorf("ranking %q lacks the escaped user", table)
	}
	if transcript := runSessions("show", id.String()); !strings.Contains(transcript, " < Linux\n") {
		t.Errorf("transcript %q lacks the reply", transcript)
	}

	aborted := cluster.NewWriter("proxy-2").OpenStream(record.NewSessionID())
	aborted.AppendEvent(event.Connect{Protocol: "ssh"})
	if err := aborted.WaitDurable(t.Context(), aborted.AppendEvent(event.HandoffAbort{Cause: "divergence", Command: "df \x1b", Diff: "-\x1b"})); err != nil {
		t.Fatal(err)
	}
	if output := runSessions("aborts") + runSessions("aborts", "--json"); !strings.Contains(output, `df ‹\x1b›`) || !strings.Contains(output, `"diff":"-\u001b"`) {
		t.Errorf("the aborts are %q, expected the escaped command and diff", output)
	}
}
