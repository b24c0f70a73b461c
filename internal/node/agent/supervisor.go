package agent

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"decoysplice/internal/base/backoff"
	"decoysplice/internal/base/sleep"
	"decoysplice/internal/decoy/vm"
)

const (
	// A machine with slots is drained after failedProbeLimit consecutive probes have failed.
	probeInterval, failedProbeLimit = 20 * time.Second, 3
	// A lifetime is shortened at random by up to 1/lifetimeSpreadDivisor, so that
	// machines that started together do not drain together.
	lifetimeSpreadDivisor = 4
	// lastReportsTimeout is how long the reset after a visit waits for its files.
	lastReportsTimeout = 10 * time.Second
	// startWarningInterval spaces the log entries of a host that is slow to start.
	startWarningInterval = 15 * time.Second
)

var (
	errLifetimeEnded = errors.New("its lifetime has ended")
	errNoAnswer      = errors.New("it has stopped answering")
)

// vmSupervisor takes one virtual machine through the values of hostPhase.
type vmSupervisor struct {
	table   *leaseTable
	host    *hostState
	options Options
	// machine is nil until it has been opened.
	machine    vm.Machine
	isMeasured bool
}

func newVMSupervisor(table *leaseTable, host *hostState, options Options) *vmSupervisor {
	return &vmSupervisor{table: table, host: host, options: options}
}

// run starts with a reset, because an earlier agent process may have left an
// attacker's state on the machine.
func (s *vmSupervisor) run(ctx context.Context) {
	retry := backoff.Backoff{Minimum: time.Second, Maximum: 15 * time.Second}
	for ctx.Err() == nil {
		err := s.runCycle(ctx, retry.RecordSuccess)
		if err != nil && ctx.Err() == nil {
			s.table.setOffline(s.host)
			slog.Warn("virtual machine is out of service and will be reset", "host", s.host.Name, "cause", err)
			sleep.For(ctx, retry.RecordFailure())
		}
	}
	if s.machine == nil {
		return
	}
	if err := s.machine.Close(); err != nil {
		slog.Warn("virtual machine was not released cleanly", "host", s.host.Name, "error", err)
	}
}

// runCycle resets the machine, calls reportStart once it serves, and returns when
// it needs the next reset. The result is nil if that is routine.
func (s *vmSupervisor) runCycle(ctx context.Context, reportStart func()) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	startTime, startTimeout := time.Now(), s.host.vmSettings.Load().StartTimeout
	startContext, cancelStart := context.WithTimeoutCause(ctx, startTimeout, fmt.Errorf("start_timeout %s has passed", startTimeout))
	defer cancelStart()
	running, err := s.resetMachine(startContext)
	if err != nil {
		return err
	}
	defer context.AfterFunc(running, func() { cancel(context.Cause(running)) })()
	defer startWorker(ctx, s.host.backend.monitorHost)()
	if err := s.waitForAnswer(startContext); err != nil {
		return err
	}
	if !s.isMeasured || !s.host.IsSingleSlot() {
		needsReset, err := s.measureFirstSpeed(ctx)
		if err != nil || needsReset {
			return err
		}
	} else {
		s.table.updateHosts(func() { s.host.decoys[0].usage.demand.resetDuration = time.Since(startTime) })
	}
	s.table.completeReset(s.host)
	reportStart()
	slog.Info("virtual machine is in service", "host", s.host.Name, "reset_duration", time.Since(startTime).Round(time.Millisecond))
	defer startWorker(ctx, func(ctx context.Context) {
		if cause := s.drainWhenDue(ctx); ctx.Err() == nil {
			cancel(cause)
		}
	})()
	if err := s.serveVisits(ctx); err != nil {
		return err
	}
	s.waitForLastReports(ctx)
	return nil
}

func (s *vmSupervisor) waitForLastReports(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, lastReportsTimeout)
	defer cancel()
	if err := s.table.waitUntil(ctx, func() bool { return !s.host.owesReports || !s.host.ready }); err != nil {
		slog.Warn("virtual machine is reset before it has reported its last files", "host", s.host.Name, "cause", err)
	}
}

