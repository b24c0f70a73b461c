// Package decoyhost serves the bundled decoys of one decoy host to its agent. The
// process is untrusted: it holds no cluster key and enforces no limit that the
// honeynet relies on.
package decoyhost

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"decoysplice/internal/base/cpuload"
	"decoysplice/internal/base/filelock"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/containment/egress"
	"decoysplice/internal/decoy"
	"decoysplice/internal/decoy/full"
	"decoysplice/internal/decoy/sandbox/audit"
	"decoysplice/internal/decoy/standin"
	"decoysplice/internal/link"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/adapters"
	"decoysplice/internal/protocol/event"
)

// eventQueueLimit bounds the egress events that wait for the agent.
const eventQueueLimit = 8192

// Host runs many emulated decoys or full machines.
type Host struct {
	adapters     map[string]protocol.Adapter
	standIn      *standin.StandIn
	members      map[string]*member
	watchdog     watchdog
	activities   *activityQueue
	reports      *reportQueue
	recorders    audit.Group
	generations  generationQueue
	restores     restoreQueue
	incarnations incarnationList
	// isWhole makes the host confirm each release, for which the reset waits.
	isWhole bool
	events  chan event.Egress
	// latestLegs maps a slotKey to the *egress.Leg that has sent the slot's latest command.
	latestLegs sync.Map
	// retainedSlots has each *leasedSlot that can outlive its agent as a key.
	retainedSlots sync.Map
	// returnTTL is the time.Duration of the latest link.FrameReturnTTL.
	returnTTL atomic.Int64
	// diskFailure is nil while the store can be written.
	diskFailure atomic.Pointer[string]
	// store is nil if the host suspends no slot. savedSlots holds its archives from New until Serve, and orphans its running sandboxes.
	store             *slotStore
	savedSlots        map[string]archiveHeader
	orphans           []*orphanedSlot
	eventLimiter      *egress.Limiter
	sinkholeDirectory string
}

// member is one decoy. It has either emulators or a machine.
type member struct {
	standin.Decoy
	emulators       map[string]decoy.Emulator // by protocol
	machine         *full.Machine
	listedProtocols []string
}

// New starts the decoys in settings.
func New(deployment *config.Deployment, settings config.DecoyHost) (*Host, error) {
	standIn, err := standin.Open(standin.Options{InjectFile: settings.InjectFile, JournalDirectory: settings.JournalDirectory})
	if err != nil {
		return nil, err
	}
	h := &Host{
		adapters:    adapters.New(deployment.Protocols),
		standIn:     standIn,
		activities:  newActivityQueue(),
		reports:     newReportQueue(),
		generations: generationQueue{added: make(chan struct{}, 1)},
		isWhole:     settings.IsSingleSlot(),
		members:     map[string]*member{},
		events:      make(chan event.Egress, eventQueueLimit),
	}
	h.sinkholeDirectory = settings.SinkholeDirectory
	h.eventLimiter = egress.NewLimiter(rate.Inf, 0, h.offerEvent)
	positions, emulators := numberDecoys(deployment), newEmulatorCache(deployment)
	var starts errgroup.Group
	for _, entry := range settings.Decoys {
		added := &member{Decoy: positions[entry.Name], listedProtocols: entry.Protocols}
		h.members[entry.Name] = added
		starts.Go(func() (err error) {
			if entry.Tier == protocol.Cheap {
				added.emulators, err = emulators.getEmulators(entry)
			} else {
				added.machine, err = full.New(full.Options{
					Adapters:       h.adapters,
					Protocols:      entry.Protocols,
					Real:           settings.Real,
					OwnsKernel:     settings.IsSingleSlot(),
					WarmSlotCount:  getWarmSlotCount(settings),
					Limits:         computeSlotLimits(settings),
					ImagePath:      settings.Image,
					CacheDirectory: settings.Directory,
					NewDestination: func(string) audit.Destination { return h.newDestination(entry.Name) },
					Network: SlotNetwork{
						SinkholeDirectory: settings.SinkholeDirectory,
						Record:            func(attempt event.Egress) { h.queueEvent(entry.Name, attempt) },
					},
				})
			}
			if err != nil {
				return fmt.Errorf("decoy %s: %w", entry.Name, err)
			}
			return nil
		})
	}
	if err = starts.Wait(); err == nil && h.hasFullMachine() && !h.isWhole && settings.SlotDirectory != "" {
		err = h.openStore(settings.SlotDirectory)
	}
	if err != nil {
		return nil, errors.Join(err, h.Close())
	}
	return h, nil
}

