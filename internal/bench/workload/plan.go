package workload

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"sort"
	"time"
)

// Stream is a class of sessions with its own arrival process.
type Stream uint8

// The streams.
const (
	Background Stream = iota
	Escalating
	Bulk
	streamCount
)

// Independent random sequences of one session.
const (
	sequencePlan = iota
	sequenceArrival
	sequencePayload
)

// visitSourceCount is the number of sources that sessions take in turn, so that
// each is a visit of its own. It is a multiple of streamCount.
const visitSourceCount = 120000

// Plan is a session with all its random values drawn.
type Plan struct {
	// ID is the value of the session_id variable.
	ID         string
	Stream     Stream
	ScriptName string
	Script     *Script
	// SourceRank and TargetRank count from 0, the most popular.
	SourceRank int
	TargetRank int
	// StartTime and HoldTime, the earliest time of the escalate step, count from
	// the start of the run.
	StartTime time.Duration
	HoldTime  time.Duration
	Timeout   time.Duration
	Actions   []Action
	// PayloadSeed generates the bytes of the session's transfers.
	PayloadSeed [32]byte

	random *rand.Rand
}

// Action is one execution of a step.
type Action struct {
	Step *Step
	// Delay is the think time before the step, or the length of a wait_ms step.
	Delay time.Duration
	// LoopIndex is the value of the index variable.
	LoopIndex int
	// PayloadSize is the length of an upload or mail body in bytes.
	PayloadSize int64
}

// DrawKeyDelay returns the delay before the next keystroke of step. These values
// are drawn late because the length of a line depends on captured variables.
func (p *Plan) DrawKeyDelay(step *Step) time.Duration {
	return convertMilliseconds(step.KeyMS.Draw(p.random))
}

// Planner draws the sessions of a workload. It is safe for concurrent use.
type Planner struct {
	workload    *Workload
	scriptNames []string
	scripts     [streamCount]cumulativeWeights
	sources     cumulativeWeights
	targets     map[string]cumulativeWeights
}

// NewPlanner returns the planner of w.
func NewPlanner(w *Workload) *Planner {
	p := &Planner{
		workload:    w,
		scriptNames: w.ListScriptNames(),
		sources:     newZipfWeights(w.Sources.Count, w.Sources.Zipf),
		targets:     map[string]cumulativeWeights{},
	}
	for _, name := range p.scriptNames {
		weights := w.Scripts[name].Weights
		p.scripts[Background].addWeight(weights.Background)
		p.scripts[Escalating].addWeight(weights.Escalating)
		p.scripts[Bulk].addWeight(weights.Bulk)
	}
	for protocol, count := range w.Decoys.Cheap {
		p.targets[protocol] = newZipfWeights(count, w.Targets.Zipf)
	}
	return p
}

func (p *Planner) hasScripts(stream Stream) bool { return p.scripts[stream].getTotal() > 0 }

func (p *Planner) deriveSeed(stream Stream, number int, sequence byte) (seed [32]byte) {
	binary.LittleEndian.PutUint64(seed[0:], p.workload.Seed)
	binary.LittleEndian.PutUint64(seed[8:], uint64(number))
	seed[16], seed[17] = byte(stream), sequence
	return seed
}

func (p *Planner) newRandom(stream Stream, number int, sequence byte) *rand.Rand {
	return rand.New(rand.NewChaCha8(p.deriveSeed(stream, number, sequence)))
}

// drawPlan returns session number of stream, which must have scripts.
func (p *Planner) drawPlan(stream Stream, number int, startTime time.Duration) *Plan {
	// Multiplication by an odd number permutes uint32, so identifiers are unique.
	const oddMultiplier = 0x9e3779b1
	id := (uint32(number)*uint32(streamCount) + uint32(stream) + uint32(p.workload.Seed)) * oddMultiplier
	random := p.newRandom(stream, number, sequencePlan)
	name := p.scriptNames[p.scripts[stream].drawIndex(random)]
	script := p.workload.Scripts[name]
	plan := &Plan{
		ID:          fmt.Sprintf("%08x", id),
		Stream:      stream,
		ScriptName:  name,
		Script:      script,
		SourceRank:  p.sources.drawIndex(random),
		TargetRank:  p.targets[script.Protocol].drawIndex(random),
		StartTime:   startTime,
		Timeout:     script.GetTimeout(),
		PayloadSeed: p.deriveSeed(stream, number, sequencePayload),
		random:      random,
	}
	if p.workload.hasPrivateSources() {
		plan.SourceRank = (number*int(streamCount) + int(stream)) % visitSourceCount
	}
	loopIndex := 0
	for _, step := range script.Steps {
		if step.Escalate && stream != Escalating {
			break
		}
		if step.Repeat == nil {
			p.appendAction(plan, step, loopIndex)
			continue
		}
		for iteration := range int(math.Round(step.Repeat.Draw(random))) {
			loopIndex = iteration + 1
			for _, inner := range step.Steps {
				p.appendAction(plan, inner, loopIndex)
			}
		}
	}
	return plan
}

func (p *Planner) appendAction(plan *Plan, step *Step, loopIndex int) {
	if step.Risky && plan.random.Float64() >= p.workload.RiskySendShare {
		return
	}
	delay := cmp.Or(step.WaitMS, step.ThinkMS, plan.Script.ThinkMS)
	action := Action{Step: step, Delay: convertMilliseconds(delay.Draw(plan.random)), LoopIndex: loopIndex}
	if transfer := cmp.Or(step.Upload, step.Data); transfer != nil {
		action.PayloadSize = int64(math.Round(transfer.Bytes.Draw(plan.random)))
	}
	plan.Actions = append(plan.Actions, action)
}

// cumulativeWeights draws indexes in proportion to their weights.
type cumulativeWeights []float64

func newZipfWeights(count int, exponent float64) cumulativeWeights {
	var weights cumulativeWeights
	for rank := range count {
		weights.addWeight(math.Pow(float64(rank+1), -exponent))
	}
	return weights
}

func (c *cumulativeWeights) addWeight(weight float64) { *c = append(*c, c.getTotal()+max(weight, 0)) }

func (c cumulativeWeights) getTotal() float64 {
	if len(c) == 0 {
		return 0
	}
	return c[len(c)-1]
}

func (c cumulativeWeights) drawIndex(random *rand.Rand) int {
	point := random.Float64() * c.getTotal()
	return sort.Search(len(c)-1, func(index int) bool { return c[index] > point })
}
