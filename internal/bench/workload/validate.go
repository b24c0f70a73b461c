package workload

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
)

var allProtocols = []string{SSH, Telnet, SMTP, Postgres, MySQL, Modbus}

var reservedDestination = regexp.MustCompile(`^(?:[\w.{}-]+\.example\.test|192\.0\.2\.\d{1,3}):\d{1,5}$`)

// validate checks the decoded file and fills in defaults and step indexes.
func (w *Workload) validate() error {
	if w.Version != Version {
		return fmt.Errorf("version is %d, expected %d", w.Version, Version)
	}
	if w.WarmupSeconds < 0 || w.DurationSeconds <= 0 {
		return fmt.Errorf("warmup_s is %v and duration_s is %v, expected warmup_s >= 0 and duration_s > 0", w.WarmupSeconds, w.DurationSeconds)
	}
	if w.RiskySendShare < 0 || w.RiskySendShare > 1 {
		return fmt.Errorf("risky_send_share is %v, expected 0 to 1", w.RiskySendShare)
	}
	if w.ReturnTTLSeconds < 0 {
		return fmt.Errorf("return_ttl_s is %v, expected at least 0", w.ReturnTTLSeconds)
	}
	if len(w.Rules.Risky) > 0 && w.Rules.VoteDeadlineMS <= 0 {
		return fmt.Errorf("rules.vote_deadline_ms is %d, expected a positive number with risky rules", w.Rules.VoteDeadlineMS)
	}
	if _, err := CompilePatterns(w.Rules.Giveaway); err != nil {
		return fmt.Errorf("rules.giveaway: %w", err)
	}
	problems := []error{
		w.Sessions.validate("sessions"),
		w.Escalations.PercentPerMinute.validate("escalations.percent_per_min"),
		w.Bulk.Mbps.validate("bulk.mbps"),
	}
	for _, burst := range w.Escalations.Bursts {
		if min(burst.Percent, burst.LeadSeconds, burst.SpreadSeconds, burst.AtSeconds) < 0 {
			problems = append(problems, fmt.Errorf("burst at_s %v: values must not be negative", burst.AtSeconds))
		}
	}
	for _, injection := range w.Inject {
		problems = append(problems, injection.Validate())
	}
	for index, fault := range w.Faults {
		w.Faults[index].Count = max(fault.Count, 1)
		problems = append(problems,
			validateChoice("fault action", fault.Action, FaultKill, FaultPause, FaultPartition, FaultEmptyDiskRestart),
			validateChoice("fault role", fault.Role, RoleProxy, RoleLog, RoleController, RoleAgent, RoleCheap, RoleFull))
	}
	for _, name := range w.ListScriptNames() {
		if err := w.validateScript(w.Scripts[name]); err != nil {
			problems = append(problems, fmt.Errorf("script %s: %w", name, err))
		}
	}
	return errors.Join(problems...)
}

func validateChoice(key, value string, choices ...string) error {
	if !slices.Contains(choices, value) {
		return fmt.Errorf("%s is %q, expected one of %v", key, value, choices)
	}
	return nil
}

// scriptValidator checks the steps of one script in execution order.
type scriptValidator struct {
	script       *Script
	variables    []string
	hasEscalated bool
}

func (w *Workload) validateScript(script *Script) error {
	if script == nil {
		return errors.New("the script is empty")
	}
	script.Handoff = cmp.Or(script.Handoff, HandoffRequired)
	script.ThinkMS = cmp.Or(script.ThinkMS, &w.ThinkMS)
	script.TimeoutMS = cmp.Or(script.TimeoutMS, w.TimeoutMS)
	if err := errors.Join(
		validateChoice("protocol", script.Protocol, allProtocols...),
		validateChoice("handoff", script.Handoff, HandoffRequired, HandoffOptional, HandoffForbidden),
	); err != nil {
		return err
	}
	if script.TimeoutMS <= 0 {
		return fmt.Errorf("timeout_ms is %v, expected a positive number", script.TimeoutMS)
	}
	if _, isRenamed := script.Connections[FirstConnection]; isRenamed {
		return errors.New("connections has an empty name: the first connection has the script's protocol")
	}
	for _, protocol := range script.ListProtocols() {
		if err := w.validateProtocol(protocol, script.Protocol); err != nil {
			return err
		}
	}
	validator := scriptValidator{script: script, variables: []string{VariableSessionID, VariableIndex, VariableUploadSHA256}}
	if err := validator.validateSteps(script.Steps, false); err != nil {
		return err
	}
	if !w.HasVisits() && slices.ContainsFunc(script.FlatSteps, func(step *Step) bool { return step.Connection != FirstConnection || step.Close }) {
		return errors.New("connection and close need a positive return_ttl_s")
	}
	hasTransfer := false
	for _, step := range script.FlatSteps {
		if step.Escalate {
			break
		}
		hasTransfer = hasTransfer || step.Upload != nil || step.Data != nil
	}
	if script.Weights.Bulk > 0 && !hasTransfer {
		return errors.New("a script with a bulk weight needs an upload or data step before its escalate step")
	}
	return nil
}

