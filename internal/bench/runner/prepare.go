// Package runner performs the stages of a benchmark run in its run directory:
// Prepare writes the files, RunHost runs one host's part, and ReduceHost turns
// what that recorded into evidence. The hosts of a run never communicate, except
// through the lab that they test.
package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"time"

	"go.yaml.in/yaml/v4"

	"decoysplice/internal/bench/history"
	"decoysplice/internal/bench/workload"
	"decoysplice/internal/cluster/rules"
	"decoysplice/internal/decoy/standin"
	"decoysplice/internal/lab"
)

// The entries of a run directory.
const (
	// EvidenceDirectoryName holds one directory for each host. It is all that the
	// checker reads.
	EvidenceDirectoryName = "evidence"
	// LabDirectoryName is the directory of the lab.
	LabDirectoryName = "lab"

	settingsFileName     = "settings.json"
	manifestFileName     = "manifest.json"
	observationsFileName = "observations.json"
	historyDirectoryName = "histories"
	dataDirectoryName    = LabDirectoryName + "/data"
	injectFileName       = LabDirectoryName + "/inject.yaml"
	journalDirectoryName = LabDirectoryName + "/journals"
)

// sessionsPerProxy is the number of sessions for which one proxy is sized.
const sessionsPerProxy = 2000

// rulesFile is the product's rules file. A workload's rules alone decide which
// commands escalate.
type rulesFile struct {
	Version             int   `yaml:"version"`
	EscalateUnsupported bool  `yaml:"escalate_unsupported"`
	HoldTimeoutMS       int64 `yaml:"hold_timeout_ms,omitempty"`
	workload.Rules      `yaml:",inline"`
}

// Prepare writes the files of a run to directory, which must be empty or absent.
// options supplies the lab's hosts, node counts and session settings.
func Prepare(ctx context.Context, directory, workloadPath string, settings history.Settings, options lab.Options) error {
	source, err := os.ReadFile(workloadPath)
	if err != nil {
		return fmt.Errorf("read workload: %w", err)
	}
	w, err := workload.Parse(workloadPath, source, settings.Overrides)
	if err != nil {
		return err
	}
	if err := validateSettings(w, settings); err != nil {
		return err
	}
	if entries, _ := os.ReadDir(directory); len(entries) > 0 {
		return fmt.Errorf("the run directory %s is not empty", directory)
	}
	encodedRules, rulesErr := encodeRules(w, settings.HoldTimeout)
	injections, injectErr := yaml.Dump(standin.InjectFile{Version: standin.InjectFileVersion, Inject: w.Inject})
	settings.Version = history.Version
	if err := errors.Join(rulesErr, injectErr,
		os.MkdirAll(filepath.Join(directory, LabDirectoryName), 0o755),
		os.WriteFile(filepath.Join(directory, history.WorkloadFileName), source, 0o644),
		os.WriteFile(filepath.Join(directory, injectFileName), injections, 0o644),
		history.WriteJSON(filepath.Join(directory, settingsFileName), settings),
	); err != nil {
		return err
	}

	const minimumProxyCount = 2
	options.Directory = filepath.Join(directory, LabDirectoryName)
	if len(options.Hosts) == 0 {
		options.ProxyCount = cmp.Or(options.ProxyCount, max(int(math.Ceil(w.Sessions.GetMaximum()/sessionsPerProxy)), minimumProxyCount*max(options.CellCount, 1)))
	}
	options.CheapCounts, options.FullCount, options.FullSessionLimit = w.Decoys.Cheap, w.Decoys.Full, w.Decoys.FullSessionLimit
	options.Rules, options.Sessions.DisablePacing, options.Sessions.FollowerDebt = encodedRules, !settings.Pacing, settings.FollowerDebt
	options.AllServices, options.Variety, options.AllPorts = w.Decoys.AllServices, w.Decoys.Variety, w.Decoys.AllPorts
	options.ReturnTTL = workload.ConvertSeconds(w.ReturnTTLSeconds)
	options.StandIn = lab.StandIn{InjectFile: filepath.Join(directory, injectFileName), JournalDirectory: filepath.Join(directory, journalDirectoryName)}
	options.ComputesHostKeys = true
	return lab.Generate(ctx, options)
}

func encodeRules(w *workload.Workload, holdTimeout time.Duration) ([]byte, error) {
	if !w.ShippedRules {
		return yaml.Dump(rulesFile{Version: 1, HoldTimeoutMS: holdTimeout.Milliseconds(), Rules: w.Rules})
	}
	var shipped map[string]any
	if err := yaml.Load(rules.DefaultFile, &shipped); err != nil {
		return nil, fmt.Errorf("decode the shipped rules: %w", err)
	}
	if holdTimeout != 0 {
		shipped["hold_timeout_ms"] = holdTimeout.Milliseconds()
	}
	if w.Rules.VoteDeadlineMS != 0 {
		shipped["vote_deadline_ms"] = w.Rules.VoteDeadlineMS
	}
	return yaml.Dump(shipped)
}

func validateSettings(w *workload.Workload, settings history.Settings) error {
	sourceLimit := 1<<(32-lab.SourcePrefix.Bits()) - 2
	switch {
	case !(settings.SampleShare > 0 && settings.SampleShare <= 1):
		return fmt.Errorf("the sample share is %v, expected more than 0 and at most 1", settings.SampleShare)
	case w.HasVisits() && settings.SampleShare < 1:
		return fmt.Errorf("the sample share is %v, expected 1 with return_ttl_s", settings.SampleShare)
	case w.Sources.Count > sourceLimit:
		return fmt.Errorf("sources.count is %d after scaling, but the lab has %d source addresses", w.Sources.Count, sourceLimit)
	}
	return nil
}

func loadWorkload(directory string, settings history.Settings) (*workload.Workload, error) {
	if settings.Version != history.Version {
		return nil, fmt.Errorf("%s: version is %d, expected %d", directory, settings.Version, history.Version)
	}
	return workload.Load(filepath.Join(directory, history.WorkloadFileName), settings.Overrides)
}
