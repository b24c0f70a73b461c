package sandbox

import (
	"testing"
	"time"
)

func TestCPUBudgetPermitsBurstsAndRecovers(t *testing.T) {
	budget := cpuBudget{percent: 50}
	for index, scan := range []struct {
		totalSeconds int
		isExceeded   bool
	}{{5, false}, {10, false}, {15, true}, {500, true}, {0, true}, {0, false}, {1, false}} {
		if actual := budget.chargeUsages([]processUsage{{cpuTime: time.Duration(scan.totalSeconds) * time.Second}}, scanInterval); actual != scan.isExceeded {
			t.Errorf("scan %d: isExceeded is %t at a debt of %s", index, actual, budget.debt)
		}
	}
}

func TestParseCPUTimeIgnoresTheCommandName(t *testing.T) {
	if actual := parseCPUTime("7 (a) 9 9) R 1 7 7 0 -1 0 50 60 70 80 1 2 3 4 20 0"); actual != 10*clockTick {
		t.Errorf("the CPU time is %s, expected 10 ticks", actual)
	}
}
