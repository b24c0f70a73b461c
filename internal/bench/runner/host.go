package runner

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"decoysplice/internal/base/sleep"
	"decoysplice/internal/bench/cputime"
	"decoysplice/internal/bench/fault"
	"decoysplice/internal/bench/history"
	"decoysplice/internal/bench/reduce"
	"decoysplice/internal/bench/workload"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/lab"
)

const (
	// sessionsPerWorker keeps a worker process far below 20,000 open files, and
	// its garbage collection short.
	sessionsPerWorker = 2500
	// startDelay is the time that the ready workers of a run on one host get to read the start time.
	startDelay = time.Second
	// logFlushDelay lets the proxies log the last bytes of closed sessions.
	logFlushDelay    = time.Second
	progressInterval = 10 * time.Second
	roleGenerator    = "generator"
)

// HostOptions describes one host's part in a run.
type HostOptions struct {
	// Directory is this host's copy of the prepared run directory.
	Directory string
	// Binary is the decoysplice executable.
	Binary    string
	HostIndex int
	// StartTime is the start of the run on all hosts. If it is zero, the run starts
	// as soon as the lab serves.
	StartTime time.Time
	// DataDirectory, unless empty, holds the nodes' data, so that a disk fault
	// there leaves the evidence in Directory intact.
	DataDirectory string
	// ResourceInterval, unless 0, is the time between two samples of resource use.
	ResourceInterval time.Duration
}

// observations is what RunHost leaves for ReduceHost.
type observations struct {
	history.Host
	HostIndex  int  `json:"host_index"`
	IsFinished bool `json:"is_finished"`
	// Disks holds the directories of the capture nodes by node name, and snapshots
	// of erased ones by path.
	Disks map[string]reduce.CaptureDisk `json:"disks"`
}

// hostRun is the state of RunHost.
type hostRun struct {
	HostOptions
	workload        *workload.Workload
	lab             *lab.Lab
	isRestart       bool // an earlier process began this run
	hasPeers        bool // the lab spans other hosts
	workers         []*child
	observers       []*child
	escalations     *fault.Escalations // nil without workers
	escalationCount atomic.Int64
	meter           cputime.Meter

	mutex    sync.Mutex // guards the Faults, Resources and Disks of observed
	observed observations
}

// RunHost starts this host's nodes, runs its share of the attackers and faults,
// and stops the nodes. The hosts that run a switch run the attackers. On any
// other host, a call with the same StartTime continues a run that was killed.
func RunHost(ctx context.Context, options HostOptions) (err error) {
	r := &hostRun{HostOptions: options, observed: observations{HostIndex: options.HostIndex, Disks: map[string]reduce.CaptureDisk{}}}
	if err := history.ReadJSON(r.getPath(settingsFileName), &r.observed.Manifest.Settings); err != nil {
		return fmt.Errorf("%s is not a prepared run directory: %w", r.Directory, err)
	}
	if r.workload, err = loadWorkload(r.Directory, r.observed.Manifest.Settings); err != nil {
		return err
	}
	if err := r.claimDirectory(); err != nil {
		return err
	}
	slog.Info("starting the lab", "directory", r.getPath(LabDirectoryName))
	if r.lab, err = lab.Start(ctx, lab.Options{Directory: r.getPath(LabDirectoryName), Binary: r.Binary, HostIndex: r.HostIndex, Rejoin: r.isRestart}); err != nil {
		return fmt.Errorf("start the lab: %w", err)
	}
	if err := errors.Join(r.runWorkload(ctx), stopChildren(r.workers), stopChildren(r.observers), r.lab.Down()); err != nil {
		return err
	}
	r.observed.CPUSeconds, r.observed.IsFinished = r.meter.GetSeconds(), true
	return r.saveObservations()
}

func (r *hostRun) getPath(name string) string { return filepath.Join(r.Directory, name) }

