package pace

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"gonum.org/v1/gonum/stat"

	"decoysplice/internal/persona"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

func newExec(command string) protocol.Message {
	return protocol.Message{Kind: shell.KindExec, Flags: protocol.Submit, Command: command}
}

func TestClassifyCountsProcesses(t *testing.T) {
	for command, expected := range map[string]string{
		"echo 'a|b' $((1+2)) # c; d": "exec",
		"A=1 /bin/uname -a":          "exec +program uname",
		"id; w 2>&1":                 "exec +fork +program id +program w +redirect",
		"echo a | wc -l":             "exec +fork +pipe +program wc",
		"ps | wc; id":                "exec +fork +program ps +pipe +concurrent wc +program id",
		`echo "$(date)" done`:        "exec +fork +program date",
		"sleep 9 & cd /tmp":          "exec +fork +background",
	} {
		if actual := Classify("ssh", newExec(command)); actual != expected {
			t.Errorf("%q has the class %q, expected %q", command, actual, expected)
		}
	}
}

// drawMachineLatency simulates a machine with concurrent pipelines and lognormal noise.
func drawMachineLatency(random *rand.Rand, command string, slowdown float64) time.Duration {
	costs := map[string]float64{"lscpu": 9000, "ps": 3000, "awk": 1200}
	microseconds := 2000.0
	for pipeline := range strings.SplitSeq(command, ";") {
		slowest := 0.0
		for stage := range strings.SplitSeq(pipeline, "|") {
			if name := strings.Fields(stage)[0]; name != "echo" {
				microseconds, slowest = microseconds+400, max(slowest, 900+costs[name])
			}
		}
		microseconds += slowest
	}
	return time.Duration(microseconds * slowdown * math.Exp(0.3*random.NormFloat64()) * float64(time.Microsecond))
}

var (
	probedCommands   = []string{"echo", "id", "lscpu", "ps aux", "awk 1", "id; id", "cat a | wc", "ps | awk 1", "echo | wc | wc"}
	unprobedCommands = []string{"lscpu | awk 1", "ps aux | wc; id", "uname; uname | wc"}
)

func measureDistance(model *Model, random *rand.Rand, commands []string, slowdown float64) float64 {
	var drawn, actual []float64
	for range 2000 {
		for _, command := range commands {
			drawn = append(drawn, float64(model.Draw("ssh", newExec(command))))
			actual = append(actual, float64(drawMachineLatency(random, command, slowdown)))
		}
	}
	slices.Sort(drawn)
	slices.Sort(actual)
	return stat.KolmogorovSmirnov(drawn, nil, actual, nil)
}

func TestDrawsFollowTheMachine(t *testing.T) {
	const distanceLimit, slowdown = 0.1, 2.5
	random, latencies := rand.New(rand.NewPCG(1, 2)), map[string]persona.Samples{}
	for range 25 {
		for _, command := range probedCommands {
			class := Classify("ssh", newExec(command))
			latencies[class] = append(latencies[class], drawMachineLatency(random, command, 1).Microseconds())
		}
	}
	model := New(&persona.Persona{Latencies: map[string]map[string]persona.Samples{"ssh": latencies}})
	expectMatch := func(state string, slowdown float64) {
		for _, commands := range [][]string{probedCommands, unprobedCommands} {
			if distance := measureDistance(model, random, commands, slowdown); distance > distanceLimit {
				t.Errorf("%s, %q have the KS distance %.3f, expected at most %.1f", state, commands, distance, distanceLimit)
			}
		}
	}
	expectMatch("with the persona alone", 1)
	if distance := measureDistance(model, random, unprobedCommands, slowdown); distance < 3*distanceLimit {
		t.Errorf("a slower machine has the KS distance %.3f, so the test has no power", distance)
	}
	for range 300 {
		for _, command := range probedCommands {
			model.Observe("ssh", newExec(command), drawMachineLatency(random, command, slowdown))
		}
	}
	expectMatch("after the machine slowed down", slowdown)
}

func TestPhasesDrawFromTheirSamples(t *testing.T) {
	model := New(&persona.Persona{Latencies: map[string]map[string]persona.Samples{"ssh": {"failed_login": {2_000_000, 3_000_000}, "login": {0}, "banner": {}}}})
	seen := map[time.Duration]bool{}
	for range 200 {
		seen[model.DrawPhase("ssh", persona.PhaseFailedLogin).Round(500*time.Millisecond)] = true
	}
	if len(seen) != 2 || !seen[2*time.Second] || !seen[3*time.Second] {
		t.Errorf("rounded draws are %v, expected 2s and 3s", seen)
	}
	if sum := model.DrawPhase("ssh", persona.PhaseLogin) + model.DrawPhase("ssh", persona.PhaseBanner) + model.Draw("smtp", protocol.Message{}); sum != 0 {
		t.Errorf("classes without a latency drew %s in total", sum)
	}
}

