// Package fault injects a workload's faults into the nodes of a lab that run on
// this host.
package fault

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"decoysplice/internal/bench/history"
	"decoysplice/internal/bench/workload"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/lab"
)

// Injector injects faults. It is safe for concurrent use.
type Injector struct {
	Lab       *lab.Lab
	HostIndex int
	// StartTime is the start of the run.
	StartTime        time.Time
	JournalDirectory string
	// Escalations is nil unless this host runs attackers.
	Escalations *Escalations
	// BeforeFault is called before nodes are selected, while they still run.
	BeforeFault func() error
	// BeforeErase is called with a killed node whose disk is about to be erased.
	BeforeErase func(node lab.Node) error
}

// GetRole returns the role of node in the terms of the workload format.
func GetRole(node lab.Node) string {
	if node.Role == string(pki.RoleCapture) {
		return workload.RoleLog
	}
	return cmp.Or(string(node.Tier), node.Role)
}

// InjectFault applies scheduled now, and ends it after its for_s or when ctx is
// done. It returns nil if all of the fault's nodes are on other hosts.
func (i *Injector) InjectFault(ctx context.Context, scheduled workload.Fault) (*history.Fault, error) {
	if err := i.BeforeFault(); err != nil {
		return nil, err
	}
	nodes, err := i.selectNodes(scheduled)
	if err != nil {
		return nil, fmt.Errorf("select %s nodes: %w", scheduled.Role, err)
	}
	record := &history.Fault{Action: scheduled.Action, Role: scheduled.Role, StartSeconds: scheduled.AtSeconds}
	if len(nodes) == 0 {
		record.Note = "Skipped: no instance of the role is running."
		return record, nil
	}
	if nodes = slices.DeleteFunc(nodes, func(node lab.Node) bool { return node.HostIndex != i.HostIndex }); len(nodes) == 0 {
		return nil, nil
	}
	if scheduled.DuringHandoff {
		if record.Note, err = i.awaitHandoff(ctx, nodes); err != nil {
			return nil, err
		}
	}
	for _, node := range nodes {
		record.Nodes = append(record.Nodes, node.Name)
	}
	return record, i.applyFault(ctx, scheduled, nodes, record)
}

func (i *Injector) applyFault(ctx context.Context, scheduled workload.Fault, nodes []lab.Node, record *history.Fault) (err error) {
	begin, end, isLasting := i.Lab.Kill, i.Lab.Restart, false
	switch scheduled.Action {
	case workload.FaultPause:
		begin, end, isLasting = i.Lab.Pause, i.Lab.Resume, true
	case workload.FaultPartition:
		begin, end, isLasting = i.Lab.Partition, i.Lab.Heal, true
	}
	if scheduled.ForSeconds != nil {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, workload.ConvertSeconds(*scheduled.ForSeconds))
		defer cancel()
	}
	record.StartSeconds = time.Since(i.StartTime).Seconds()
	for _, node := range nodes {
		err = errors.Join(err, begin(node.Name))
	}
	record.EndSeconds = time.Since(i.StartTime).Seconds()
	slog.Info("fault began", "action", scheduled.Action, "nodes", record.Nodes)
	if scheduled.Action == workload.FaultEmptyDiskRestart {
		for _, node := range nodes {
			err = errors.Join(err, i.BeforeErase(node), i.Lab.EraseDisk(node.Name))
		}
	}
	<-ctx.Done()
	for _, node := range nodes {
		err = errors.Join(err, end(node.Name))
	}
	if isLasting {
		record.EndSeconds = time.Since(i.StartTime).Seconds()
	} else {
		record.RestartSeconds = time.Since(i.StartTime).Seconds()
	}
	slog.Info("fault ended", "action", scheduled.Action, "nodes", record.Nodes)
	return err
}

// selectNodes returns the busiest running instances of the fault's role. Hosts
// do not communicate, so of instances on several hosts it returns the first.
func (i *Injector) selectNodes(scheduled workload.Fault) ([]lab.Node, error) {
	status, err := i.Lab.Status()
	if err != nil {
		return nil, err
	}
	nodes := slices.DeleteFunc(status.Nodes, func(node lab.Node) bool { return GetRole(node) != scheduled.Role })
	if !slices.ContainsFunc(nodes, func(node lab.Node) bool { return node.HostIndex != i.HostIndex }) {
		nodes = slices.DeleteFunc(nodes, func(node lab.Node) bool { return node.PID == 0 })
		loads := map[string]uint64{}
		for _, node := range nodes {
			if loads[node.Name], err = measureLoad(node); err != nil {
				return nil, err
			}
		}
		slices.SortStableFunc(nodes, func(a, b lab.Node) int { return cmp.Compare(loads[b.Name], loads[a.Name]) })
	}
	return nodes[:min(scheduled.Count, len(nodes))], nil
}
