package spool

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"runtime/debug"
	"time"

	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"

	"decoysplice/internal/capture/record"
)

// readSizeLimit ends the batches of one read.
const readSizeLimit = 1 << 20

var valueBucketName = []byte("values")

// database is a spool's file. It has a bucket of batches for each lane, and one of values.
type database struct {
	// file is nil if it cannot be opened.
	file *bbolt.DB
}

// changeSet is the content of one transaction.
type changeSet struct {
	batches [record.LaneCount][]record.Batch
	// values has "" for a removed key.
	values map[string]string
	// forwardedKeys has the key up to which each lane's batches are removed.
	forwardedKeys [record.LaneCount]uint64
}

// catchCorruption returns the panic or fault that a damaged file causes in bbolt as an error.
func catchCorruption(access func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w: %v", bolterrors.ErrInvalid, cause)
		}
	}()
	return access()
}

func isDamage(err error) bool {
	return errors.Is(err, bolterrors.ErrInvalid) || errors.Is(err, bolterrors.ErrChecksum)
}

func getBucketName(lane record.Lane) []byte { return []byte(lane.String()) }

func encodeKey(key uint64) []byte { return binary.BigEndian.AppendUint64(nil, key) }

// openDatabase adds the stored values to values, and returns the size of the stored batches.
func openDatabase(path string, values map[string]string) (d database, size int64, err error) {
	err = catchCorruption(func() (err error) {
		if d.file, err = bbolt.Open(path, 0o600, &bbolt.Options{Timeout: time.Second, FreelistType: bbolt.FreelistMapType}); err != nil {
			return err
		}
		return d.file.Update(func(transaction *bbolt.Tx) error {
			err := visitBucket(transaction, valueBucketName, func(key, value []byte) { values[string(key)] = string(value) })
			for lane := range record.LaneCount {
				err = errors.Join(err, visitBucket(transaction, getBucketName(lane), func(_, batch []byte) { size += int64(len(batch)) }))
			}
			return err
		})
	})
	if err != nil && d.file != nil {
		return database{}, 0, errors.Join(err, d.file.Close())
	}
	return d, size, err
}

func visitBucket(transaction *bbolt.Tx, name []byte, visit func(key, value []byte)) error {
	bucket, err := transaction.CreateBucketIfNotExists(name)
	if err != nil {
		return err
	}
	return bucket.ForEach(func(key, value []byte) error { visit(key, value); return nil })
}

func (d database) applyChanges(changes changeSet) error {
	return catchCorruption(func() error { return d.file.Update(changes.writeTo) })
}

func (c changeSet) writeTo(transaction *bbolt.Tx) (err error) {
	for key, value := range c.values {
		if bucket := transaction.Bucket(valueBucketName); value == "" {
			err = errors.Join(err, bucket.Delete([]byte(key)))
		} else {
			err = errors.Join(err, bucket.Put([]byte(key), []byte(value)))
		}
	}
	for lane := range record.LaneCount {
		bucket := transaction.Bucket(getBucketName(lane))
		bucket.FillPercent = 1 // The keys ascend.
		if first, _ := bucket.Cursor().First(); first != nil {
			for key := binary.BigEndian.Uint64(first); key <= c.forwardedKeys[lane]; key++ {
				err = errors.Join(err, bucket.Delete(encodeKey(key)))
			}
		}
		for _, batch := range c.batches[lane] {
			key, sequenceErr := bucket.NextSequence()
			err = errors.Join(err, sequenceErr, bucket.Put(encodeKey(key), batch))
		}
	}
	return err
}

// batchGroup is a run of a lane's stored batches.
type batchGroup struct {
	batches []record.Batch
	// lastKey and size include the damaged batches, which batches omits.
	lastKey uint64
	size    int64
}

// readBatches returns the first batches after previousKey.
func (d database) readBatches(lane record.Lane, previousKey uint64) (group batchGroup, err error) {
	err = catchCorruption(func() error {
		return d.file.View(func(transaction *bbolt.Tx) error {
			cursor := transaction.Bucket(getBucketName(lane)).Cursor()
			for key, encoded := cursor.Seek(encodeKey(previousKey + 1)); key != nil && group.size < readSizeLimit; key, encoded = cursor.Next() {
				group.lastKey, group.size = binary.BigEndian.Uint64(key), group.size+int64(len(encoded))
				if batch, err := record.ParseBatch(bytes.Clone(encoded)); err == nil {
					group.batches = append(group.batches, batch)
				} else {
					slog.Error("spooled events are lost", "error", err)
				}
			}
			return nil
		})
	})
	return group, err
}
