package session

import (
	"time"
)

// environment is what the parts of a Machine share: its options and its clock. No part refers to the Machine.
type environment struct {
	options   Options
	effects   Effects
	rules     RuleSet
	forecast  Forecast
	latency   LatencyModel
	semantics Semantics
	pool      PoolStatus

	now      time.Duration
	deadline time.Duration
	// changed is set by a step that may have unblocked another step.
	changed bool
	// savedHistories holds the lines that each terminal can recall from its start.
	savedHistories map[uint32]string
}

func newEnvironment(options Options) *environment {
	policy := options.Policy
	return &environment{options: options, effects: options.Effects, rules: policy, forecast: policy, latency: policy, semantics: policy, pool: policy, savedHistories: map[uint32]string{}}
}