// validateProtocol checks a protocol of a script whose first connection has firstProtocol.
func (w *Workload) validateProtocol(protocol, firstProtocol string) error {
	switch count := w.Decoys.Cheap[protocol]; {
	case count <= 0:
		return fmt.Errorf("decoys.cheap has no decoy for protocol %s", protocol)
	case protocol != firstProtocol && (!w.Decoys.AllServices || count != w.Decoys.Cheap[firstProtocol] || protocol == Modbus || firstProtocol == Modbus):
		return fmt.Errorf("%s and %s need one address: set decoys.all_services, and equal counts in decoys.cheap", firstProtocol, protocol)
	}
	rulesProtocol := GetDecoyProtocol(protocol)
	if _, err := CompilePatterns(slices.Concat(w.Rules.Escalate[rulesProtocol], w.Rules.Risky[rulesProtocol])); err != nil {
		return fmt.Errorf("rules for protocol %s: %w", rulesProtocol, err)
	}
	return validateChoice("protocol", protocol, allProtocols...)
}

func (v *scriptValidator) validateSteps(steps []*Step, isInLoop bool) error {
	for index, step := range steps {
		if err := v.validateStep(cmp.Or(step, &Step{}), isInLoop); err != nil {
			return fmt.Errorf("step %d: %w", index+1, err)
		}
	}
	return nil
}

func (v *scriptValidator) validateStep(step *Step, isInLoop bool) error {
	if err := validateAction(step, v.script.GetProtocol(step.Connection)); err != nil {
		return err
	}
	isCommand := step.GetCommand() != ""
	switch {
	case isInLoop && (step.Repeat != nil || step.Escalate):
		return errors.New("repeat and escalate are not allowed inside a loop")
	case (step.Repeat != nil) != (len(step.Steps) > 0):
		return errors.New("repeat and steps must be set together")
	case (step.Escalate || step.Risky) && (!isCommand || v.hasEscalated):
		return errors.New("escalate and risky apply only to commands, and not after the escalate step")
	case step.ReadsState && (!isCommand || step.Expect == "" || step.Risky):
		return errors.New("reads_state applies only to commands that have an expect and are not risky")
	case step.Connection != FirstConnection && (step.Repeat != nil || step.WaitMS != nil):
		return errors.New("connection does not apply to repeat and wait_ms")
	case step.KeyMS != nil && step.Shell == "":
		return errors.New("key_ms applies only to shell steps")
	case step.Expect != "" && !isCommand && step.Data == nil && step.Forward == nil:
		return errors.New("expect applies only to commands, data steps and forward steps")
	case step.Forward != nil && !reservedDestination.MatchString(step.Forward.To):
		return fmt.Errorf("forward.to is %q, expected HOST:PORT under example.test or in 192.0.2.0/24", step.Forward.To)
	}
	v.hasEscalated = v.hasEscalated || step.Escalate
	step.Index = len(v.script.FlatSteps)
	v.script.FlatSteps = append(v.script.FlatSteps, step)
	if err := v.validateVariables(step); err != nil {
		return err
	}
	return v.validateSteps(step.Steps, true)
}

func validateAction(step *Step, protocol string) error {
	actions := []struct {
		key       string
		isSet     bool
		protocols []string
	}{
		{"exec", step.Exec != "", []string{SSH}},
		{"shell", step.Shell != "", []string{SSH, Telnet}},
		{"script", step.Script != "", []string{SSH}},
		{"send", step.Send != "", []string{SMTP}},
		{"query", step.Query != "", []string{Postgres, MySQL}},
		{"pdu", step.PDU != "", []string{Modbus}},
		{"login", step.Login != "", []string{SSH, Telnet, Postgres, MySQL}},
		{"upload", step.Upload != nil, []string{SSH}},
		{"data", step.Data != nil, []string{SMTP}},
		{"forward", step.Forward != nil, []string{SSH}},
		{"close", step.Close, allProtocols},
		{"wait_ms", step.WaitMS != nil, allProtocols},
		{"repeat", step.Repeat != nil, allProtocols},
	}
	var keys []string
	for _, action := range actions {
		if !action.isSet {
			continue
		}
		if !slices.Contains(action.protocols, protocol) {
			return fmt.Errorf("action %s does not apply to protocol %s", action.key, protocol)
		}
		keys = append(keys, action.key)
	}
	if len(keys) != 1 {
		return fmt.Errorf("the actions are %v, expected exactly one", keys)
	}
	if step.Login != "" {
		return validateChoice("login", step.Login, LoginValid, LoginInvalid)
	}
	return nil
}

// validateVariables checks that step uses only defined variables, and defines
// those that it captures.
func (v *scriptValidator) validateVariables(step *Step) error {
	var undefined []string
	lookup := func(name string) string {
		if !slices.Contains(v.variables, name) {
			undefined = append(undefined, name)
		}
		return "0"
	}
	ExpandVariables(step.GetCommand(), lookup)
	if step.Upload != nil {
		ExpandVariables(step.Upload.Path, lookup)
	}
	if step.Forward != nil {
		ExpandVariables(step.Forward.To+step.Forward.Send, lookup)
	}
	expect, err := CompilePattern(ExpandVariables(step.Expect, lookup))
	if err != nil {
		return fmt.Errorf("expect: %w", err)
	}
	if len(undefined) > 0 {
		return fmt.Errorf("no earlier step captures the variables %v", undefined)
	}
	v.variables = append(v.variables, expect.SubexpNames()...)
	return nil
}
