package control

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
)

func TestSettingsKeepTheFormerOwnersOfVisits(t *testing.T) {
	previous, err := config.Parse(config.FileName, config.ExampleFile)
	testenv.RequireNoError(t, err)
	previous.Rules = ""
	settings, err := ReadSettings(previous)
	testenv.RequireNoError(t, err)
	inventory, now := bytes.ReplaceAll(config.ExampleFile, []byte("agent-1"), []byte("agent-9")), time.Now()
	settings, err = Change{Inventory: inventory}.BuildSettings(settings, previous, now)
	testenv.RequireNoError(t, err)
	next, err := config.Parse(config.FileName, inventory)
	testenv.RequireNoError(t, err)
	settings, err = Change{}.BuildSettings(settings, next, now)
	testenv.RequireNoError(t, err)

	if listed := settings.ListFormerOwners(now.Add(previous.ReturnTTL)); len(listed) != 1 || !listed[0].IsEqual(previous.ListVisitOwners()) {
		t.Errorf("the former owners are %v, expected %v", listed, previous.ListVisitOwners())
	}
	if listed := settings.ListFormerOwners(now.Add(24 * time.Hour)); len(listed) != 0 {
		t.Errorf("the former owners are %v after a day, expected none", listed)
	}
}

func TestAMajorityOfAVisitsOwnersCannotBeRemovedWithinReturnTTL(t *testing.T) {
	initial, err := config.Parse(config.FileName, config.ExampleFile)
	testenv.RequireNoError(t, err)
	initial.Rules = ""
	settings, err := ReadSettings(initial)
	testenv.RequireNoError(t, err)
	withoutOne, now := bytes.ReplaceAll(config.ExampleFile, []byte("agent-1"), []byte("agent-8")), time.Now()
	withoutTwo := Change{Inventory: bytes.ReplaceAll(withoutOne, []byte("agent-2"), []byte("agent-9"))}
	if _, err := withoutTwo.BuildSettings(settings, initial, now); err == nil {
		t.Error("two agents were removed at once")
	}
	_, err = Change{Inventory: withoutTwo.Inventory, UnusedOwners: []string{"agent-1", "agent-2"}}.BuildSettings(settings, initial, now)
	testenv.RequireNoError(t, err)
	settings, err = Change{Inventory: withoutOne}.BuildSettings(settings, initial, now)
	testenv.RequireNoError(t, err)
	reduced, err := config.Parse(config.FileName, withoutOne)
	testenv.RequireNoError(t, err)
	if _, err := withoutTwo.BuildSettings(settings, reduced, now.Add(initial.ReturnTTL-time.Second)); err == nil {
		t.Error("two agents were removed within return_ttl")
	}
	_, err = withoutTwo.BuildSettings(settings, reduced, now.Add(initial.ReturnTTL+time.Second))
	testenv.RequireNoError(t, err)
}

// parseWithAgents returns the example with its first agentCount agents, after replacements.
func parseWithAgents(t *testing.T, agentCount int, replacements ...string) *config.Deployment {
	source, _, _ := strings.Cut(string(config.ExampleFile), fmt.Sprint("  - name: agent-", agentCount+1))
	deployment, err := config.Parse(config.FileName, []byte(strings.NewReplacer(replacements...).Replace(source)))
	testenv.RequireNoError(t, err)
	deployment.Rules = ""
	return deployment
}

func TestBothHoldersOfAFileCannotBeRemovedWithinReturnTTL(t *testing.T) {
	initial := parseWithAgents(t, 2) // Its witnesses are switch-1, proxy-3 and controller-1.
	settings, err := ReadSettings(initial)
	testenv.RequireNoError(t, err)
	for _, test := range []struct {
		replacements []string
		isAccepted   bool
	}{
		{[]string{"agent-1", "agent-8"}, true},
		{[]string{"agent-1", "agent-8", "agent-2", "agent-9"}, false},
		{[]string{"agent-1", "agent-8", "switch-1", "switch-9"}, false},
	} {
		_, err := Change{Inventory: parseWithAgents(t, 2, test.replacements...).Source}.BuildSettings(settings, initial, time.Now())
		if (err == nil) != test.isAccepted {
			t.Errorf("%+v: the error is %v", test, err)
		}
	}
}

