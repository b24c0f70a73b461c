package agent

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"decoysplice/internal/cluster/config"
	"decoysplice/internal/protocol"
)

// SetAdapters replaces Options.Adapters for the hosts that start later.
func (a *Agent) SetAdapters(adapters map[string]protocol.Adapter) { a.adapters.Store(&adapters) }

// SetHosts starts the hosts that are new and stops those that are gone. A host with
// another link, or an external one with other settings, is replaced, which ends its
// sessions. A virtual machine that needs a reset first drains. After an error no host
// has been replaced.
func (a *Agent) SetHosts(inventory []config.DecoyHost) error {
	a.inventoryMutex.Lock()
	defer a.inventoryMutex.Unlock()
	return a.setHostsLocked(inventory)
}

func (a *Agent) setHostsLocked(inventory []config.DecoyHost) error {
	current := a.table.listHosts()
	var hosts []*hostState
	var updates []config.DecoyHost
	for _, settings := range inventory {
		switch index := slices.IndexFunc(current, func(host *hostState) bool { return host.Name == settings.Name }); {
		case index < 0:
		case current[index].replacementDelay == nil && current[index].acceptsSettings(settings):
			hosts, updates = append(hosts, current[index]), append(updates, settings)
			continue
		case a.deferReplacement(current[index], settings):
			hosts, updates = append(hosts, current[index]), append(updates, current[index].keepDecoys(settings))
			continue
		}
		host, err := a.newHost(settings)
		if err != nil {
			return fmt.Errorf("decoy host %s: %w", settings.Name, err)
		}
		hosts, updates = append(hosts, host), append(updates, settings)
	}
	a.inventory = inventory
	a.table.setHosts(hosts, updates...)
	select {
	case a.inventoryChanges <- struct{}{}:
	default:
	}
	return nil
}

func (a *Agent) newHost(settings config.DecoyHost) (host *hostState, err error) {
	host = newHostState(settings)
	host.egress = newEgressReporter(a.table, host, a.options.RecordEgress)
	host.activity = newActivityReporter(a.table, host, a.options.RecordActivity)
	if host.External == nil {
		bundled := &bundledBackend{table: a.table, host: host, dialer: a.options.DialHost, gracePeriod: a.options.GracePeriod, openTimeout: bundledOpenTimeout}
		if bundled.reports = newReportReceiver(a.options.Spool, host.Name); bundled.reports.latestID.Load() == 0 { // The agent's disk may be new.
			host.activity.getRecoveryEnd = sync.OnceValue(func() time.Time { return time.Now().Add(reportingPeriod) })
		}
		host.sessions.loadSaved(a.options.Spool, host.Name, a.options.ReturnTTL)
		host.generations.loadSaved(a.options.Spool, host.Name, a.table.getReturnTTL())
		host.backend, host.requestSuspension = bundled, bundled.requestSuspension
		return host, nil
	}
	options := a.options
	options.Adapters = *a.adapters.Load()
	host.backend, err = newExternalBackend(a.table, host, options)
	return host, err
}

// runHosts keeps one runHost for each host of the inventory, until ctx ends. A
// removed host has released its interface before a new one starts.
func (a *Agent) runHosts(ctx context.Context) {
	stops := map[*hostState]func(){}
	defer func() {
		for _, stop := range stops {
			stop()
		}
	}()
	for ; ctx.Err() == nil; receiveValue(ctx, a.inventoryChanges) {
		hosts := a.table.listHosts()
		for host, stop := range stops {
			if !slices.Contains(hosts, host) {
				stop()
				delete(stops, host)
				slog.Info("decoy host was removed", "host", host.Name)
			}
		}
		for _, host := range hosts {
			if stops[host] == nil {
				stops[host] = startWorker(ctx, func(ctx context.Context) { a.runHost(ctx, host) })
			}
		}
	}
}

func (a *Agent) runHost(ctx context.Context, host *hostState) {
	if host.IsVM() {
		newVMSupervisor(a.table, host, a.options).run(ctx)
	} else {
		host.backend.monitorHost(ctx)
	}
}

// startWorker calls work in a goroutine. stop cancels it and waits for its return.
func startWorker(ctx context.Context, work func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	done := make(chan struct{})
	go func() {
		defer close(done)
		work(ctx)
	}()
	return func() {
		cancel()
		<-done
	}
}

// receiveValue returns the next value of channel, or the zero value if ctx ends.
func receiveValue[T any](ctx context.Context, channel <-chan T) (value T) {
	select {
	case value = <-channel:
	case <-ctx.Done():
	}
	return value
}
