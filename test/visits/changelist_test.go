package visits

import (
	"cmp"
	"encoding"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"

	"go.yaml.in/yaml/v4"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/base/yamlfile"
	"decoysplice/internal/cluster/config"
)

// changeKind says what the operator does around a change.
type changeKind int

const (
	// lasting must be accepted, and is followed by the restarts that `config apply` asks for.
	lasting changeKind = iota
	// temporary is undone after a round of the visits, since it names processes or devices that a lab cannot add.
	temporary
	// unreachable is undone at once, since no attacker can connect meanwhile.
	unreachable
)

// keyChange gives one key one of values, which are YAML. path names the key, with a random item of each list unless an
// index follows. With a final "+", the value is a new item, and with "-" an item is removed. "persona" is the persona's file.
type keyChange struct {
	path   string
	values []string
	kind   changeKind
}

func newChange(kind changeKind, path string, values ...string) keyChange {
	return keyChange{path: path, values: values, kind: kind}
}

// newAbsentAgent describes an agent that never runs, so nothing executes the commands of its host.
func newAbsentAgent(tier, hostKeys string) string {
	return fmt.Sprintf("{name: absent, address: 10.200.9.1:7400, hosts: [{name: absent-host, interface: decoy9, address: 10.201.9.2, %s, "+
		"decoys: [{name: absent-decoy, tier: %s, persona: lab, protocols: [ssh]}]}]}", hostKeys, tier)
}

func listNodeChanges() (changes []keyChange) {
	for section, kind := range map[string]changeKind{"controllers": temporary, "switches": unreachable, "proxies": temporary, "captures": temporary, "agents": temporary, "indexers": temporary} {
		changes = append(changes,
			newChange(kind, section+".name", "renamed"), newChange(kind, section+".count", "1"), newChange(kind, section+".address", "10.200.8.1:7400"),
			newChange(kind, section+".cell", "cell-2"), newChange(kind, section+"-", ""), newChange(temporary, section+".machine", "front-1", "front-9"),
			newChange(lasting, section+".metrics_port", "7411"), newChange(lasting, section+".directory", "data/moved-"+section))
	}
	slices.SortFunc(changes, func(a, b keyChange) int { return cmp.Compare(a.path, b.path) })
	return append(changes,
		newChange(temporary, "controllers.peer_port", "7402"), newChange(temporary, "switches.uplink", "eth9"), newChange(lasting, "proxies.weight", "2", "100"),
		newChange(lasting, "captures.repair_mib_per_second", "1"), newChange(lasting, "captures.scrub_mib_per_second", "1"),
		newChange(lasting, "captures.slowdown_free_mib", "1"), newChange(lasting, "agents.socket", "moved.sock"), newChange(lasting, "agents.0.cell", "shared"))
}

func listDecoyChanges() (changes []keyChange) {
	// The first host of each agent has the emulators, and the second the slots.
	for _, host := range []string{"agents.hosts.0", "agents.hosts.1"} {
		changes = append(changes,
			newChange(temporary, host+".name", "renamed-host"), newChange(temporary, host+".count", "1"), newChange(temporary, host+".interface", "decoy9"),
			newChange(temporary, host+".address", "10.201.9.2"), newChange(temporary, host+".port", "7501"), newChange(temporary, host+".decoys.name", "renamed-decoy"),
			newChange(temporary, host+".decoys.count", "2"), newChange(temporary, host+".decoys.persona", "other"),
			newChange(temporary, host+".decoys.protocols", "[ssh]", "[postgres, mysql]", "[modbus]"), newChange(temporary, host+".decoys.drained", "true"),
			newChange(lasting, host+".decoys.session_limit", "20", "500"), newChange(lasting, host+".journal_directory", "journals"))
	}
	const service = "services: {ssh: {port: 22, user: root, password: secret, private_key_file: key}}"
	return append(changes,
		newChange(temporary, "agents.hosts-", ""), newChange(temporary, "agents.hosts.0.decoys.tier", "full"), newChange(temporary, "agents.hosts.1.decoys.tier", "cheap"),
		newChange(temporary, "agents.hosts.1.image", "other.tar"), newChange(temporary, "agents.hosts.1.directory", "cache"), newChange(temporary, "agents.hosts.1.real", "true"),
		newChange(lasting, "agents.hosts.inject_file", `""`),
		newChange(temporary, "agents+", newAbsentAgent("cheap", "external: {"+service+"}")),
		newChange(temporary, "agents+", newAbsentAgent("full", "external: {set_identity: true, reset_command: ['false'], "+service+"}")),
		newChange(temporary, "agents+", newAbsentAgent("full", "port: 7500, vm: {qemu: {cpus: 1, memory_mib: 2048}, lifetime: 1h, drain_timeout: 1m, start_timeout: 1m}")),
		newChange(temporary, "agents+", newAbsentAgent("full", "port: 7500, vm: {whole: true, libvirt: {uri: 'test:///default', domain: guest, snapshot: clean}}")),
		newChange(temporary, "agents+", newAbsentAgent("full", "port: 7500, vm: {reset_command: ['false']}")))
}

