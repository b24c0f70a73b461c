package lab

import (
	"strings"
	"testing"
)

func parseHostOptions(texts ...string) Options {
	options := Options{CheapCounts: map[string]int{"ssh": 6}, FullCount: 4}
	for _, text := range texts {
		options.Hosts = append(options.Hosts, ParseHost(text))
	}
	return options.applyDefaults()
}

const trustedHost = "a=switch,proxy,capture,controller"

func TestDecoysRunOnlyOnHostsOfTheirTier(t *testing.T) {
	_, deployment := planLab(parseHostOptions(trustedHost, "cheap1=cheap", "full1=full", "full2=full"))
	for _, agent := range deployment.Agents {
		if len(agent.Hosts) == 0 {
			t.Errorf("machine %s has no decoy host", agent.Machine)
		}
		for _, host := range agent.Hosts {
			if !strings.HasPrefix(agent.Machine, string(host.Decoys[0].Tier)) {
				t.Errorf("machine %s runs %s", agent.Machine, host.Name)
			}
		}
	}
}

func TestMissingTierIsRejected(t *testing.T) {
	if err := parseHostOptions(trustedHost, "b=cheap").validate(); err == nil || !strings.Contains(err.Error(), `"full"`) {
		t.Errorf("the error is %v, expected one that names the tier full", err)
	}
}
