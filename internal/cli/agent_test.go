package cli

import (
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/protocol/generic"
)

func TestAgentRejectsSettingsThatNeedRestart(t *testing.T) {
	parseExample := func() *config.Deployment {
		deployment, err := config.Parse(config.FileName, config.ExampleFile)
		testenv.RequireNoError(t, err)
		deployment.Protocols = map[string]generic.Framing{"custom": {}}
		return deployment
	}
	for name, current := range map[string]struct {
		change     func(*config.Deployment)
		isRejected bool
	}{
		"drained decoy": {change: func(d *config.Deployment) { d.Agents[0].Hosts[0].Decoys[0].Drained = true }},
		"new protocol":  {change: func(d *config.Deployment) { d.Protocols["other"] = generic.Framing{Greeting: true} }},
		"host":          {change: func(d *config.Deployment) { d.Agents[0].Hosts[0].Port++ }},
		"framing":       {change: func(d *config.Deployment) { d.Protocols["custom"] = generic.Framing{Greeting: true} }, isRejected: true},
		"return_ttl":    {change: func(d *config.Deployment) { d.ReturnTTL++ }},
	} {
		initial, next := parseExample(), parseExample()
		current.change(next)
		if err := checkAgentSettings(initial, next); (err != nil) != current.isRejected {
			t.Errorf("%s: the error is %v, expected one: %t", name, err, current.isRejected)
		}
	}
}
