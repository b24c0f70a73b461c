package control

import (
	"bytes"
	"crypto/x509"
	"slices"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
)

// An earlier release recorded neither revisions nor ancestors.
func TestRestoreOrdersTheLineagesOfAnEarlierRelease(t *testing.T) {
	t.Parallel()
	deployment, err := config.Parse("decoysplice.yaml", config.ExampleFile)
	testenv.RequireNoError(t, err)
	deployment.Rules = ""
	initial, err := ReadSettings(deployment)
	testenv.RequireNoError(t, err)
	cached := initial
	cached.Version, cached.Lineage, cached.Drained = 3000, Lineage{ID: "cached", RestoredVersion: 2000}, []string{"proxy-2"}
	// The first is a backup from before the erasure, the second a change after another erasure.
	for version, expected := range map[int64][]string{2000: {"proxy-2"}, 4000: nil} {
		stored := initial
		stored.Version, stored.Lineage = version, Lineage{ID: "stored", Drain: map[string]bool{"proxy-2": false}}
		actual, err := stored.RestoreFrom(cached, deployment, time.Unix(5000, 0))
		if err != nil || !slices.Equal(actual.Drained, expected) {
			t.Errorf("stored version %d: drained = %q, error = %v, expected %q", version, actual.Drained, err, expected)
		}
	}
}

// No node has received the stored change. The cached one was made on controllers that lacked it.
func TestRestoreTakesTheLaterChangeOfEachPart(t *testing.T) {
	t.Parallel()
	deployment, err := config.Parse("decoysplice.yaml", config.ExampleFile)
	testenv.RequireNoError(t, err)
	deployment.Rules = ""
	initial, err := ReadSettings(deployment)
	testenv.RequireNoError(t, err)
	applyChange := func(current Settings, change Change, unixTime int64) Settings {
		next, err := change.BuildSettings(current, deployment, time.Unix(unixTime, 0))
		testenv.RequireNoError(t, err)
		next.AddRevision(current, change, &x509.Certificate{})
		return next
	}
	buildSettings := func(lineageID, label string, drain map[string]bool, unixTime int64) Settings {
		start, comment := initial, []byte("# "+label+"\n")
		start.Version, start.Lineage.ID = 1, lineageID
		return applyChange(start, Change{Inventory: slices.Concat(deployment.Source, comment), Rules: slices.Concat(initial.Rules, comment), Drain: drain}, unixTime)
	}
	for name, c := range map[string]struct {
		storedLineageID string
		storedTime      int64
		expectedDrains  []string
	}{
		"earlier change in a backup":      {"cached", 2000, []string{"proxy-2", "proxy-3"}},
		"later change in a backup":        {"cached", 4000, []string{"proxy-3"}},
		"earlier change after an erasure": {"stored", 2000, []string{"proxy-2", "proxy-3"}},
		"later change after an erasure":   {"stored", 4000, []string{"proxy-3"}},
	} {
		cached := buildSettings("cached", "cached", map[string]bool{"proxy-2": true}, 3000)
		stored := buildSettings(c.storedLineageID, "stored", map[string]bool{"proxy-2": false, "proxy-3": true}, c.storedTime)
		expected := stored
		if c.storedTime < cached.Version {
			expected = cached
		}
		actual, err := stored.RestoreFrom(cached, deployment, time.Unix(5000, 0))
		hasRules, hasInventory := bytes.Equal(actual.Rules, expected.Rules), bytes.Equal(actual.Inventory, expected.Inventory)
		if err != nil || !slices.Equal(actual.Drained, c.expectedDrains) || !hasRules || !hasInventory {
			t.Errorf("%s: drained = %q, expected %q; later rules: %t, later inventory: %t, error = %v", name, actual.Drained, c.expectedDrains, hasRules, hasInventory, err)
		}
	}
}
