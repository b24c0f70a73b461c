package pool

import (
	"context"
	"fmt"
	"io"
	"net/netip"

	"decoysplice/internal/link"
	"decoysplice/internal/protocol"
)

func (p *Pool) openForJob(ctx context.Context, job link.ArchiveJob, request link.OpenRequest) (*link.Leg, error) {
	request.Binding.Source, request.Binding.Target = netip.AddrPortFrom(job.Key.Source, 0), netip.AddrPortFrom(job.Key.Target, 0)
	request.Binding.Protocol, request.Slot = job.Key.Protocol, job.Slot
	return p.openOnSlotAgent(ctx, request)
}

// OpenSnapshot streams the present state of the slot of job until ctx ends. isUrgent and minGeneration are as in link.OpenRequest.
func (p *Pool) OpenSnapshot(ctx context.Context, job link.ArchiveJob, minGeneration uint64, isUrgent bool) (link.Snapshot, error) {
	request := link.OpenRequest{Transfer: link.TransferSnapshot, Returning: true, MinGeneration: minGeneration, IsUrgent: isUrgent}
	leg, err := p.openForJob(ctx, job, request)
	if err != nil {
		return link.Snapshot{}, err
	}
	context.AfterFunc(ctx, func() { leg.Close() })
	return link.ReceiveSnapshot(leg)
}

// ReportArchive tells the slot's agent the result of job. A report may be lost.
func (p *Pool) ReportArchive(ctx context.Context, job link.ArchiveJob, result link.SlotAction) {
	if leg, err := p.openForJob(ctx, job, link.OpenRequest{SlotAction: result, Ticket: job.Ticket, MinSpace: job.MinSpace}); err == nil {
		leg.Close()
	}
}

// GetAgentName returns an empty string for an unknown decoy.
func (p *Pool) GetAgentName(decoyName string) string {
	if agent := p.findAgent(decoyName); agent != nil {
		return agent.node.Name
	}
	return ""
}

// IsSilent reports whether decoyName is unreachable, or has left a probe unanswered. It starts a probe.
func (p *Pool) IsSilent(decoyName string) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	target := p.members[decoyName]
	if target == nil || !target.available {
		return true
	}
	target.host.health.observeRequest()
	return target.host.health.isSilent.Load()
}

// RestoreSlot returns the lease of a new slot with the state of a snapshot. It calls openSnapshot once a host
// is ready for it, and reportProgress whenever the wait for that has advanced. An error wraps ErrUnavailable
// if no host has tried the snapshot. isComplete is false if a server of the slot stays down.
func (p *Pool) RestoreSlot(ctx context.Context, binding protocol.Binding, openSnapshot func() io.ReadCloser, reportProgress func()) (_ *Lease, isComplete bool, _ error) {
	lease, err := p.Open(ctx, Request{Tier: protocol.Full, Binding: binding, transfer: link.TransferRestore})
	if err != nil {
		if link.IsRefusal(err, link.ErrRestoreQueued) {
			reportProgress()
		}
		return nil, false, err
	}
	defer context.AfterFunc(ctx, func() { lease.Close() })()
	var result protocol.Message
	if _, err = waitForEndMarker(lease, reportProgress); err == nil {
		err = writeSnapshot(lease, openSnapshot())
	}
	if err == nil {
		result, err = waitForEndMarker(lease, reportProgress)
	}
	if err != nil {
		lease.Close()
		return nil, false, fmt.Errorf("restore on decoy %s: %w", lease.Decoy(), err)
	}
	return lease, !result.Has(protocol.Approximate), nil
}

func waitForEndMarker(lease *Lease, reportProgress func()) (protocol.Message, error) {
	for {
		message, err := lease.Read()
		if err != nil {
			return message, err
		}
		if reportProgress(); message.Has(protocol.End) {
			return message, nil
		}
	}
}

// writeSnapshot leaves an error of lease to its next Read, which has the host's reason.
func writeSnapshot(lease *Lease, snapshot io.ReadCloser) error {
	defer snapshot.Close()
	for {
		chunk, err := link.ReadSnapshotChunk(snapshot)
		if err != nil || lease.Write(chunk) != nil || chunk.Has(protocol.End) {
			return err
		}
	}
}
