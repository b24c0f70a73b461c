package control

import (
	"maps"
	"time"

	"decoysplice/internal/cluster/config"
)

// ChangeTimes holds when an operator set each part of the settings, in Unix nanoseconds. A restore
// takes the later of two changes of one part. An earlier release recorded no time, which counts as 0.
type ChangeTimes struct {
	Inventory int64 `json:"inventory,omitempty"`
	Rules     int64 `json:"rules,omitempty"`
	// Drain is never modified.
	Drain map[string]int64 `json:"drain,omitempty"`
}

// addChange returns t with the parts that change sets. deployment is the resulting inventory.
func (t ChangeTimes) addChange(change Change, deployment *config.Deployment, now time.Time) ChangeTimes {
	if change.Inventory != nil {
		t.Inventory = max(t.Inventory+1, now.UnixNano())
	}
	if change.Rules != nil {
		t.Rules = max(t.Rules+1, now.UnixNano())
	}
	t.Drain = selectDrains(t.Drain, deployment)
	for name := range change.Drain {
		t.Drain[name] = max(t.Drain[name]+1, now.UnixNano())
	}
	return t
}

// mergeChanges takes the changes in own, whose times are t. It returns those that no change with
// the times other has superseded, and other with their times.
func (t ChangeTimes) mergeChanges(own Lineage, other ChangeTimes) (Lineage, ChangeTimes) {
	if own.HasInventory = own.HasInventory && t.Inventory >= other.Inventory; own.HasInventory {
		other.Inventory = t.Inventory
	}
	if own.HasRules = own.HasRules && t.Rules >= other.Rules; own.HasRules {
		other.Rules = t.Rules
	}
	own.Drain, other.Drain = maps.Clone(own.Drain), maps.Collect(maps.All(other.Drain))
	for name := range own.Drain {
		if t.Drain[name] < other.Drain[name] {
			delete(own.Drain, name)
		} else {
			other.Drain[name] = t.Drain[name]
		}
	}
	return own, other
}
