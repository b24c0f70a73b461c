package spool

import (
	"bytes"
	"encoding/binary"
	"log/slog"
	"slices"

	"go.etcd.io/bbolt"

	"decoysplice/internal/capture/record"
)

// readSizeLimit ends the batches of one read.
const readSizeLimit = 1 << 20

// batchGroup holds some of a queue's stored batches.
type batchGroup struct {
	batches []record.Batch
	// size includes the batches with a wrong checksum, which batches omits.
	size int64
}

func (g *batchGroup) addBatch(encoded []byte) {
	if len(encoded) == 0 {
		return
	}
	if batch, err := record.ParseBatch(bytes.Clone(encoded)); err == nil {
		g.batches = append(g.batches, batch)
	} else {
		slog.Error("spooled events are lost", "error", err)
	}
	g.size += int64(len(encoded))
}

// laneReader returns each stored batch of a queue once. It continues after the batches
// that it cannot read, and tries those again in each later call.
type laneReader struct {
	database database
	queue    queueKey
	// Each key up to lastKey has been read, or is in unreadKeys, which ascend.
	lastKey    uint64
	unreadKeys []uint64
}

// getCompleteKey returns the key up to which all batches have been read.
func (r *laneReader) getCompleteKey() uint64 {
	if len(r.unreadKeys) > 0 {
		return r.unreadKeys[0] - 1
	}
	return r.lastKey
}

// readGroup returns an empty group only if no further batch can be read now. That is
// followed by an error if some remain.
func (r *laneReader) readGroup() (group batchGroup, err error) {
	var finalKey uint64
	name := r.queue.getBucketName()
	err = r.database.viewBucket(name, func(bucket *bbolt.Bucket) error {
		finalKey = bucket.Sequence()
		cursor := bucket.Cursor()
		for key, encoded := cursor.Seek(encodeKey(r.lastKey + 1)); key != nil && group.size < readSizeLimit; key, encoded = cursor.Next() {
			group.addBatch(encoded)
			r.lastKey = binary.BigEndian.Uint64(key)
		}
		return nil
	})
	if group.size > 0 {
		return group, nil
	}
	readKey := func(key uint64) bool {
		keyErr := r.database.viewBucket(name, func(bucket *bbolt.Bucket) error { group.addBatch(bucket.Get(encodeKey(key))); return nil })
		if keyErr != nil {
			err = keyErr
		}
		return keyErr == nil
	}
	// A cursor cannot pass a damaged page, but the keys are consecutive.
	for err != nil && r.lastKey < finalKey && group.size == 0 {
		if r.lastKey++; !readKey(r.lastKey) {
			r.unreadKeys = append(r.unreadKeys, r.lastKey)
		}
	}
	if group.size == 0 {
		r.unreadKeys = slices.DeleteFunc(r.unreadKeys, func(key uint64) bool { return group.size < readSizeLimit && readKey(key) })
	}
	return group, err
}