func (r *hostRun) runWorkload(ctx context.Context) error {
	if !r.isRestart {
		if err := r.writeManifest(); err != nil {
			return err
		}
	}
	r.hasPeers = slices.ContainsFunc(r.observed.Manifest.Nodes, func(node history.Node) bool { return node.HostIndex != r.HostIndex })
	if r.hasPeers {
		if err := r.startEchoChild(); err != nil {
			return err
		}
	}
	if r.observed.GeneratorIndex != nil {
		if err := r.startChildren(*r.observed.GeneratorIndex); err != nil {
			return err
		}
	}
	if err := r.startClock(); err != nil {
		return err
	}
	window := r.workload.GetWindow()
	slog.Info("running the workload", "name", r.workload.Name, "warmup", window.Start, "duration", window.End-window.Start, "workers", len(r.workers))
	group, groupCtx := errgroup.WithContext(ctx)
	runCtx, cancel := context.WithDeadline(groupCtx, r.StartTime.Add(window.End))
	defer cancel()
	group.Go(func() error { return r.runAt(groupCtx, window.Start, r.sampleCPU) })
	group.Go(func() error { return r.runAt(groupCtx, window.End, r.sampleCPU) })
	group.Go(func() error { return r.sampleResources(groupCtx) })
	r.scheduleFaults(groupCtx, runCtx, group)
	r.reportProgress(runCtx)
	if err := errors.Join(group.Wait(), stopChildren(r.workers)); err != nil {
		return err
	}
	return r.runAt(ctx, r.getStopOffset(), func() error { return nil })
}

// startClock sends StartTime to the workers, which must be ready. It chooses one if that is zero.
func (r *hostRun) startClock() (err error) {
	if r.StartTime.IsZero() {
		r.StartTime = time.Now().Add(startDelay)
		err = r.saveManifest()
	} else if lateness := time.Since(r.StartTime); lateness > r.workload.GetWindow().End && !r.isRestart {
		return fmt.Errorf("the run that starts at %s is over", r.StartTime)
	} else if lateness > 0 && !r.isRestart {
		slog.Warn("the lab became ready after the start time; overdue sessions start now", "lateness", lateness)
	}
	for _, worker := range r.workers {
		err = errors.Join(err, json.NewEncoder(worker.input).Encode(r.observed.Manifest.StartTime))
	}
	return err
}

// runAt calls action at offset from the start of the run, unless ctx is done first.
func (r *hostRun) runAt(ctx context.Context, offset time.Duration, action func() error) error {
	if !sleep.For(ctx, time.Until(r.StartTime.Add(offset))) {
		return context.Cause(ctx)
	}
	return action()
}

// getStopOffset returns when no attacker needs this host's nodes any more. The
// last exchange of another host's attacker can take a whole timeout.
func (r *hostRun) getStopOffset() time.Duration {
	offset := time.Since(r.StartTime)
	if r.hasPeers {
		for _, script := range r.workload.Scripts {
			offset = max(offset, r.workload.GetWindow().End+script.GetTimeout())
		}
	}
	return offset + logFlushDelay
}

func (r *hostRun) reportProgress(ctx context.Context) {
	for ticks := time.Tick(progressInterval); ; {
		select {
		case <-ticks:
			slog.Info("running", "elapsed", time.Since(r.StartTime).Round(time.Second), "of", r.workload.GetWindow().End, "escalations", r.escalationCount.Load())
		case <-ctx.Done():
			return
		}
	}
}

