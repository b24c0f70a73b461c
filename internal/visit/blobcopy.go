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
}

// planCopies puts each blob of the latest records on two machines among the reached owners of the current inventory.
func (r *repairRound) planCopies(latest map[Key]latestEntry) (copies []blobCopy) {
	current := r.inventories[len(r.inventories)-1]
	for key, entry := range latest {
		for _, blob := range entry.Blobs {
			var ownerNames, holderNames, otherNames []string
			for _, owner := range current.rankOwners(key) {
				ownerNames = append(ownerNames, owner.name)
				if r.hasCopy(owner.name, key, blob) {
					holderNames = append(holderNames, owner.name)
				} else if reached := r.owners[owner.name]; reached != nil && reached.call != nil {
					otherNames = append(otherNames, owner.name)
				}
			}
			for _, targetName := range r.client.selectHolders(slices.Concat(holderNames, otherNames), ownerNames) {
				if slices.Contains(holderNames, targetName) {
					continue
				}
				if sourceName, found := r.findCopy(key, blob); found {
					copies = append(copies, blobCopy{key: key, blob: blob, sourceName: sourceName, targetName: targetName})
				}
			}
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

func (c *Client) copyBlob(ctx context.Context, planned blobCopy) error {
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
