package visit

import (
	"context"
	"encoding/binary"
	"io"
	"math"
	"os"
)

// A blob is pending from its holders' sync until a record names it, which lasts for as long as its
// author reaches no majority. The author does not notice if a holder loses it meanwhile, so repairs copy it too.

// getNextFrame returns the lowest LastFrame of a blob that a later state can add, or 0 if there is none.
func (s State) getNextFrame() uint64 {
	switch {
	case s.HasSlot(), s.MissingSlot != Slot{}:
		return 1
	case s.HasArchive():
		return 0
	}
	return s.Version + 1
}

// listPendingBlobs returns the ID and Size of each blob of which an owner has more than latest names.
func (r *repairRound) listPendingBlobs(key Key, latest latestEntry) (pending []Blob) {
	if latest.NextFrame == 0 {
		return nil
	}
	sizes := map[uint64]int64{}
	for _, owner := range r.owners {
		if owner.call == nil {
			continue
		}
		for id, size := range owner.listed[key].CopySizes {
			sizes[id] = max(sizes[id], size)
		}
	}
	for _, named := range latest.Blobs {
		if sizes[named.ID] <= named.Size {
			delete(sizes, named.ID)
		}
	}
	for id, size := range sizes {
		pending = append(pending, Blob{ID: id, Size: size})
	}
	return pending
}

func (c *Client) fetchBlobDescription(ctx context.Context, planned blobCopy) (described Blob, err error) {
	source, err := c.startCall(ctx, planned.sourceName, transferTimeout, callRequest{Operation: operationDescribeBlob, Key: planned.key, Blob: planned.blob})
	if err != nil {
		return Blob{}, err
	}
	defer source.close()
	err = source.receive(&described)
	return described, err
}

// describeBlob returns no frames for a copy that has been freed. It verifies
// the payloads, since sendBlob would remove the whole copy for a torn end.
func (d *Directory) describeBlob(name blobName) Blob {
	described := Blob{ID: name.id}
	file, err := d.disk.openFile(name, os.O_RDONLY)
	if err != nil {
		return described
	}
	defer file.Close()
	var size int64
	d.updateEntry(name.key, func(e *entry) {
		if stored := e.blobs[name.id]; stored != nil {
			size = stored.size
		}
	})
	var first frameHeader
	if binary.Read(io.NewSectionReader(file, 0, size), binary.LittleEndian, &first) != nil {
		return described
	}
	// The scan always fails, after the last intact frame.
	_ = scanFrames(io.NewSectionReader(file, 0, size), first.Number, frameRange{Last: math.MaxUint64}, func(read Entry) error {
		described.FirstFrame, described.LastFrame, described.Size = first.Number, read.Version, described.Size+int64(read.getFrameSize())
		return nil
	})
	return described
}
