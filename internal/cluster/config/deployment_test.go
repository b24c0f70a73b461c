package config

import (
	"bytes"
	"fmt"
	"net/netip"
	"reflect"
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

func TestFindService(t *testing.T) {
	deployment := parseExample(t, string(ExampleFile))
	for target, expected := range map[string]string{
		"203.0.113.0:22": "ssh", "203.0.113.15:25": "smtp", "[::ffff:203.0.113.1]:22": "ssh",
		"203.0.113.16:22": "", "203.0.113.1:23": "", "[2001:db8::1]:22": "",
	} {
		if _, protocol, ok := deployment.FindService(netip.MustParseAddrPort(target)); protocol != expected || ok != (expected != "") {
			t.Errorf("FindService(%s) = %q, %t, expected %q", target, protocol, ok, expected)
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