func (h *Host) openStore(directory string) (err error) {
	if h.store, err = openSlotStore(directory); err == nil {
		h.returnTTL.Store(int64(h.store.loadReturnTTL()))
		h.savedSlots, err = h.store.loadHeaders()
	}
	if err == nil {
		h.orphans, err = h.store.recoverSlots(h.savedSlots)
	}
	if err == nil {
		err = h.store.removeOutdatedArchives(h.savedSlots)
	}
	if err != nil {
		return fmt.Errorf(`open the saved slots, whose parent the host's key "directory" sets: %w`, err)
	}
	return nil
}

// numberDecoys returns each decoy's position in its tier, by name.
func numberDecoys(deployment *config.Deployment) map[string]standin.Decoy {
	tiers := map[protocol.Tier][]string{}
	for _, settings := range deployment.ListDecoyHosts() {
		for _, entry := range settings.Decoys {
			tiers[entry.Tier] = append(tiers[entry.Tier], entry.Name)
		}
	}
	positions := map[string]standin.Decoy{}
	for tier, names := range tiers {
		for index, name := range names {
			positions[name] = standin.Decoy{Name: name, Tier: tier, Index: index, Count: len(names)}
		}
	}
	return positions
}

// Serve answers the agent until stopped ends, and returns when all slots have been
// saved or destroyed, and their reports delivered or saved.
func (h *Host) Serve(stopped context.Context, listener net.Listener) {
	if h.store != nil {
		h.loadReports()
	}
	defer h.saveReports()
	// The forwarders outlast the slots.
	var forwarders, workers sync.WaitGroup
	forwarding, stopForwarding := context.WithCancel(context.WithoutCancel(stopped))
	defer forwarders.Wait()
	defer stopForwarding()
	defer workers.Wait()
	h.activities.stopped = forwarding.Done()
	forwarders.Go(func() { forwardQueue(forwarding, h.events, h.reports, encodeEvent) })
	forwarders.Go(func() { h.activities.forwardFrames(forwarding, h.reports) })
	ctx, stopServing := context.WithCancel(forwarding)
	workers.Go(func() {
		defer stopServing()
		<-stopped.Done()
		h.reports.removeBound()
		h.deliverReports()
	})
	h.retainSavedSlots(&workers)
	h.retainOrphans(ctx, &workers)
	workers.Go(func() { h.watchdog.checkSessions(ctx) })
	workers.Go(func() { h.probeDisk(ctx) })
	link.Serve(ctx, listener, func(ctx context.Context, control *link.Control) link.Handler {
		handler := &agentHandler{ctx: ctx, host: h, control: control, workers: &workers}
		h.incarnations.addIncarnation(ctx, control)
		workers.Go(func() {
			control.Send(link.FrameDecoys, h.listDecoys())
			control.Send(link.FrameReportAck, nil)
		})
		if h.hasFullMachine() {
			workers.Go(func() {
				// An agent that adopted slots before this report would evict them, and without suspension.
				report := h.newUtilizationReporter(control)
				report(0)
				handler.sendRetainedSlots()
				cpuload.Watch(ctx, report)
			})
		}
		return handler
	})
	h.saveRetainedSlots()
}

func (h *Host) listDecoys() link.RunningDecoys {
	running := link.RunningDecoys{}
	for name, listed := range h.members {
		if listed.machine != nil {
			running[name] = link.RunningDecoy{Tier: protocol.Full, Protocols: listed.machine.Protocols(), ListedProtocols: listed.listedProtocols}
		} else {
			running[name] = link.RunningDecoy{Tier: protocol.Cheap, Protocols: slices.Collect(maps.Keys(listed.emulators))}
		}
	}
	return running
}

// Close stops the machines and completes the stand-ins' journal.
func (h *Host) Close() error {
	if h.store != nil {
		defer filelock.Release(h.store.lock)
	}
	var closes errgroup.Group
	closes.Go(h.standIn.Close)
	for _, target := range h.members {
		if target.machine != nil {
			closes.Go(target.machine.Close)
		}
	}
	return closes.Wait()
}