func TestOwnersOfAnEarlierReleaseBecomeFormerOwners(t *testing.T) {
	for agentCount, expectedChange := range map[int]bool{1: true, 2: false, 3: false} {
		settings, err := ReadSettings(parseWithAgents(t, agentCount))
		testenv.RequireNoError(t, err)
		settings.Inventory = compressBytes(parseWithAgents(t, agentCount).Source)
		earlier, err := settings.ParseInventory(config.FileName)
		testenv.RequireNoError(t, err)
		next, isNeeded, err := settings.UpgradeOwnerRule(earlier, time.Now())
		if err != nil || isNeeded != expectedChange {
			t.Fatalf("with %d agents, isNeeded is %t and the error is %v", agentCount, isNeeded, err)
		}
		state, err := State{Settings: settings, Deployment: earlier}.applyUpdate(Update{Settings: &next})
		testenv.RequireNoError(t, err)
		if former := state.ListFormerOwners(time.Now()); isNeeded && (len(former) != 1 || len(former[0].ListNames()) != 1 || len(state.Deployment.ListVisitOwners().ListNames()) != 3) {
			t.Errorf("the owners change from %v to %v, expected from one to three", former, state.Deployment.ListVisitOwners())
		}
		if _, isNeeded, _ := state.UpgradeOwnerRule(state.Deployment, time.Now()); isNeeded {
			t.Errorf("with %d agents, the upgrade is repeated", agentCount)
		}
	}
}

func TestRaisedReturnTTLExtendsOnlyUnexpiredFormerOwners(t *testing.T) {
	previous, raised, now := &config.Deployment{ReturnTTL: time.Minute}, &config.Deployment{ReturnTTL: 24 * time.Hour}, time.Now()
	unexpired := FormerOwners{ExpiryTime: now.Add(formerOwnersMargin + time.Second)}
	settings := Settings{FormerOwners: []FormerOwners{{ExpiryTime: now.Add(formerOwnersMargin - time.Second)}, unexpired}}
	settings.FormerOwners = settings.extendFormerOwners(previous, raised, now)
	if listed := settings.ListFormerOwners(now.Add(23 * time.Hour)); len(listed) != 1 || !listed[0].ExpiryTime.Equal(unexpired.ExpiryTime) {
		t.Errorf("the former owners are %v, expected %v", listed, unexpired)
	}
}

func TestRestoredReturnTTLDoesNotExtendFormerOwners(t *testing.T) {
	high, low, now := &config.Deployment{ReturnTTL: 24 * time.Hour}, &config.Deployment{ReturnTTL: time.Hour}, time.Now()
	settings := Settings{FormerOwners: []FormerOwners{{ExpiryTime: now.Add(formerOwnersMargin + low.ReturnTTL)}}}
	for range 3 {
		settings.FormerOwners = settings.extendFormerOwners(low, high, now)
		settings.FormerOwners = settings.extendFormerOwners(high, low, now)
	}
	if actual, expected := settings.FormerOwners[0].Extension, high.ReturnTTL-low.ReturnTTL; actual != expected {
		t.Errorf("Extension is %s, expected %s", actual, expected)
	}
}

func TestOwnersEpochChangesOnlyWithTheOwners(t *testing.T) {
	previous, err := config.Parse(config.FileName, config.ExampleFile)
	testenv.RequireNoError(t, err)
	previous.Rules = ""
	initial, err := ReadSettings(previous)
	testenv.RequireNoError(t, err)
	inventory, now := bytes.ReplaceAll(config.ExampleFile, []byte("agent-1"), []byte("agent-9")), time.Now()
	changed, err := Change{Inventory: inventory}.BuildSettings(initial, previous, now)
	testenv.RequireNoError(t, err)
	next, err := config.Parse(config.FileName, inventory)
	testenv.RequireNoError(t, err)
	later, err := Change{}.BuildSettings(changed, next, now.Add(2*config.VisitOutageLimit))
	testenv.RequireNoError(t, err)
	if first, second, third := initial.GetOwnersEpoch(), changed.GetOwnersEpoch(), later.GetOwnersEpoch(); !first.Precedes(second) || !first.Precedes(third) || second.Precedes(third) {
		t.Errorf("the epochs are %v, %v and %v, expected that only the first precedes another", first, second, third)
	}
}
