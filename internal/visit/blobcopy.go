package visit

import (
	"context"
	"slices"
)

// blobCopy is a copy that a blob lacks.
type blobCopy struct {
	key                    Key
	blob                   Blob
	sourceName, targetName string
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
	return append(copies, pendingCopies...)
}

// planBlobCopies repeats planned for each target.
func (r *repairRound) planBlobCopies(planned blobCopy) (copies []blobCopy) {
	var ownerNames, holderNames, otherNames []string
	for _, owner := range r.inventories[len(r.inventories)-1].rankOwners(planned.key) {
		ownerNames = append(ownerNames, owner.name)
		switch reached := r.owners[owner.name]; {
		case reached == nil || reached.call == nil:
		case r.hasCopy(owner.name, planned.key, planned.blob),
			planned.isPending() && slices.Contains(reached.listed[planned.key].OpenIDs, planned.blob.ID):
			holderNames = append(holderNames, owner.name)
		default:
			otherNames = append(otherNames, owner.name)
		}
	}
	sourceName, found := r.findCopy(planned.key, planned.blob)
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

func (r *repairRound) findCopy(key Key, blob Blob) (ownerName string, found bool) {
	for name := range r.owners {
		if r.hasCopy(name, key, blob) {
			return name, true
		}
	}
	return "", false
}

func (c *Client) copyBlob(ctx context.Context, planned blobCopy) (err error) {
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
