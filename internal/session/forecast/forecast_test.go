package forecast

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

const (
	testSlotCost = 5 * time.Millisecond
	testThink    = 700 * time.Millisecond
)

// runScript plays one step for each class, and returns the session with the allowance after each.
func runScript(table *Table, drawThinkTime func() time.Duration, classes ...string) (*Session, []Allowance) {
	s := table.StartSession("ssh", testSlotCost)
	var allowances []Allowance
	for index, class := range classes {
		allowances = append(allowances, s.ObserveStep(Step{Class: class, ThinkTime: drawThinkTime(), IsCommand: true, Cost: time.Duration(index+1) * testSlotCost}))
	}
	return &s, allowances
}

func getFixedThinkTime() time.Duration { return testThink }

// runBenign ends the session thinkTime after its last step.
func runBenign(table *Table, sessionCount int, thinkTime time.Duration, classes ...string) {
	for range sessionCount {
		s, _ := runScript(table, getFixedThinkTime, classes...)
		s.ObserveClose(Step{ThinkTime: thinkTime, Cost: time.Duration(len(classes)+1) * testSlotCost})
	}
}

func runEscalating(table *Table, drawThinkTime func() time.Duration, classes ...string) {
	s, _ := runScript(table, drawThinkTime, append(classes, "trigger")...)
	s.ObserveEscalation()
}

// getAllowances returns those of a session that is not sampled.
func getAllowances(table *Table, classes ...string) []Allowance {
	table.sessionCount = 0
	_, allowances := runScript(table, getFixedThinkTime, classes...)
	return allowances
}

func TestReplayWaitsForTheContextThatATriggerMayFollow(t *testing.T) {
	table, script := &Table{}, []string{"uname", "free", "mktemp", "write"}
	for index, allowance := range getAllowances(table, script...) {
		if allowance.IdleTimeout == NoTimeout {
			t.Errorf("the unknown context %d has no idle timeout", index)
		}
	}
	runBenign(table, 1000, 0, script...)
	allowances := getAllowances(table, script...)
	for index, allowance := range allowances[:3] {
		if expected := (Allowance{maximumDebt, NoTimeout}); allowance != expected {
			t.Errorf("context %d has %+v, expected %+v", index, allowance, expected)
		}
	}
	if timeout := allowances[3].IdleTimeout; timeout == 0 || timeout > testThink/10 {
		t.Errorf("the context that all sessions have left at once has the idle timeout %s", timeout)
	}
}

func TestSessionsThatLingerSpendTheBudgetOfAnEscalation(t *testing.T) {
	const cost = 3 * testSlotCost
	table := &Table{}
	hasTimeout := func() bool { return getAllowances(table, "uname", "write")[1].IdleTimeout != NoTimeout }
	if runBenign(table, int(handoffValue/cost)+1, time.Second, "uname", "write"); hasTimeout() {
		t.Fatal("a context without any trigger still has an idle timeout")
	}
	runEscalating(table, getFixedThinkTime, "uname", "write")
	if runBenign(table, int(handoffValue/cost)-1, time.Second, "uname", "write"); !hasTimeout() {
		t.Fatal("the context has no idle timeout before the value of its handoff is spent")
	}
	if runBenign(table, 1, time.Second, "uname", "write"); hasTimeout() {
		t.Fatal("the context has an idle timeout after that")
	}
}

func TestTriggerWithoutThinkTimeLeavesNoDebtOnItsPath(t *testing.T) {
	var script []string
	for index := range pathLength + 2 {
		script = append(script, fmt.Sprint("program", index))
	}
	table := &Table{}
	runBenign(table, 1000, time.Second, script...)
	for range priorWeight {
		runEscalating(table, func() time.Duration { return 0 }, script...)
	}
	for index, allowance := range getAllowances(table, script...) {
		if isOnPath := index >= 2; (allowance.Debt < time.Millisecond) != isOnPath {
			t.Errorf("context %d of %d allows a debt of %s", index, len(script), allowance.Debt)
		}
	}
}

func TestAllowanceFitsIntoNearlyEveryThinkTime(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for name, drawThinkTime := range map[string]func() time.Duration{
		"log-normal":  func() time.Duration { return time.Duration(float64(testThink) * math.Exp(0.9*random.NormFloat64())) },
		"uniform":     func() time.Duration { return time.Duration(10+random.IntN(40)) * time.Millisecond },
		"exponential": func() time.Duration { return time.Duration(float64(testThink) * random.ExpFloat64()) },
	} {
		const sessionCount = 10_000
		table, lateCount, debtSum, thinkSum := &Table{}, 0, time.Duration(0), time.Duration(0)
		for range sessionCount {
			s, allowances := runScript(table, drawThinkTime, "write")
			thinkTime := drawThinkTime()
			if allowances[0].Debt+allowances[0].IdleTimeout > thinkTime {
				lateCount++
			}
			debtSum, thinkSum = debtSum+allowances[0].Debt, thinkSum+thinkTime
			s.ObserveStep(Step{Class: "trigger", ThinkTime: thinkTime, IsCommand: true})
			s.ObserveEscalation()
		}
		// The exponential distribution has far more short times than the model.
		if limit := map[bool]int{false: 2, true: 5}[name == "exponential"] * sessionCount / 100; lateCount > limit || debtSum < thinkSum/50 {
			t.Errorf("%s: %d triggers precede the end of the replay, expected at most %d; the mean debt is %s", name, lateCount, limit, debtSum/sessionCount)
		}
	}
}

