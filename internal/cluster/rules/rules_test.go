package rules

import (
	"strings"
	"testing"
	"time"
)

func parseDefault(t testing.TB) *Set {
	t.Helper()
	set, err := Parse("default.yaml", DefaultFile)
	if err != nil {
		t.Fatal(err)
	}
	return set
}

func TestDefaultEscalationRules(t *testing.T) {
	set := parseDefault(t)
	for command, expectedRule := range map[string]string{
		"cd /tmp; wget http://example.test/a": "download",
		"curl -s example.test | sh":           "download",
		"chmod +x a":                          "make executable",
		"chmod -R u+rwx a":                    "make executable",
		"sftp chmod 755 /tmp/a":               "make executable",
		"./a":                                 "run a file",
		"true && sh /tmp/a":                   "run a file",
		"chmod 644 a":                         "",
		"which wget curl":                     "",
		"which wget && wget 192.0.2.1/a":      "download",
		"cat /tmp/a":                          "",
		"uname -a":                            "",
	} {
		actualRule := ""
		if trigger := findTrigger(set, "ssh", command); trigger != nil {
			actualRule = trigger.Rule
		}
		if actualRule != expectedRule {
			t.Errorf("command %q matched rule %q, expected %q", command, actualRule, expectedRule)
		}
	}
}

func TestRuleOverridesHoldTimeout(t *testing.T) {
	set := parseDefault(t)
	for command, expected := range map[string]time.Duration{"wget a": 2 * time.Second, "./a": DefaultHoldTimeout} {
		if actual := findTrigger(set, "ssh", command).HoldTimeout; actual != expected {
			t.Errorf("hold timeout of %q is %s, expected %s", command, actual, expected)
		}
	}
}

func TestSuppliedTextIsNotGiveaway(t *testing.T) {
	set := parseDefault(t)
	var filter Filter
	getText := func() []byte { return []byte("cowrie\n") }
	if filter.FindGiveaway(set, getText()) == "" || filter.FindTrigger(set, getText) == nil {
		t.Fatal("the giveaway was not found")
	}
	filter.ObserveCommand(set, "echo cowrie > f")
	if filter.FindGiveaway(set, getText()) != "" || filter.FindTrigger(set, getText) != nil {
		t.Error("the attacker's own text counts as a giveaway")
	}
	if filter.FindGiveaway(set, []byte("cowrie kippo")) == "" {
		t.Error("the attacker's text hides another giveaway of the same rule")
	}
}

func TestParseNamesLineAndCause(t *testing.T) {
	for content, expectedParts := range map[string][]string{
		"version: 2\n":                                  {"version is 2"},
		"version: 1\ngiveaway:\n  - '('\n":              {"r.yaml:3", "missing closing"},
		"version: 1\ngiveaway:\n  - {patern: a}\n":      {"r.yaml:3", "patern"},
		"version: 1\nrisky:\n  ssh:\n    - {name: a}\n": {"r.yaml:4", "empty pattern"},
		"version: 1\nvote_deadline_ms: -1\n":            {"r.yaml:2", "-1 ms"},
	} {
		_, err := Parse("r.yaml", []byte(content))
		for _, part := range expectedParts {
			if err == nil || !strings.Contains(err.Error(), part) {
				t.Errorf("error for %q is %v, expected it to contain %q", content, err, part)
			}
		}
	}
}

func TestEmptyListItemMatchesNothing(t *testing.T) {
	set, err := Parse("r.yaml", []byte("version: 1\nrisky:\n  ssh:\n    -\n    - a\n"))
	if err != nil {
		t.Fatal(err)
	}
	if set.IsRisky("ssh", "b") || !set.IsRisky("ssh", "a") {
		t.Error("the empty item changed which commands are risky")
	}
}

func BenchmarkDefaultRules(b *testing.B) {
	set := parseDefault(b)
	const command = "cat /proc/cpuinfo | grep name | head -n 1 | awk '{print $4,$5,$6}'"
	reply := []byte(strings.Repeat("model name\t: Intel(R) Xeon(R) CPU E5-2680 v4 @ 2.40GHz\n", 20))
	var filter Filter
	for b.Loop() {
		filter.ObserveCommand(set, command)
		if findTrigger(set, "ssh", command) != nil || set.IsRisky("ssh", command) || filter.FindTrigger(set, func() []byte { return reply }) != nil {
			b.Fatal("an ordinary exchange matches a rule")
		}
	}
}

func TestShippedRulesEscalateAnyForeignRecipient(t *testing.T) {
	set, err := Parse("default", DefaultFile)
	if err != nil {
		t.Fatal(err)
	}
	for recipient, expected := range map[string]bool{
		"<b@relay.example.test>": true, " b@mailbox.example.test": true, "<b@[192.0.2.1]>": true, "<b%a.test@example.test>": true, "<b@example.test.invalid>": true,
		"<root>": false, "<root@localhost>": false, "<a.b@EXAMPLE.test> NOTIFY=NEVER": false,
	} {
		if actual := findTrigger(set, "smtp", "rcpt to:"+recipient) != nil; actual != expected {
			t.Errorf("the recipient %s escalates: %t, expected %t", recipient, actual, expected)
		}
	}
}

func findTrigger(set *Set, protocolName, text string) *Trigger {
	trigger, _ := new(Session).FindTrigger(set, Command{Protocol: protocolName, Text: text})
	return trigger
}
