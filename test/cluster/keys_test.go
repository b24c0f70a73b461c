package cluster_test

import (
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"go.yaml.in/yaml/v4"
	"golang.org/x/crypto/ssh"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/dataplane/namespace"
	"decoysplice/internal/lab"
	"decoysplice/internal/lab/labtest"
)

// keyChange sets the key at path to the YAML text value. In a list, path selects the
// last entry, and its element "+" adds one.
type keyChange struct{ path, value, expectedOutput string }

const (
	applied      = "is active on all"
	needsRestart = "is read at start"
	refused      = "decoysplice: "
	spareDecoy   = "{name: spare, tier: full, persona: lab, protocols: [raw], drained: true}"
	spareHost    = "{name: spare, interface: decoy99, address: 10.99.0.2, decoys: [" + spareDecoy + "], "
)

// keyChanges accumulate. A changed host loses its sessions, so the keys of hosts are
// changed on an added one. The paths "same" lead to the lab's directory.
var keyChanges = []keyChange{
	{"version", "2", refused},
	{"pki_directory", "same/pki", needsRestart},
	{"identity_directory", "same/identities", needsRestart},
	{"sinkhole_directory", "downloads", needsRestart},
	{"rules", "same/lab-rules.yaml", applied},
	{"fields", "[]", applied},
	{"return_ttl", "11m", applied},
	{"personas.other", "lab-persona.yaml", applied},
	{"protocols", "{echo: {request: {type: line}, reply: {type: line}}}", applied},
	{"services.+", "{addresses: 203.0.113.200, persona: lab, ports: {2222: ssh}}", applied},
	{"steering", "{eviction_timeout: 40s, loss_timeout: 20s}", applied},
	{"steering.tunnel_port", "4800", needsRestart},
	{"steering.mtu", "1400", needsRestart},
	{"sessions", "{follower_debt: 6ms, connection_limit: 900, source_connection_limit: 90, transcript_limit_mib: 9, transcript_total_mib: 90}", applied},
	{"sessions.standby_timeout", "2s", applied},
	{"sessions.takeover_timeout", "4s", applied},
	{"sessions.failover_timeout", "3s", needsRestart},
	{"sessions.disable_pacing", "true", applied},
	{"sessions.disable_takeover", "true", applied},
	{"sessions.lease_grace_period", "40s", needsRestart},
	{"sessions.ack_gate", "nfqueue", needsRestart},
	{"sessions.packet_splice", "true", needsRestart},
	{"storage", "{retention: 48h, warning_free_percent: 1, mib_per_second: 9}", applied},
	{"storage.archive", "{endpoint: 'http://127.0.0.1:9', region: a, bucket: log, prefix: b, credentials_file: credentials, local_retention: 1h}", applied},
	{"visit_storage", "{visit_mib: 90, source_mib: 900, node_mib: 9000}", applied},
	{"switches.uplink", "eth9", needsRestart},
	{"switches.address", "10.99.1.1:7400", refused},
	{"proxies.weight", "3", applied},
	{"proxies.machine", "rack", needsRestart},
	{"proxies.address", "10.99.1.1:7400", refused},
	{"captures.cell", "cell-2", refused},
	{"captures.machine", "rack", refused},
	{"captures.address", "10.99.1.1:7400", refused},
	{"captures.directory", "elsewhere", needsRestart},
	{"captures.metrics_port", "9100", needsRestart},
	{"captures.repair_mib_per_second", "9", applied},
	{"captures.scrub_mib_per_second", "9", applied},
	{"captures.slowdown_free_mib", "9", applied},
	{"agents.cell", "cell-1", applied}, // the default
	{"agents.machine", "rack", applied},
	{"agents.address", "10.99.1.1:7400", refused},
	{"agents.directory", "elsewhere", needsRestart},
	{"agents.metrics_port", "9100", needsRestart},
	{"agents.socket", "other.sock", needsRestart},
	{"agents.hosts.decoys.session_limit", "100", applied}, // the default
	{"agents.hosts.+", spareHost + "port: 1, image: absent.tar, directory: cache, real: true, inject_file: a, journal_directory: b}", applied},
	{"agents.hosts.decoys.count", "1", needsRestart}, // It renames the decoy.
	{"agents.hosts.port", "2", needsRestart},
	{"agents.hosts.vm", "{qemu: {cpus: 1, memory_mib: 512}, whole: true, lifetime: 1h, drain_timeout: 1m, start_timeout: 1m}", applied},
	{"agents.hosts.vm", "{libvirt: {uri: 'test+unix:///default?socket=absent.sock', domain: a, snapshot: b}}", applied},
	{"agents.hosts.vm", "{reset_command: ['true']}", applied},
	{"agents.hosts.+", strings.NewReplacer("spare", "external", "99", "98").Replace(spareHost) +
		"external: {services: {ssh: {port: 22, user: a, password: b, private_key_file: credentials}, echo: {port: 7}}, reset_command: ['true'], set_identity: false}}", applied},
	{"indexers", "[{name: indexer, address: '10.99.1.2:7400', cell: absent}]", refused},
	{"controllers.metrics_port", "9100", needsRestart},
	{"controllers.+", "{name: added, address: '10.99.1.1:7400', peer_port: 7399}", applied},
}

