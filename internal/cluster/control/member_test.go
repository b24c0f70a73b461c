package control

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/flowtable"
	"decoysplice/internal/cluster/rules"
)

func buildState(t *testing.T, version int64) State {
	t.Helper()
	settings := Settings{Version: version, Inventory: compressBytes(config.ExampleFile), Rules: rules.DefaultFile}
	deployment, err := settings.ParseInventory("d.yaml")
	if err != nil {
		t.Fatal(err)
	}
	table := flowtable.Compile(deployment, nil, nil)
	table.Version = flowtable.Version{Settings: version, Membership: 3}
	return State{Settings: settings, Deployment: deployment, Table: table}
}

func TestStaleUpdateIsIgnoredAfterRestart(t *testing.T) {
	path, current := filepath.Join(t.TempDir(), CacheFileName), buildState(t, 5)
	if err := saveState(path, current); err != nil {
		t.Fatal(err)
	}
	restored, err := restoreState(path, buildState(t, 0))
	if err != nil {
		t.Fatal(err)
	}
	for _, version := range []flowtable.Version{{Settings: 4, Membership: 99}, {Settings: 5, Membership: 2}} {
		stale := buildState(t, 4)
		stale.Table.Version = version
		if next, err := restored.applyUpdate(Update{Settings: &stale.Settings, Table: &stale.Table}); err != nil || next.getReport() != current.getReport() {
			t.Errorf("table %s led to %v, %v, expected %v", version, next.getReport(), err, current.getReport())
		}
	}
}

func TestDamagedCacheFallsBackToFiles(t *testing.T) {
	path := filepath.Join(t.TempDir(), CacheFileName)
	for _, content := range []string{"{", `{"format_version": 2}`, `{"format_version": 1, "settings": {"version": 9}}`} {
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		if state, err := restoreState(path, buildState(t, 0)); err == nil || state.Version != 0 {
			t.Errorf("cache %q gives version %d, error %v", content, state.Version, err)
		}
	}
}

func TestInvalidChangesAreRejected(t *testing.T) {
	state := buildState(t, 1)
	for cause, change := range map[string]Change{
		`unknown key "escalat"`:      {Rules: []byte("version: 1\nescalat: {}")},
		`unknown protocol "telnet"`:  {Rules: []byte("version: 1\nescalate: {telnet: [a]}")},
		"services has 0 entries":     {Inventory: []byte("version: 1")},
		"keeps 0 of 3 controllers":   {Inventory: []byte(strings.ReplaceAll(string(config.ExampleFile), ":7400", ":7300"))},
		"expected at most 1048576":   {Rules: make([]byte, maxSettingsSize)},
		"no proxy or decoy":          {Drain: map[string]bool{"capture-1": true}},
		"all proxies would be drain": {Drain: map[string]bool{"proxy-1": true, "proxy-2": true, "proxy-3": true}},
	} {
		if _, err := change.BuildSettings(state.Settings, state.Deployment, time.Now()); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("error = %v, expected %q", err, cause)
		}
	}
}

func TestDrainMarksDecoysAndForgetsRemovedNames(t *testing.T) {
	state := buildState(t, 100)
	state.Drained = []string{"cheap-1", "proxy-1", "proxy-9"}
	next, err := Change{Drain: map[string]bool{"full-1": true, "cheap-1": false}}.BuildSettings(state.Settings, state.Deployment, time.Unix(0, 0))
	if err != nil || next.Version != 101 || !slices.Equal(next.Drained, []string{"full-1", "proxy-1"}) {
		t.Fatalf("version = %d, drained = %q, error = %v", next.Version, next.Drained, err)
	}
	deployment, err := next.ParseInventory("d.yaml")
	if err != nil {
		t.Fatal(err)
	}
	for decoy := range deployment.AllDecoys() {
		if decoy.Drained != (decoy.Name == "full-1") {
			t.Errorf("%s has drained = %t", decoy.Name, decoy.Drained)
		}
	}
}