// listServiceChanges relies on the services of startChangeLab.
func listServiceChanges() []keyChange {
	const frames = "{type: line, continuation: '^-', byte_count: '^[$](\\d+)', element_count: '^[*](\\d+)', telnet: false, prompt: '', " +
		"length_offset: 0, length_size: 0, little_endian: false, length_adjustment: 0}"
	addPorts := func(kind changeKind, address string, ports ...string) keyChange {
		change := newChange(kind, "services+")
		for _, text := range ports {
			change.values = append(change.values, fmt.Sprintf("{addresses: %s, persona: lab, ports: %s}", address, text))
		}
		return change
	}
	return []keyChange{
		addPorts(lasting, sharedAddress, "{25: smtp}", "{502: modbus}"), addPorts(lasting, sharedAddress, "{'*': raw}", "{2222-2229: ssh}"),
		addPorts(temporary, sharedAddress, "{30-37: ssh, 40-47: ssh, 50-57: ssh, 60-67: ssh}"), // They fill the list of listeners.
		addPorts(lasting, databaseAddress, "{22: ssh}", "{23: telnet}"),
		newChange(lasting, "services.0.addresses", sharedAddress+"-100.64.0.9"), newChange(temporary, "services.0.persona", "other"),
		newChange(temporary, "services.1.persona", "other"), newChange(temporary, "services.0.ports", "{5432: postgres, 3306: mysql}", "{3306: mysql}"),
		newChange(temporary, "services.0.ports", "{22: ssh}"), newChange(temporary, "services.1.ports", "{3306: mysql}"),
		newChange(lasting, "personas", "{lab: lab-persona.yaml, other: lab-persona.yaml, third: lab-persona.yaml}"),
		newChange(lasting, "protocols", "{custom: {greeting: true, read_only: '^GET', request: "+frames+", reply: "+frames+"}}"),
		newChange(lasting, "persona.roles", "[{name: shop, files: {/root/backup.sh: other}, database: shop}]", "[{name: mail}, {name: web}]"),
		newChange(temporary, "persona.roles", "[]"), newChange(temporary, "persona", "{variety: false, roles: []}"),
		newChange(temporary, "persona.hostname", "renamed"), newChange(temporary, "persona.boot_time", "2020-01-01T00:00:00Z"),
		newChange(lasting, "persona.accounts+", "{protocol: ssh, user: guest, password: secret}"),
	}
}

// listKeyChanges omits a return_ttl below the length of the test, which ends visits on purpose.
func listKeyChanges() []keyChange {
	changes := []keyChange{
		newChange(temporary, "version", "2"), newChange(lasting, "pki_directory", "pki-link"), newChange(lasting, "identity_directory", "identities-link"),
		newChange(temporary, "sinkhole_directory", "other-sinkhole"), newChange(lasting, "rules", `""`), newChange(lasting, "fields", "[fields.yaml]"),
		newChange(lasting, "return_ttl", "30m", "24h"), newChange(temporary, "steering.tunnel_port", "4790"), newChange(lasting, "steering.mtu", "1400"),
		newChange(temporary, "storage.archive", "{endpoint: 'http://127.0.0.1:9', region: r, bucket: b, prefix: p, credentials_file: credentials, local_retention: 1h}"),
	}
	for _, line := range []string{
		"steering.eviction_timeout 10s 5m", "steering.loss_timeout 5s", "storage.retention 1h", "storage.warning_free_percent 1", "storage.mib_per_second 1",
		"visit_storage.visit_mib 64 4096", "visit_storage.source_mib 256", "visit_storage.node_mib 1024", "sessions.disable_pacing true",
		"sessions.follower_debt 1us 1s", "sessions.connection_limit 100", "sessions.source_connection_limit 20", "sessions.transcript_limit_mib 1",
		"sessions.transcript_total_mib 16", "sessions.lease_grace_period 20s 40s", "sessions.standby_timeout 1s", "sessions.takeover_timeout 2s",
		"sessions.failover_timeout 1s", "sessions.disable_takeover true", "sessions.ack_gate nfqueue", "sessions.packet_splice true",
	} {
		words := strings.Fields(line)
		changes = append(changes, newChange(lasting, words[0], words[1:]...))
	}
	return slices.Concat(changes, listServiceChanges(), listNodeChanges(), listDecoyChanges())
}