// listKeys returns the YAML keys of the types of package config.
func listKeys(described reflect.Type) (keys []string) {
	if kind := described.Kind(); kind == reflect.Pointer || kind == reflect.Slice || kind == reflect.Map {
		return listKeys(described.Elem())
	}
	if described.Kind() != reflect.Struct || described.PkgPath() != reflect.TypeFor[config.Deployment]().PkgPath() {
		return nil
	}
	for field := range described.Fields() {
		key, _, _ := strings.Cut(field.Tag.Get("yaml"), ",")
		if key != "" && key != "-" {
			keys = append(keys, key)
		}
		keys = append(keys, listKeys(field.Type)...)
	}
	return keys
}

func TestEachKeyHasAChange(t *testing.T) {
	for _, key := range listKeys(reflect.TypeFor[config.Deployment]()) {
		if !slices.ContainsFunc(keyChanges, func(change keyChange) bool {
			return slices.Contains(strings.Split(change.path, "."), key) || strings.Contains(change.value, "{"+key+":") || strings.Contains(change.value, " "+key+":")
		}) {
			t.Errorf("keyChanges has no case for the key %s", key)
		}
	}
}

func setValue(parent any, path []string, value any) any {
	if len(path) == 0 {
		return value
	}
	list, isList := parent.([]any)
	switch {
	case path[0] == "+":
		return append(list, value)
	case isList:
		list[len(list)-1] = setValue(list[len(list)-1], path, value)
	default:
		mapping := parent.(map[string]any)
		mapping[path[0]] = setValue(mapping[path[0]], path[1:], value)
	}
	return parent
}

// applyKeyChange leaves the deployment file unchanged if the change is refused.
func applyKeyChange(t *testing.T, running *labtest.Lab, change keyChange) {
	path := filepath.Join(running.Directory, config.FileName)
	original := readFile(t, path)
	var document, value any
	testenv.RequireNoError(t, yaml.Load(original, &document))
	testenv.RequireNoError(t, yaml.Load([]byte(change.value), &value))
	edited, err := yaml.Dump(setValue(document, strings.Split(change.path, "."), value))
	testenv.RequireNoError(t, err)
	testenv.RequireNoError(t, os.WriteFile(path, edited, 0o644))
	output, err := exec.CommandContext(t.Context(), running.Binary, "config", "apply", "--dir", running.Directory).CombinedOutput()
	if !strings.Contains(string(output), change.expectedOutput) || (err != nil) != (change.expectedOutput == refused) {
		t.Fatalf("%s gives error %v and %q, expected %q", change.path, err, output, change.expectedOutput)
	}
	if err != nil {
		testenv.RequireNoError(t, os.WriteFile(path, original, 0o644))
		if status := running.RunCLI(t, "status", "--json"); !strings.Contains(string(status), `"file_applied":true`) {
			t.Fatalf("the refused change of %s was stored: %s", change.path, output)
		}
	}
}

func logIn(t *testing.T, running *labtest.Lab, source netip.Addr) *ssh.Client {
	service := running.FindService(t, "ssh")
	attacker, err := running.OpenNamespace(lab.AttackerNamespace)
	testenv.RequireNoError(t, err)
	defer attacker.Close()
	var conn net.Conn
	testenv.RequireNoError(t, namespace.Run(attacker, func() (err error) {
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: source.AsSlice()}, Timeout: time.Minute}
		conn, err = dialer.Dial("tcp", netip.AddrPortFrom(service.Address, service.Port).String())
		return err
	}))
	testenv.RequireNoError(t, conn.SetDeadline(time.Now().Add(testenv.HangTimeout)))
	transport, channels, requests, err := ssh.NewClientConn(conn, "lab", &ssh.ClientConfig{
		User: service.User, Auth: []ssh.AuthMethod{ssh.Password(service.Password)}, HostKeyCallback: ssh.InsecureIgnoreHostKey(),
	})
	testenv.RequireNoError(t, err)
	return ssh.NewClient(transport, channels, requests)
}

func TestChangeOfAnyKeyKeepsSessionsAndVisits(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	running := labtest.Start(t, lab.Options{AgentCount: 1, FullCount: 1, CheapCounts: map[string]int{"ssh": 3}, ReturnTTL: 10 * time.Minute})
	testenv.RequireNoError(t, os.Symlink(".", filepath.Join(running.Directory, "same")))
	testenv.RequireNoError(t, os.WriteFile(filepath.Join(running.Directory, "credentials"), []byte("[default]\naws_access_key_id = a\naws_secret_access_key = b\n"), 0o600))
	expectNote := func(client *ssh.Client, phase string) {
		session, err := client.NewSession()
		var output []byte
		if err == nil {
			output, err = session.CombinedOutput("cat /tmp/note")
		}
		if string(output) != "91: 7 13\n" {
			t.Fatalf("%s: the file has %q (error %v)", phase, output, err)
		}
	}
	departedSource := lab.SourcePrefix.Addr().Next()
	live, departed := logIn(t, running, departedSource.Next()), logIn(t, running, departedSource)
	defer live.Close()
	for _, client := range []*ssh.Client{live, departed} {
		testenv.WaitUntil(t, "the session is on a full machine", func() bool {
			session, err := client.NewSession()
			testenv.RequireNoError(t, err)
			// The random output prevents a failover, which would hide a lost slot.
			return session.Run("factor 91 > /tmp/note && od -N8 /dev/urandom") == nil
		})
	}
	for _, change := range keyChanges {
		departed.Close()
		applyKeyChange(t, running, change)
		expectNote(live, fmt.Sprint("live session after ", change.path))
		departed = logIn(t, running, departedSource)
		expectNote(departed, fmt.Sprint("departed visit after ", change.path))
	}
	departed.Close()
}
