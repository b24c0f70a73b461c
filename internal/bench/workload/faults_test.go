package workload

import (
	"reflect"
	"testing"
)

func TestRandomFaults(t *testing.T) {
	const faultCount, expectedKindCount = 120, 24
	w := &Workload{WarmupSeconds: 30, DurationSeconds: 240}
	for seed := range uint64(50) {
		faults := w.drawFaults(faultCount, seed)
		if !reflect.DeepEqual(faults, w.drawFaults(faultCount, seed)) || reflect.DeepEqual(faults, w.drawFaults(faultCount, seed+1)) {
			t.Fatalf("seed %d does not determine the schedule", seed)
		}
		kinds, roleEnds, erasureEnd := map[[2]string]bool{}, map[string]float64{}, 0.0
		for _, fault := range faults {
			end := fault.AtSeconds + *fault.ForSeconds
			if fault.AtSeconds < max(w.WarmupSeconds, roleEnds[fault.Role]) || end < fault.AtSeconds || end > w.WarmupSeconds+w.DurationSeconds {
				t.Fatalf("seed %d: %+v ends at %v s, outside the window or during another fault of its role", seed, fault, end)
			}
			if fault.Action == FaultEmptyDiskRestart && fault.Role == RoleLog {
				if fault.Count != 1 || fault.AtSeconds < erasureEnd+repairSeconds {
					t.Fatalf("seed %d: %+v can erase both copies of a record", seed, fault)
				}
				erasureEnd = end
			}
			kinds[[2]string{fault.Action, fault.Role}], roleEnds[fault.Role] = true, end
		}
		if len(faults) != faultCount || len(kinds) != expectedKindCount {
			t.Errorf("seed %d: %d faults of %d kinds, expected %d of %d", seed, len(faults), len(kinds), faultCount, expectedKindCount)
		}
	}
}
