package control

import (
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