func TestHostileObservationsAreBounded(t *testing.T) {
	model := New(&persona.Persona{})
	for index := range 3 * classCountLimit {
		model.Observe("ssh", newExec(fmt.Sprint("program", index)), time.Millisecond)
		model.Observe("ssh", newExec("sleep 0.4"), 400*time.Millisecond)
		model.Observe("ssh", newExec("cat"), time.Minute)
	}
	if weightCount := len(model.groups[key{"ssh", "exec"}].weights); len(model.classes) > classCountLimit || weightCount > weightCountLimit {
		t.Errorf("the model has %d classes and %d weights", len(model.classes), weightCount)
	}
	if latency := model.Draw("ssh", newExec("cat")); latency > 2*time.Millisecond {
		t.Errorf("cat drew %s, expected about 1ms", latency)
	}
}

func FuzzClassify(f *testing.F) {
	f.Add(`a=$(b "$(c)" '|') && d $((1)) \; 2>&1 & #`)
	f.Fuzz(func(t *testing.T, command string) {
		if class := Classify("ssh", newExec(command)) + Classify("smtp", newExec(command)); len(class) > 2*termCountLimit*termSizeLimit {
			t.Errorf("the class has %d bytes", len(class))
		}
	})
}

func BenchmarkDraw(b *testing.B) {
	model, input := New(&persona.Persona{}), newExec("free -m | grep Mem | awk '{print $2}'")
	model.Observe("ssh", input, time.Millisecond)
	for b.Loop() {
		model.Draw("ssh", input)
	}
}

func TestLiveLatenciesCountOnlyWithinReplayedRange(t *testing.T) {
	model, input := New(&persona.Persona{}), newExec("uname")
	for range resampleThreshold {
		model.Observe("ssh", input, 10*time.Millisecond)
		model.ObserveLive("ssh", input, 7*time.Millisecond)
		model.ObserveLive("ssh", input, 400*time.Millisecond)
	}
	for range 100 {
		if actual := model.Draw("ssh", input); actual < 6*time.Millisecond || actual > 8*time.Millisecond {
			t.Fatalf("drew %s, expected about 7ms", actual)
		}
	}
}

func TestOverrunIsOffsetOnce(t *testing.T) {
	model, input := New(&persona.Persona{}), newExec("uname")
	for range resampleThreshold {
		model.Observe("ssh", input, 10*time.Millisecond)
	}
	model.ObserveOverrun("ssh", input, 3*time.Millisecond, 10*time.Millisecond)
	if first, second := model.Draw("ssh", input), model.Draw("ssh", input); first != 3*time.Millisecond || second < 9*time.Millisecond {
		t.Errorf("drew %s and %s, expected 3ms and about 10ms", first, second)
	}
}

// On an overloaded host, latencies have little to do with the command, and some
// predictions become tiny.
func TestDrawsStayBoundedAfterErraticObservations(t *testing.T) {
	model, random := New(&persona.Persona{}), rand.New(rand.NewPCG(1, 1))
	generateInput := func() protocol.Message {
		programs := make([]string, 1+random.IntN(6))
		for index := range programs {
			programs[index] = fmt.Sprint("program", random.IntN(20))
		}
		return newExec(strings.Join(programs, "; "))
	}
	var longest time.Duration
	for range 500 {
		model.Observe("ssh", generateInput(), time.Duration(math.Pow(400, random.Float64())*float64(time.Millisecond)))
		for range 20 {
			longest = max(longest, model.Draw("ssh", generateInput()))
		}
	}
	if longest > LatencyLimit {
		t.Errorf("the longest draw is %s, expected at most %s", longest, LatencyLimit)
	}
}

// A live command also waits for a commit and for its recording, so it is slower than each of a few replays.
func TestLiveLatenciesAboveAllReplaysCount(t *testing.T) {
	model, input := New(&persona.Persona{}), newExec("uname")
	model.Observe("ssh", input, 5*time.Millisecond)
	for range resampleThreshold {
		model.ObserveLead("ssh", input, 0, false)
		model.ObserveLead("ssh", input, time.Millisecond, true)
		model.ObserveLive("ssh", input, 10*time.Millisecond)
	}
	for range 100 {
		latency, lead := model.Draw("ssh", input), model.DrawLead("ssh", input)
		if (latency-10*time.Millisecond).Abs() > time.Millisecond || (lead-time.Millisecond).Abs() > time.Millisecond/10 {
			t.Fatalf("drew the latency %s and the lead %s, expected about 10ms and 1ms", latency, lead)
		}
	}
}
