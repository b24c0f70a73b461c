package config

import (
	"bytes"
	"fmt"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

func parseExample(t *testing.T, source string) *Deployment {
	t.Helper()
	deployment, err := Parse("/etc/decoysplice/d.yaml", []byte(source))
	if err != nil {
		t.Fatal(err)
	}
	return deployment
}

func TestCompiledDeploymentEqualsTheParsedOne(t *testing.T) {
	expected := parseExample(t, string(ExampleFile)+`return_ttl: 0s
storage: {archive: {endpoint: "https://s3.example.net", bucket: b, credentials_file: keys}}
protocols: {echo: {request: {type: line}, reply: {type: line}}}
`)
	var compiled bytes.Buffer
	if err := WriteCompiled(&compiled, "/elsewhere/d.yaml", expected.Source); err != nil {
		t.Fatal(err)
	}
	otherSchema := strings.Replace(compiled.String(), "{ReturnTTL", "{RemovedID", 1)
	expected.Source = nil
	if actual, err := ReadCompiled(expected.Path, &compiled); !reflect.DeepEqual(actual, expected) {
		t.Errorf("deployment = %+v, error %v, expected %+v", actual, err, expected)
	}
	if _, err := ReadCompiled(expected.Path, strings.NewReader(otherSchema)); err == nil {
		t.Error("a deployment with another schema was accepted")
	}
}

func TestParseAppliesDefaults(t *testing.T) {
	d := parseExample(t, string(ExampleFile))
	actual := []any{d.ReturnTTL, d.PKIDirectory, d.Personas["debian"], d.Captures[0].Directory, d.Captures[0].Machine, d.Controllers[0].PeerPort}
	expected := []any{10 * time.Minute, "/etc/decoysplice/pki", "/etc/decoysplice/debian.yaml", "/etc/decoysplice/data/capture-1", "10.10.0.31", uint16(7401)}
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("defaults = %v, expected %v", actual, expected)
	}
	if d := parseExample(t, string(ExampleFile)+"return_ttl: 0s\n"); d.ReturnTTL != 0 {
		t.Errorf("return_ttl = %s, expected 0s", d.ReturnTTL)
	}
}

func TestParseReadsWindowsTextAlike(t *testing.T) {
	expected := parseExample(t, string(ExampleFile))
	actual := parseExample(t, "\ufeff"+strings.ReplaceAll(string(ExampleFile), "\n", "\r\n"))
	if actual.Source = expected.Source; !reflect.DeepEqual(actual, expected) {
		t.Errorf("deployment = %+v, expected %+v", actual, expected)
	}
}

func TestParseReportsLineOfEachMistake(t *testing.T) {
	for _, test := range []struct{ original, replacement, cause string }{
		{"version: 1", "version: 2", "version is 2, expected 1"},
		{"rules: rules.yaml", "rule: rules.yaml", `unknown key "rule"`},
		{"rules: rules.yaml", "return_ttl: -1s", "return_ttl is -1s"},
		{"rules: rules.yaml", "steering: {eviction_timeout: 1ms}", "eviction_timeout is 1ms"},
		{"203.0.113.0/28", "203.0.113.1/28", "has host bits set"},
		{"203.0.113.0/28", "203.0.113.9-203.0.113.1", "must ascend"},
		{"203.0.113.0/28", "example.test", "is not an address"},
		{"    persona: debian", "    persona: ubuntu", `unknown persona "ubuntu"`},
		{"25: smtp", "25: mail", `unknown protocol "mail"`},
		{"25: smtp", "0: smtp", `port is "0", expected 1 to 65535`},
		{"25: smtp", "30-25: raw", `port is "30-25"`},
		{"25: smtp", "25-65536: raw", `port is "25-65536"`},
		{"25: smtp", "20-30: raw, 30-40: smtp", "ports 30-40 overlap 20-30"},
		{"name: proxy-2", "name: proxy-1", "belongs to another node"},
		{"name: proxy-2", "name: ../key", "must have 1 to 63"},
		{"name: proxy-2", "name: operator", "is reserved"},
		{"name: cheap-2", "name: proxy-1", `"proxy-1"`},
		{"10.10.0.32:7430", "10.10.0.31:7431", "needs its own machine"},
		{"10.10.0.32:7430", "[fd00::1]:7430", "differ in family"},
		{"10.10.0.32:7430", "0.0.0.0:7430", "needs an address"},
		{"10.10.0.32:7430", "10.10.0.32", "ip:port"},
		{"10.10.0.32:7430", "203.0.113.5:7430", "among the public addresses"},
		{"10.10.0.32:7410", "10.10.0.12:7400", `already used by node "controller-2"`},
		{"weight: 1", "weight: -1", "weight is -1"},
		{", uplink: eth1", "", `uplink is ""`},
	} {
		before, after, _ := strings.Cut(string(ExampleFile), test.original)
		prefix := fmt.Sprintf("d.yaml:%d: ", strings.Count(before, "\n")+1)
		_, err := Parse("d.yaml", []byte(before+test.replacement+after))
		if err == nil || !strings.HasPrefix(err.Error(), prefix) || !strings.Contains(err.Error(), test.cause) {
			t.Errorf("%q gives %v, expected %q and %q", test.replacement, err, prefix, test.cause)
		}
	}
}