func getYAMLKey(field reflect.StructField) string {
	key, _, _ := strings.Cut(field.Tag.Get("yaml"), ",")
	return key
}

// apply returns the path with the indexes that it has drawn, and the value.
func (c keyChange) apply(t testing.TB, files deploymentFiles, random *rand.Rand) (description string) {
	value, keys := reflect.ValueOf(files.Deployment).Elem(), strings.Split(strings.TrimRight(c.path, "+-"), ".")
	if keys[0] == "persona" {
		value, keys, description = reflect.ValueOf(files.persona).Elem(), keys[1:], "persona"
	}
	for _, key := range keys {
		index, err := strconv.Atoi(key)
		if value.Kind() == reflect.Slice {
			if err != nil {
				index = random.IntN(value.Len())
			}
			if value, description = value.Index(index), fmt.Sprint(description, "[", index, "]"); err == nil {
				continue
			}
		}
		fields := reflect.VisibleFields(value.Type())
		field := fields[slices.IndexFunc(fields, func(field reflect.StructField) bool { return getYAMLKey(field) == key })]
		value, description = value.FieldByIndex(field.Index), description+"."+key
	}
	text := c.values[random.IntN(len(c.values))]
	switch c.path[len(c.path)-1] {
	case '-':
		index := random.IntN(value.Len())
		value.Set(reflect.AppendSlice(value.Slice(0, index), value.Slice(index+1, value.Len())))
		return fmt.Sprint(description, "[", index, "] is removed")
	case '+':
		value.Set(reflect.Append(value, reflect.Zero(value.Type().Elem())))
		value, description = value.Index(value.Len()-1), description+"[new]"
	}
	if value.Kind() == reflect.Map {
		value.SetZero()
	}
	testenv.RequireNoError(t, yamlfile.Decode(c.path, []byte(text), value.Addr().Interface()))
	return description + " = " + text
}

// listKeys returns the paths of the values below one of valueType, without indexes and the keys of maps.
// If node is not nil, they are only those that it has.
func listKeys(path string, valueType reflect.Type, node any) (paths []string) {
	switch {
	case reflect.PointerTo(valueType).Implements(reflect.TypeFor[encoding.TextUnmarshaler]()):
	case valueType.Kind() == reflect.Pointer:
		return listKeys(path, valueType.Elem(), node)
	case valueType.Kind() == reflect.Slice, valueType.Kind() == reflect.Map:
		if node == nil {
			return listKeys(path, valueType.Elem(), nil)
		}
		for _, item := range reflect.ValueOf(node).Seq2() {
			paths = append(paths, listKeys(path, valueType.Elem(), item.Interface())...)
		}
		return paths
	case valueType.Kind() == reflect.Struct:
		mapping, _ := node.(map[string]any)
		for _, field := range reflect.VisibleFields(valueType) {
			if key := getYAMLKey(field); key != "" && key != "-" && (node == nil || mapping[key] != nil) {
				paths = append(paths, listKeys(strings.TrimPrefix(path+"."+key, "."), field.Type, mapping[key])...)
			}
		}
		return paths
	}
	return []string{path}
}

func TestChangesCoverEveryKeyOfTheDeployment(t *testing.T) {
	t.Parallel()
	deploymentType := reflect.TypeFor[config.Deployment]()
	var covered []string
	for _, change := range listKeyChanges() {
		path := strings.NewReplacer(".0", "", ".1", "").Replace(strings.TrimRight(change.path, "+"))
		covered = append(covered, path)
		var node any
		if change.values[0] != "" {
			testenv.RequireNoError(t, yaml.Load([]byte(change.values[0]), &node))
		}
		switch path {
		case "agents", "services":
			covered = append(covered, listKeys("", deploymentType, map[string]any{path: []any{node}})...)
		case "protocols":
			covered = append(covered, listKeys("", deploymentType, map[string]any{path: node})...)
		case "storage.archive":
			covered = append(covered, listKeys(path, reflect.TypeFor[config.Archive](), node)...)
		}
	}
	for _, path := range listKeys("", deploymentType, nil) {
		if !slices.Contains(covered, path) {
			t.Errorf("listKeyChanges has no change of the key %s", path)
		}
	}
}
