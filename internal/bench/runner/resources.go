package runner

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os/exec"
	"slices"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/prometheus/procfs"

	"decoysplice/internal/bench/history"
	"decoysplice/internal/lab"
)

// sampledGauges maps metric names to resource names.
var sampledGauges = map[string]string{
	"go_goroutines":               "goroutines",
	"decoysplice_sessions_active": "sessions",
	"decoysplice_leases_active":   "leases",
}

// sampleResources measures this host's nodes throughout the measured window.
func (r *hostRun) sampleResources(ctx context.Context) (err error) {
	window := r.workload.GetWindow()
	for offset := window.Start; r.ResourceInterval > 0 && offset < window.End && err == nil; offset += r.ResourceInterval {
		err = r.runAt(ctx, offset, func() error { return r.sampleNodes(ctx) })
	}
	return err
}

func (r *hostRun) sampleNodes(ctx context.Context) error {
	status, err := r.lab.Status()
	if err != nil {
		return err
	}
	for _, node := range status.Nodes {
		if node.PID == 0 {
			continue
		}
		values := map[string]float64{}
		if err = readProcessResources(node, values); err == nil && node.Role != lab.RoleDecoy { // A decoy host serves no metrics.
			err = r.readGauges(ctx, node.Name, values)
		}
		if err != nil {
			slog.Warn("resources were not sampled", "node", node.Name, "error", err)
			continue
		}
		r.mutex.Lock()
		r.observed.Resources = append(r.observed.Resources, history.ResourceSample{Node: node.Name, Values: values})
		r.mutex.Unlock()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.saveObservations()
}

func readProcessResources(node lab.Node, values map[string]float64) error {
	process, err := procfs.NewProc(node.PID)
	if err != nil {
		return err
	}
	status, statusErr := process.NewStatus()
	descriptorCount, descriptorErr := process.FileDescriptorsLen()
	values["memory_mib"], values["descriptors"] = float64(status.RssAnon>>20), float64(descriptorCount)
	if node.Role == lab.RoleDecoy {
		var all procfs.Procs
		all, err = procfs.AllProcs()
		values["child_processes"] = float64(len(slices.DeleteFunc(all, func(other procfs.Proc) bool {
			stat, err := other.Stat()
			return err != nil || stat.PPID != node.PID
		})))
	}
	return errors.Join(statusErr, descriptorErr, err)
}

func (r *hostRun) readGauges(ctx context.Context, nodeName string, values map[string]float64) error {
	metrics, err := exec.CommandContext(ctx, r.Binary, "metrics", nodeName, "--dir", r.lab.Directory).Output()
	if err != nil {
		return fmt.Errorf("%s metrics: %w", r.Binary, err)
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(bytes.NewReader(metrics))
	for metricName, resource := range sampledGauges {
		for _, series := range families[metricName].GetMetric() {
			name := resource
			for _, label := range series.GetLabel() {
				name += "_" + label.GetValue()
			}
			values[name] = series.GetGauge().GetValue()
		}
	}
	return err
}
