package rules

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
)

func TestActionsScopesAndRates(t *testing.T) {
	set, err := Parse("r.yaml", []byte(`version: 1
escalate:
  ssh:
    - {name: seen, pattern: wget, action: tag, personas: [web]}
    - {name: secret, pattern: shadow, action: alert, rate: 1/m}
    - {name: never, pattern: wget, sources: [192.0.2.0/24], except_sources: [192.0.2.9], rate: 0/d}
    - {name: bot, pattern: wget, rate: 2/h, rate_per_source: 1/h}
    - {name: other, pattern: 'wget|chmod'}
`))
	testenv.RequireNoError(t, err)
	var limiter Limiter
	for _, step := range []struct {
		minute                              int
		source, persona, commands, expected string
	}{
		{0, "192.0.2.1", "db", "wget,wget", "never limited; kept"},
		{1, "::ffff:192.0.2.1", "db", "wget,chmod", "never limited; other; kept"},
		{2, "192.0.2.9", "web", "wget,wget", "seen tagged; bot; bot; "},
		{3, "192.0.2.9", "db", "wget", "bot limited; kept"},
		{4, "198.18.0.1", "db", "wget,shadow,shadow", "bot; secret alerted; "},
		{4, "198.18.0.2", "db", "shadow", "secret limited; "},
		{59, "198.18.0.2", "db", "wget", "bot limited; kept"},
		{60, "192.0.2.9", "db", "wget,shadow", "bot; secret alerted; "},
	} {
		var session Session
		var actual string
		for text := range strings.SplitSeq(step.commands, ",") {
			command := Command{Text: text, Protocol: "ssh", Persona: step.persona, Source: netip.MustParseAddr(step.source), Time: time.Unix(int64(60*step.minute), 0), Limiter: &limiter}
			trigger, refusals := session.FindTrigger(set, command)
			for _, match := range append(session.FindTags(set, command), refusals...) {
				actual += fmt.Sprintf("%s %s; ", match.Rule, match.Outcome)
			}
			if trigger != nil {
				actual += trigger.Rule + "; "
			}
		}
		if session.GetUnsupportedTrigger(set) == nil {
			actual += "kept"
		}
		if actual != step.expected {
			t.Errorf("%+v gives %q", step, actual)
		}
	}
}

func TestInvalidActionsAndLimitsAreRefused(t *testing.T) {
	for content, expected := range map[string]string{
		"escalate: {ssh: [{pattern: a, action: vote}]}":     "expected escalate, tag or alert",
		"escalate: {ssh: [{pattern: a, rate: 10}]}":         "such as 10/h",
		"escalate: {ssh: [{pattern: a, sources: [a]}]}":     "CIDR prefix",
		"escalate: {ssh: [{pattern: a, personas: [mail]}]}": "unknown persona",
		"risky: {ssh: [{pattern: a, rate: 1/h}]}":           "only the rules under escalate",
		"giveaway: [{pattern: a, action: tag}]":             "only the rules under escalate",
	} {
		set, err := Parse("r.yaml", []byte("version: 1\n"+content))
		if err == nil {
			err = set.CheckNames([]string{"ssh"}, []string{"web"})
		}
		if !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("%s gives the error %v, expected %q", content, err, expected)
		}
	}
}