func (s *vmSupervisor) resetMachine(ctx context.Context) (running context.Context, err error) {
	if s.machine == nil {
		s.machine, err = vm.Open(s.host.DecoyHost, s.options.Directory, s.options.Firewall)
		if err != nil {
			return nil, err
		}
	}
	return s.machine.Reset(ctx)
}

func (s *vmSupervisor) waitForAnswer(ctx context.Context) error {
	description := fmt.Sprintf("its ports do not answer at %s through %s", s.host.Address, s.host.Interface)
	defer startWorker(ctx, func(ctx context.Context) {
		for sleep.For(ctx, startWarningInterval) {
			slog.Warn("virtual machine is still starting", "host", s.host.Name, "cause", description)
		}
	})()
	if err := s.table.waitUntil(ctx, func() bool { return s.host.ready }); err != nil {
		return fmt.Errorf("%s: %w", description, err)
	}
	return nil
}

// measureFirstSpeed does not require a login to an external host, which may have
// no account for it. That login leaves traces, so the host needs another reset.
func (s *vmSupervisor) measureFirstSpeed(ctx context.Context) (needsReset bool, err error) {
	err = s.table.probeHost(ctx, s.host)
	if s.host.External != nil && err != nil {
		slog.Warn("holds cannot follow the speed of a virtual machine's commands", "host", s.host.Name, "error", err)
		err = nil
	}
	s.isMeasured = err == nil
	return s.host.External != nil && s.host.servesShell(), err
}

// serveVisits returns nil after the visit of a whole machine. A silent machine
// keeps its visits for the grace period, since it may only be paused.
func (s *vmSupervisor) serveVisits(ctx context.Context) error {
	host := s.host
	for {
		var isUsed, isReady bool
		err := s.table.waitUntil(ctx, func() bool {
			isUsed = host.phase == phaseResetting
			return isUsed || !host.ready
		})
		if err != nil || isUsed {
			return err
		}
		graceContext, cancel := context.WithTimeoutCause(ctx, s.options.GracePeriod, errNoAnswer)
		err = s.table.waitUntil(graceContext, func() bool {
			isUsed, isReady = host.phase == phaseResetting, host.ready
			return isUsed || isReady || !host.hasVisitsLocked()
		})
		cancel()
		switch {
		case err != nil || isUsed:
			return err
		case !isReady:
			return errNoAnswer
		}
	}
}

// drainWhenDue returns the cause of the drain when that is complete, or when ctx has ended.
func (s *vmSupervisor) drainWhenDue(ctx context.Context) error {
	cause := s.waitForDrainCause(ctx)
	if ctx.Err() != nil {
		return cause
	}
	slog.Info("virtual machine is draining", "host", s.host.Name, "cause", cause)
	s.table.updateHosts(func() { s.host.phase = max(s.host.phase, phaseDraining) })
	drainTimeout := s.host.vmSettings.Load().DrainTimeout
	ctx, cancel := context.WithTimeout(ctx, drainTimeout)
	defer cancel()
	if err := s.table.waitUntil(ctx, func() bool { return !s.host.hasVisitsLocked() }); err != nil {
		return fmt.Errorf("%w, and visits remain after drain_timeout %s", cause, drainTimeout)
	}
	return cause
}

// waitForDrainCause does not probe a whole machine, whose attacker would see that.
func (s *vmSupervisor) waitForDrainCause(ctx context.Context) error {
	lifetime := s.host.vmSettings.Load().Lifetime
	ctx, cancel := context.WithTimeout(ctx, lifetime-rand.N(lifetime/lifetimeSpreadDivisor))
	defer cancel()
	if s.host.IsSingleSlot() {
		<-ctx.Done()
	}
	for failureCount := 0; sleep.For(ctx, probeInterval); {
		err := s.table.probeHost(ctx, s.host)
		failureCount++
		if err == nil {
			failureCount = 0
		}
		if failureCount == failedProbeLimit {
			return err
		}
	}
	return errLifetimeEnded
}