func TestParseRejectsConflictsBetweenEntries(t *testing.T) {
	for cause, replacer := range map[string]*strings.Replacer{
		"captures are on 1 machine":  strings.NewReplacer("{name: capture-", "{machine: rack, name: capture-"),
		"port 22 is already defined": strings.NewReplacer("\nservices:\n", "\nservices:\n  - {addresses: 203.0.113.3, persona: debian, ports: {22: raw}}\n"),
	} {
		if _, err := Parse("d.yaml", []byte(replacer.Replace(string(ExampleFile)))); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("error = %v, expected %q", err, cause)
		}
	}
}

func TestFindServiceTakesTheInnermostRange(t *testing.T) {
	const added = `
services:
  - {addresses: 203.0.113.2, persona: debian, ports: {"*": raw, 20-30: telnet, 0x50: ssh}}
  - {addresses: 203.0.113.2, persona: debian, ports: {24-26: modbus, 65000-65535: mysql}}
`
	deployment := parseExample(t, strings.Replace(string(ExampleFile), "\nservices:\n", added, 1))
	for target, expected := range map[string]string{
		"203.0.113.0:22": "ssh", "203.0.113.15:25": "smtp", "[::ffff:203.0.113.1]:22": "ssh",
		"203.0.113.16:22": "", "203.0.113.1:23": "", "[2001:db8::1]:22": "",
		"203.0.113.2:1": "raw", "203.0.113.2:19": "raw", "203.0.113.2:20": "telnet", "203.0.113.2:22": "ssh", "203.0.113.2:24": "modbus",
		"203.0.113.2:25": "smtp", "203.0.113.2:30": "telnet", "203.0.113.2:31": "raw", "203.0.113.2:80": "ssh", "203.0.113.2:65535": "mysql",
	} {
		if endpoint, ok := deployment.FindService(netip.MustParseAddrPort(target)); endpoint.Protocol != expected || ok != (expected != "") {
			t.Errorf("FindService(%s) = %+v, %t, expected %q", target, endpoint, ok, expected)
		}
	}
}

func TestOperatorsTelnetReplacesTheBuiltInOne(t *testing.T) {
	for definition, expected := range map[string]string{"": "ssh", "protocols: {telnet: {request: {type: line}, reply: {type: line}}}": "telnet"} {
		deployment := parseExample(t, string(ExampleFile)+definition)
		if actual := deployment.GetDecoyProtocol("telnet"); actual != expected || slices.Contains(deployment.ListProtocols(), "telnet") != (definition != "") {
			t.Errorf("with %q, the decoys of telnet have %q among %q, expected %q", definition, actual, deployment.ListProtocols(), expected)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(ExampleFile)
	f.Fuzz(func(t *testing.T, source []byte) {
		if _, err := Parse("d.yaml", source); err != nil && !strings.HasPrefix(err.Error(), "d.yaml:") {
			t.Errorf("error %q does not name the file", err)
		}
	})
}
