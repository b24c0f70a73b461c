package runner

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"decoysplice/internal/bench/fault"
	"decoysplice/internal/bench/reduce"
	"decoysplice/internal/bench/workload"
	"decoysplice/internal/lab"
)

// scheduleFaults starts the workload's faults in group. They end with runCtx.
// Faults of one role that are scheduled in sequence stay in sequence when one of
// them is late, so that a kill does not precede the resume of an earlier pause.
func (r *hostRun) scheduleFaults(groupCtx, runCtx context.Context, group *errgroup.Group) {
	faults := r.workload.Faults
	ended := make([]chan struct{}, len(faults))
	for index := range ended {
		ended[index] = make(chan struct{})
	}
	for index, scheduled := range faults {
		group.Go(func() error {
			defer close(ended[index])
			offset := workload.ConvertSeconds(scheduled.AtSeconds)
			if offset >= r.workload.GetWindow().End || r.isRestart && offset <= time.Since(r.StartTime) {
				return nil
			}
			for otherIndex, other := range faults {
				if other.Role == scheduled.Role && other.ForSeconds != nil && other.AtSeconds+*other.ForSeconds < scheduled.AtSeconds {
					<-ended[otherIndex]
				}
			}
			return r.runAt(groupCtx, offset, func() error { return r.injectFault(runCtx, scheduled) })
		})
	}
}

func (r *hostRun) injectFault(ctx context.Context, scheduled workload.Fault) error {
	injector := fault.Injector{
		Lab:              r.lab,
		HostIndex:        r.HostIndex,
		StartTime:        r.StartTime,
		JournalDirectory: r.getPath(journalDirectoryName),
		Escalations:      r.escalations,
		BeforeFault:      r.sampleCPU,
		BeforeErase:      r.preserveDisk,
	}
	record, err := injector.InjectFault(ctx, scheduled)
	if record != nil {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.observed.Faults = append(r.observed.Faults, *record)
		err = errors.Join(err, r.saveObservations())
	}
	return err
}

// preserveDisk moves the directory of a killed capture node out of its reach,
// because only that directory proves when the node synced its records.
func (r *hostRun) preserveDisk(node lab.Node) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	disk, ok := r.observed.Disks[node.Name]
	if !ok {
		return nil
	}
	snapshot := fmt.Sprintf("%s.erased-%d", disk.Directory, len(r.observed.Disks))
	r.observed.Disks[snapshot] = reduce.CaptureDisk{Machine: disk.Machine, Directory: snapshot, IsErased: true}
	return errors.Join(os.Rename(disk.Directory, snapshot), r.saveObservations())
}
