package config

import (
	"bytes"
	"fmt"
	"os"
	"reflect"
	"strings"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/protocol"
)

func readFleet(t *testing.T) string {
	source, err := os.ReadFile("../../../examples/fleet.yaml")
	testenv.RequireNoError(t, err)
	return string(source)
}

func TestFleetExampleHas460DecoysIn80Lines(t *testing.T) {
	source := readFleet(t)
	deployment, counts := parseExample(t, source), map[protocol.Tier]int{}
	for member := range deployment.AllDecoys() {
		counts[member.Tier]++
	}
	if lineCount := strings.Count(source, "\n"); lineCount > 80 || counts[protocol.Cheap] != 400 || counts[protocol.Full] != 60 {
		t.Errorf("%d lines have the decoys %v, expected at most 80 with 400 and 60", lineCount, counts)
	}
	var compiled bytes.Buffer
	testenv.RequireNoError(t, WriteCompiled(&compiled, "d.yaml", deployment.Source))
	deployment.Source = nil
	if actual, err := ReadCompiled(deployment.Path, &compiled); !reflect.DeepEqual(actual, deployment) {
		t.Errorf("the compiled deployment differs (error: %v)", err)
	}
}

func TestCountEqualsTheEntriesThatItStandsFor(t *testing.T) {
	const host = "{name: vm%[1]s, %[2]s, port: 1, vm: {libvirt: {domain: d%[1]s}}, decoys: [{name: full%[1]s, tier: full, persona: debian}]}"
	const decoys = "{name: h%[1]s, interface: decoy0, address: 10.1.0.2, port: 1, decoys: [%[2]s]}"
	counted := "  - {name: a, count: 2, machine: m, address: '10.2.0.255:1', hosts: [" + fmt.Sprintf(host, "", "count: 2, interface: decoy9, address: 10.1.0.254") +
		", " + fmt.Sprintf(decoys, "", "{name: c, count: 2, tier: cheap, persona: debian}, {name: one, count: 1, tier: cheap, persona: debian}") + "]}\n"
	var listed string
	for index, address := range []string{"10.2.0.255", "10.2.1.0"} {
		suffix := fmt.Sprint("-", index+1)
		members := strings.ReplaceAll("{name: cN-1, X}, {name: cN-2, X}, {name: oneN-1, X}", "X", "tier: cheap, persona: debian")
		listed += fmt.Sprintf("  - {name: a%s, machine: m%[1]s, address: '%s:1', hosts: [%s, %s, %s]}\n", suffix, address,
			fmt.Sprintf(host, suffix+"-1", "interface: decoy9, address: 10.1.0.254"), fmt.Sprintf(host, suffix+"-2", "interface: decoy10, address: 10.1.1.2"),
			fmt.Sprintf(decoys, suffix, strings.ReplaceAll(members, "N", suffix)))
	}
	if actual, expected := parseExample(t, string(ExampleFile)+counted).Agents, parseExample(t, string(ExampleFile)+listed).Agents; !reflect.DeepEqual(actual, expected) {
		t.Errorf("the agents are\n%+v, expected\n%+v", actual[4:], expected[4:])
	}
}

func TestMistakeInACountedFileIsReportedOnceAtItsLine(t *testing.T) {
	for _, test := range []struct{ original, replacement, cause string }{
		{"count: 4, tier: cheap, persona: plant", "count: 4, tier: cheap, persona: farm", `unknown persona "farm"`},
		{"tier: full, persona: plant", "tier: full, persona: farm", `unknown persona "farm"`},
		{"count: 36", "count: -1", "count is -1"},
		{"count: 36", "count: 9223372036854775807", "at most 20000 entries"},
		{"count: 36", "count: 50000", "at most 20000 entries"},
		{`count: 2, address: "10.10.0.21:7420"`, `count: 2, address: "255.255.255.255:7420"`, `"switch-2" needs an address`},
		{"count: 9\n        interface: decoy1\n        address: 10.12.0.2\n        port: 7500\n        vm: {qemu: {cpus: 4, memory_mib: 8192}}",
			"count: 9\n        interface: decoy1\n        address: 10.12.0.2\n        port: 7500\n        vm: {reset_command: [a]}", "cannot share a reset_command"},
	} {
		before, after, _ := strings.Cut(readFleet(t), test.original)
		prefix := fmt.Sprintf("d.yaml:%d: ", strings.Count(before, "\n")+1)
		_, err := Parse("d.yaml", []byte(before+test.replacement+after))
		if err == nil || !strings.HasPrefix(err.Error(), prefix) || strings.Count(err.Error(), test.cause) != 1 {
			t.Errorf("%q gives %.500v, expected %q and %q once", test.replacement, err, prefix, test.cause)
		}
	}
}

func TestCapacityCountsEachAddressOnce(t *testing.T) {
	const added = "\nservices:\n  - {addresses: 203.0.113.200-203.0.113.250, persona: server, ports: {24: telnet}}\n  - {addresses: '2001:db8::/64', persona: plant, ports: {1: smtp}}\n"
	var actual []string
	for _, capacity := range parseExample(t, strings.Replace(readFleet(t), "\nservices:\n", added, 1)).ListCapacities() {
		actual = append(actual, fmt.Sprint(capacity))
	}
	expected := []string{
		"{plant modbus 40 {40 80000} {6 600}}", "{plant s7comm 40 {40 80000} {6 600}}", "{plant smtp 18446744073709551616 {40 80000} {6 600}}", "{plant telnet 40 {40 80000} {6 600}}",
		"{server mysql 120 {360 720000} {54 5400}}", "{server postgres 120 {360 720000} {54 5400}}", "{server raw 240 {0 0} {0 0}}",
		"{server smtp 240 {360 720000} {54 5400}}", "{server ssh 360 {360 720000} {54 5400}}", "{server telnet 250 {360 720000} {54 5400}}",
	}
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("the capacities are %q, expected %q", actual, expected)
	}
}

func TestIndexersTakeACount(t *testing.T) {
	indexers := parseExample(t, string(ExampleFile)+"indexers: [{name: indexer, count: 3, address: '10.10.0.31:7450'}]\n").Indexers
	if len(indexers) != 3 || indexers[2].Name != "indexer-3" || indexers[2].Address.String() != "10.10.0.33:7450" {
		t.Errorf("the indexers are %+v, expected 3 with consecutive names and addresses", indexers)
	}
}
