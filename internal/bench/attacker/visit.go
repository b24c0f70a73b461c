package attacker

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/netip"
	"time"

	"decoysplice/internal/bench/history"
	"decoysplice/internal/bench/workload"
)

// failureBackoff delays the replacement of a failed session, so that an outage
// does not turn the background stream into a busy loop.
const failureBackoff = 200 * time.Millisecond

// visit runs the steps of one plan, each on the connection that it names. One
// goroutine runs it.
type visit struct {
	generator *Generator
	plan      *workload.Plan
	source    netip.Addr
	record    *history.Session
	variables map[string]string
	payload   *rand.ChaCha8
	// sessions holds the open connections by workload.Step.Connection.
	sessions map[string]*session
}

func runSession(ctx context.Context, generator *Generator, plan *workload.Plan) *history.Session {
	v := &visit{
		generator: generator,
		plan:      plan,
		source:    generator.Manifest.ResolveSource(plan),
		record:    &history.Session{ID: plan.ID, Script: plan.ScriptName, Stream: plan.Stream, StartLag: generator.getOffset() - plan.StartTime},
		variables: map[string]string{workload.VariableSessionID: plan.ID},
		payload:   rand.NewChaCha8(plan.PayloadSeed),
		sessions:  map[string]*session{},
	}
	remaining, actionTime := plan.Actions, generator.getOffset()
	connectionName := workload.FirstConnection
	err := v.openSession(connectionName)
	for err == nil && len(remaining) > 0 {
		connectionName, actionTime = remaining[0].Step.Connection, generator.getOffset()
		err = v.runStep(ctx, remaining[0])
		if err == nil {
			remaining = remaining[1:]
		}
	}
	if !v.record.Escalates {
		v.record.EscalateTime, v.record.Escalates = generator.Workload.EstimateEscalateTime(plan, remaining, actionTime)
		if errors.Is(err, errRunEnded) {
			v.record.EscalateTime = max(v.record.EscalateTime, generator.Workload.GetWindow().End)
		}
	}
	if err != nil && !errors.Is(err, errRunEnded) {
		v.sessions[connectionName].recordFailure(err)
	}
	v.closeSessions()
	if v.record.Failure != nil {
		_ = sleepFor(ctx, failureBackoff) // The session is over in either case.
	}
	return v.record
}

func (v *visit) openSession(connectionName string) error {
	protocol := v.plan.Script.GetProtocol(connectionName)
	v.sessions[connectionName] = &session{visit: v, name: connectionName, protocol: protocol, service: v.generator.Manifest.ResolveService(v.plan, protocol), step: &workload.Step{}}
	return v.sessions[connectionName].openConnection()
}

func (v *visit) closeSessions() {
	for _, s := range v.sessions {
		if v.record.Failure == nil {
			if err := s.checkEstablished(); err != nil {
				s.recordFailure(err)
			}
		}
		s.closeConnection()
	}
}

func (v *visit) runStep(ctx context.Context, action workload.Action) error {
	step, delay := action.Step, action.Delay
	if step.Escalate && step.KeyMS == nil {
		delay = max(delay, v.getHoldDelay())
	}
	if err := sleepFor(ctx, delay); err != nil || step.WaitMS != nil {
		return err
	}
	if v.sessions[step.Connection] == nil {
		if err := v.openSession(step.Connection); err != nil {
			return err
		}
	}
	s := v.sessions[step.Connection]
	if !step.Close {
		return s.runAction(ctx, action)
	}
	if err := s.checkEstablished(); err != nil {
		return err
	}
	s.closeConnection()
	delete(v.sessions, step.Connection)
	return nil
}

// getHoldDelay returns the time until a burst releases the escalate step.
func (v *visit) getHoldDelay() time.Duration { return v.plan.HoldTime - v.generator.getOffset() }
