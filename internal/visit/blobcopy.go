package visit

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"
)

// copyPlan is the result of the round with roundID.
type copyPlan struct {
	copies  []blobCopy
	roundID uint64
	// awaitingNames lists the owners that get operationConfirmCopies afterwards.
	awaitingNames []string
}

// blobCopy is a copy that a blob lacks.
type blobCopy struct {
	key                    Key
	blob                   Blob
	sourceName, targetName string
	// pastOwnerNames replaces sourceName if no owner of the round has listed the blob.
	pastOwnerNames []string
	// nextFrame is listedBallot.NextFrame if blob is pending, and so lacks its frame numbers.
	nextFrame uint64
}

func (c blobCopy) isPending() bool { return c.nextFrame > 0 }

// planCopies puts each blob of the latest records, and then each pending one, on two machines
// among the reached owners of the current inventory.
func (r *repairRound) planCopies(latest map[Key]latestEntry) (copies []blobCopy) {
	var pendingCopies []blobCopy
	for key, entry := range latest {
		for _, blob := range entry.Blobs {
			copies = append(copies, r.planBlobCopies(blobCopy{key: key, blob: blob})...)
		}
		for _, blob := range r.listPendingBlobs(key, entry) {
			pendingCopies = append(pendingCopies, r.planBlobCopies(blobCopy{key: key, blob: blob, nextFrame: entry.NextFrame})...)
		}
	}
	// A search may wait for a failed owner, so it must not delay the others.
	slices.SortStableFunc(copies, func(a, b blobCopy) int { return len(a.pastOwnerNames) - len(b.pastOwnerNames) })
	return append(copies, pendingCopies...)
}

// planBlobCopies repeats planned for each target.
func (r *repairRound) planBlobCopies(planned blobCopy) (copies []blobCopy) {
	var ownerNames, holderNames, otherNames []string
	for _, owner := range r.inventories[len(r.inventories)-1].rankOwners(planned.key) {
		ownerNames = append(ownerNames, owner.name)
		switch reached := r.owners[owner.name]; {
		case reached == nil || reached.call == nil || reached.recovery.HasFailedStore:
		case r.hasCopy(owner.name, planned.key, planned.blob),
			planned.isPending() && slices.Contains(reached.listed[planned.key].OpenIDs, planned.blob.ID):
			holderNames = append(holderNames, owner.name)
		default:
			otherNames = append(otherNames, owner.name)
		}
	}
	sourceName, found := r.findCopy(planned.key, planned.blob)
	if !found && !planned.isPending() {
		planned.pastOwnerNames = r.client.listPastOwners(planned.key, ownerNames)
		found = len(planned.pastOwnerNames) > 0
	}
	for _, targetName := range r.client.selectHolders(slices.Concat(holderNames, otherNames), ownerNames) {
		if found && !slices.Contains(holderNames, targetName) {
			planned.sourceName, planned.targetName = sourceName, targetName
			copies = append(copies, planned)
		}
	}
	return copies
}

func (r *repairRound) hasCopy(ownerName string, key Key, blob Blob) bool {
	owner := r.owners[ownerName]
	return owner != nil && owner.call != nil && owner.listed[key].CopySizes[blob.ID] >= blob.Size
}

// findCopy prefers an owner whose store works.
func (r *repairRound) findCopy(key Key, blob Blob) (ownerName string, found bool) {
	for name, owner := range r.owners {
		if r.hasCopy(name, key, blob) && (!found || !owner.recovery.HasFailedStore) {
			ownerName, found = name, true
		}
	}
	return ownerName, found
}

// searchPastOwners returns neither a name nor an error if all answer that they have no copy.
func (c *Client) searchPastOwners(ctx context.Context, planned blobCopy) (sourceName string, failure error) {
	for _, name := range planned.pastOwnerNames {
		err := c.readBlob(ctx, name, repairDialTimeout, callRequest{Key: planned.key, Blob: planned.blob, Frames: frameRange{First: 1}}, nil)
		if err == nil {
			return name, nil
		}
		if !errors.Is(err, errNoCopy) {
			failure = &holderError{ownerName: name, cause: err}
		}
	}
	return "", failure
}

// sendConfirmations follows the last copy of plan.
func (c *Client) sendConfirmations(ctx context.Context, plan *copyPlan) error {
	var calls errgroup.Group
	for _, name := range plan.awaitingNames {
		calls.Go(func() error {
			owner, err := c.startCall(ctx, name, transferTimeout, callRequest{Operation: operationConfirmCopies, RoundID: plan.roundID})
			if err != nil {
				return err
			}
			defer owner.close()
			return owner.receive(new(bool)) // Whatever has changed the round's id is followed by another plan.
		})
	}
	return calls.Wait()
}

func (c *Client) copyBlob(ctx context.Context, planned blobCopy) (err error) {
	if planned.sourceName == "" {
		if planned.sourceName, err = c.searchPastOwners(ctx, planned); planned.sourceName == "" {
			return err
		}
	}
	if planned.isPending() {
		if planned.blob, err = c.fetchBlobDescription(ctx, planned); err != nil || planned.blob.LastFrame < planned.nextFrame {
			return err
		}
	}
	request := callRequest{Key: planned.key, Blob: planned.blob, Frames: frameRange{First: planned.blob.FirstFrame, Last: planned.blob.LastFrame}}
	w, err := c.openBlobWriter(ctx, []string{planned.targetName}, transferTimeout, request)
	if err != nil {
		return err
	}
	defer w.close()
	if err := c.readBlob(ctx, planned.sourceName, transferTimeout, request, w.addFrame); err != nil {
		return err
	}
	return w.flush()
}