// writeManifest completes the manifest from the lab's inventory, which is equal
// on all hosts, and finds this host's part of it.
func (r *hostRun) writeManifest() error {
	status, statusErr := r.lab.Status()
	deployment, deploymentErr := r.lab.LoadDeployment()
	if err := errors.Join(statusErr, deploymentErr); err != nil {
		return err
	}
	manifest := &r.observed.Manifest
	manifest.FirstSource, manifest.Services = lab.SourcePrefix.Addr().Next(), map[string][]history.Service{}
	for _, service := range status.Services {
		manifest.Services[service.Protocol] = append(manifest.Services[service.Protocol], history.Service{
			Address: netip.AddrPortFrom(service.Address, service.Port), User: service.User, Password: service.Password, Database: service.Database,
		})
	}
	var generatorHosts []int
	for _, node := range status.Nodes {
		manifest.Nodes = append(manifest.Nodes, describeNode(node, status.Nodes))
		switch {
		case node.Role == string(pki.RoleSwitch) && !slices.Contains(generatorHosts, node.HostIndex):
			generatorHosts = append(generatorHosts, node.HostIndex)
		case node.Role == string(pki.RoleCapture) || node.Role == lab.RoleDecoy:
			manifest.Witnesses = append(manifest.Witnesses, node.Name)
			if node.HostIndex == r.HostIndex {
				r.observed.Witnesses = append(r.observed.Witnesses, node.Name)
			}
		}
	}
	for _, node := range deployment.Captures {
		if slices.Contains(r.observed.Witnesses, node.Name) {
			r.observed.Disks[node.Name] = reduce.CaptureDisk{Machine: node.Machine, Directory: node.Directory}
		}
	}
	manifest.GeneratorCount = len(generatorHosts)
	if index := slices.Index(generatorHosts, r.HostIndex); index >= 0 {
		r.observed.GeneratorIndex = &index
	}
	return r.saveManifest()
}

func (r *hostRun) saveManifest() error {
	r.observed.Manifest.StartTime = r.StartTime.UTC()
	return errors.Join(history.WriteJSON(r.getPath(manifestFileName), &r.observed.Manifest), r.saveObservations())
}

func describeNode(node lab.Node, all []lab.Node) history.Node {
	described := history.Node{Name: node.Name, Role: fault.GetRole(node), Machine: node.Machine, HostIndex: node.HostIndex, Decoys: node.Decoys}
	for _, other := range all {
		if other.Agent == node.Name {
			described.Decoys = append(described.Decoys, other.Decoys...)
		}
	}
	return described
}

func (r *hostRun) startChildren(generatorIndex int) error {
	for namespace, findings := range map[string]*history.PacketFindings{lab.InternetNamespace: &r.observed.Escapes, lab.AttackerNamespace: &r.observed.HeaderChanges} {
		started, err := startChild(r.lab, childTask{Directory: r.Directory, Namespace: namespace}, func(message childMessage) { *findings = *message.Findings })
		if err != nil {
			return err
		}
		r.observers = append(r.observers, started)
	}
	r.escalations = fault.NewEscalations()
	generatorCount := r.observed.Manifest.GeneratorCount
	workerCount := 1 + int(r.workload.Sessions.GetMaximum())/generatorCount/sessionsPerWorker
	for index := range workerCount {
		shard := workload.Shard{Index: index*generatorCount + generatorIndex, Count: workerCount * generatorCount}
		started, err := startChild(r.lab, childTask{Directory: r.Directory, Namespace: lab.AttackerNamespace, Shard: &shard}, func(message childMessage) {
			r.escalations.SetPending(*message.Escalation, message.IsPending)
			if message.IsPending {
				r.escalationCount.Add(1)
			}
		})
		if err != nil {
			return err
		}
		r.workers = append(r.workers, started)
	}
	return nil
}

// sampleCPU does nothing before the measured window.
func (r *hostRun) sampleCPU() error {
	status, err := r.lab.Status()
	if err != nil || time.Since(r.StartTime) < r.workload.GetWindow().Start {
		return err
	}
	roles := map[int]string{}
	for _, node := range status.Nodes {
		roles[node.PID] = fault.GetRole(node)
	}
	for _, worker := range r.workers {
		roles[worker.pid] = roleGenerator
	}
	return r.meter.TakeSample(roles)
}