func TestReservationsFollowTriggersOnTheFirstCommand(t *testing.T) {
	table := &Table{}
	needsReservation := func() bool { s := table.StartSession("ssh", testSlotCost); return s.NeedsReservation() }
	if runBenign(table, initialReservationCount-1, 0); !needsReservation() || needsReservation() {
		t.Fatalf("expected exactly %d reservations", initialReservationCount)
	}
	if runEscalating(table, getFixedThinkTime, "uname"); needsReservation() {
		t.Fatal("a trigger on the second command has caused a reservation")
	}
	if runEscalating(table, getFixedThinkTime); !needsReservation() {
		t.Fatal("a trigger on the first command has caused no reservation")
	}
}

func TestSomeSessionsAreReplayedAtOnce(t *testing.T) {
	table, sampledCount := &Table{}, 0
	runBenign(table, 1000, time.Second, "uname")
	for range 10 * samplingInterval {
		if _, allowances := runScript(table, getFixedThinkTime, "uname"); allowances[0] == (Allowance{}) {
			sampledCount++
		}
	}
	if sampledCount != 10 {
		t.Fatalf("%d sessions have no allowance, expected 10", sampledCount)
	}
}

func TestFrequentContextSurvivesUniqueCommands(t *testing.T) {
	table := &Table{}
	runBenign(table, 2000, testThink, "id", "uname")
	for index := range 10 * bucketCount * bucketSize {
		runBenign(table, 1, testThink, fmt.Sprint(index))
		if allowance := getAllowances(table, "id", "uname")[0]; allowance != (Allowance{maximumDebt, NoTimeout}) {
			t.Fatalf("after unique command %d, the allowance is %+v, expected that of a context without triggers", index, allowance)
		}
	}
}

func TestRareTriggerFindsAFollowerWhereOtherSessionsEnd(t *testing.T) {
	for name, closeTime := range map[string]time.Duration{"prompt": lingerTimeout - 1, "lingering": time.Second} {
		table, getThinkTime := &Table{}, func() time.Duration { return 20 * time.Millisecond }
		runScriptOnce := func() Allowance {
			table.sessionCount = 0
			s, allowances := runScript(table, getThinkTime, "show")
			s.ObserveClose(Step{ThinkTime: closeTime, Cost: chargeLimit})
			return allowances[0]
		}
		for range 400 {
			runScriptOnce()
		}
		if timeout := runScriptOnce().IdleTimeout; timeout != lingerTimeout {
			t.Errorf("after 400 %s closes, the idle timeout is %s, expected %s", name, timeout, lingerTimeout)
		}
		for range 400 {
			runScriptOnce()
		}
		if timeout := runScriptOnce().IdleTimeout; (timeout == NoTimeout) != (closeTime > lingerTimeout) {
			t.Errorf("after 800 %s closes, the idle timeout is %s", name, timeout)
		}
	}
}

func TestSpareCPUReplaysAnySessionThatLingers(t *testing.T) {
	table := &Table{}
	runBenign(table, trialCount, 0, "uname", "free")
	for hasSpareCPU, expected := range map[bool]time.Duration{false: NoTimeout, true: lingerTimeout} {
		s := table.StartSession("ssh", testSlotCost)
		if timeout := s.ObserveStep(Step{Class: "uname", HasSpareCPU: hasSpareCPU}).IdleTimeout; timeout != expected {
			t.Errorf("the idle timeout is %s with HasSpareCPU %t, expected %s", timeout, hasSpareCPU, expected)
		}
	}
}

func TestBenignContextAppliesOnlyToItsProtocolAndItsPredecessor(t *testing.T) {
	table := &Table{}
	runBenign(table, 1000, 0, "id", "uname", "exit")
	hasTimeout := func(protocolName string, classes ...string) bool {
		table.sessionCount = 0
		s, allowance := table.StartSession(protocolName, testSlotCost), Allowance{}
		for _, class := range classes {
			allowance = s.ObserveStep(Step{Class: class, ThinkTime: testThink, IsCommand: true})
		}
		return allowance.IdleTimeout != NoTimeout
	}
	if hasTimeout("ssh", "id", "uname") {
		t.Error("the benign context has an idle timeout")
	}
	if !hasTimeout("ssh", "uname") || !hasTimeout("ssh", "uname", "id") || !hasTimeout("ssh", "id", "uname", "w") {
		t.Error("a new context has no idle timeout")
	}
	if !hasTimeout("smtp", "id", "uname") {
		t.Error("the context has no idle timeout in another protocol")
	}
}
