package control

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
)

// buildInventory has one front machine for each letter of cells, which names its cell. An s is a shared agent, and a space is no node.
func buildInventory(cells string) []byte {
	sections := map[string]string{}
	for index, letter := range cells {
		for port, section := range []string{"proxies", "captures", "agents"} {
			cell := strings.Replace(string(letter), "s", config.SharedCell, 1)
			if letter != ' ' && (letter != 's' || section == "agents") {
				sections[section] += fmt.Sprintf("{name: %s-%d, cell: %s, address: '10.0.1.%[2]d:74%[4]d0'},", section, index+1, cell, port)
			}
		}
	}
	return fmt.Appendf(nil, `{version: 1, personas: {p: p.yaml}, services: [{addresses: 100.64.0.1, persona: p, ports: {22: ssh}}],
  controllers: [{name: controller, address: '10.0.0.1:7400'}], switches: [{name: w, address: '10.0.0.2:7400', uplink: eth0}],
  proxies: [%s], captures: [%s], agents: [%s]}`, sections["proxies"], sections["captures"], sections["agents"])
}

type cellSettings struct {
	Settings
	now time.Time
}

func (s *cellSettings) applyChange(change Change) error {
	previous, err := s.ParseInventory(config.FileName)
	if err != nil {
		return err
	}
	next, err := change.BuildSettings(s.Settings, previous, s.now)
	if err == nil {
		s.Settings = next
	}
	return err
}

func newCellSettings(cells string) *cellSettings {
	return &cellSettings{Settings: Settings{Inventory: compressBytes(buildInventory(cells)), Rules: []byte("version: 1")}, now: time.Now()}
}

func TestCellsAreAddedAndMergedButNeverDivided(t *testing.T) {
	for _, test := range []struct{ previous, next, expectedError string }{
		{"aaa", "aaabbb", ""},
		{"aaabbb", "aaaaaa", ""},
		{"aaabbb", "cccbbb", ""},
		{"aaabbb", "aaabbbsss", ""},
		{"aaaaaa", "aaabbb", `the cell "a" would be divided`},
		{"aaabbb", "aaaabb", `the cell "b" would be divided`},
		{"aaas", "aaaa", "agents-4 is shared and cannot join"},
		{"aaa", "aaab", `captures are on 1 machine, expected at least 2: every record is stored on two machines of cell "b"`},
		{"aaabbb", "aaa", "would be removed within return_ttl"},
	} {
		err := newCellSettings(test.previous).applyChange(Change{Inventory: buildInventory(test.next)})
		if (err == nil) != (test.expectedError == "") || err != nil && !strings.Contains(err.Error(), test.expectedError) {
			t.Errorf("the change from %s to %s gives the error %v, expected %q", test.previous, test.next, err, test.expectedError)
		}
	}
}

func TestDrainedCellKeepsItsVisitsForReturnTTL(t *testing.T) {
	s := newCellSettings("aaabbb")
	testenv.RequireNoError(t, s.applyChange(Change{Drain: map[string]bool{"b": true}}))
	deployment, err := s.ParseInventory(config.FileName)
	testenv.RequireNoError(t, err)
	if former := s.ListFormerOwners(s.now); len(former) != 1 || len(former[0].Cells) != 2 || len(deployment.ListVisitOwners().Cells) != 1 {
		t.Errorf("the owners change from %v to %v, expected from 2 cells to 1", former, deployment.ListVisitOwners())
	}
	if s.applyChange(Change{Drain: map[string]bool{"a": true}}) == nil {
		t.Error("both cells are drained")
	}
	if s.applyChange(Change{Inventory: buildInventory("aaa")}) == nil {
		t.Error("the owners of the drained cell's visits were removed")
	}
	s.now = s.now.Add(deployment.ReturnTTL + time.Second)
	testenv.RequireNoError(t, s.applyChange(Change{Inventory: buildInventory("aaa")}))
	if len(s.Drained) > 0 {
		t.Errorf("%q is still drained", s.Drained)
	}
}

func TestOwnersOfVisitsAreSharedAgentsIfThereAreEnough(t *testing.T) {
	for cells, expected := range map[string][]string{
		"aaas":            {"agents-1 agents-2 agents-3 agents-4"},
		"aasss":           {"agents-3 agents-4 agents-5"},
		"aaabbss":         {"agents-1 agents-2 agents-3", "agents-4 agents-5 proxies-4 proxies-5"},
		"aabbccssss":      {"agents-7 agents-8 agents-9 agents-10"},
		"aabbsssssssssss": {"agents-5 agents-6 agents-7 agents-8 agents-9", "agents-10 agents-11 agents-12 agents-13 agents-14 agents-15"},
	} {
		deployment, err := config.Parse(config.FileName, buildInventory(cells))
		testenv.RequireNoError(t, err)
		var groups []string
		for _, group := range deployment.ListVisitOwners().ListGroups() {
			groups = append(groups, strings.Join(group.ListNames(), " "))
		}
		if !slices.Equal(groups, expected) {
			t.Errorf("%s has the groups %q, expected %q", cells, groups, expected)
		}
	}
}
