package control

import (
	"bytes"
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
