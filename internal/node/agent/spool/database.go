package spool

import (
	"encoding/binary"
	"errors"
	"time"

	"go.etcd.io/bbolt"

	"decoysplice/internal/base/boltfile"
	"decoysplice/internal/capture/record"
)

var valueBucketName = []byte("values")

// database is a spool's file. It has a bucket of batches for each queue, and one of values.
type database struct {
	// file is nil if it cannot be opened.
	file *bbolt.DB
}

// changeSet is the content of one transaction.
type changeSet struct {
	batches map[queueKey][]record.Batch
	// values has "" for a removed key.
	values map[string]string
	// forwardedKeys has the key up to which each queue's batches are removed.
	forwardedKeys map[queueKey]uint64
}

func newChangeSet() changeSet {
	return changeSet{batches: map[queueKey][]record.Batch{}, values: map[string]string{}, forwardedKeys: map[queueKey]uint64{}}
}

func encodeKey(key uint64) []byte { return binary.BigEndian.AppendUint64(nil, key) }

// openDatabase fails without leaving the file open.
func openDatabase(path string, isReadOnly bool) (d database, err error) {
	d.file, err = boltfile.Open(path, bbolt.Options{Timeout: time.Second, FreelistType: bbolt.FreelistMapType, ReadOnly: isReadOnly})
	if err == nil && !isReadOnly {
		err = boltfile.Update(d.file, func(transaction *bbolt.Tx) error {
			_, err := transaction.CreateBucketIfNotExists(valueBucketName)
			for lane := range record.LaneCount {
				_, laneErr := transaction.CreateBucketIfNotExists(queueKey{lane: lane}.getBucketName())
				err = errors.Join(err, laneErr)
			}
			return err
		})
	}
	if err != nil {
		return database{}, errors.Join(err, d.closeFile())
	}
	return d, nil
}

func (d database) closeFile() error {
	if d.file == nil {
		return nil
	}
	return d.file.Close()
}

func (d database) viewBucket(name []byte, view func(*bbolt.Bucket) error) error {
	return boltfile.CatchCorruption(func() error {
		return d.file.View(func(transaction *bbolt.Tx) error {
			if bucket := transaction.Bucket(name); bucket != nil {
				return view(bucket)
			}
			return nil // The queue's first batch has not been stored yet.
		})
	})
}

// listQueues returns those of the agent's own cell even after an error.
func (d database) listQueues() (keys []queueKey, err error) {
	for lane := range record.LaneCount {
		keys = append(keys, queueKey{lane: lane})
	}
	if d.file == nil {
		return keys, nil
	}
	err = boltfile.CatchCorruption(func() error {
		return d.file.View(func(transaction *bbolt.Tx) error {
			return transaction.ForEach(func(name []byte, _ *bbolt.Bucket) error {
				if key, isQueue := parseBucketName(name); isQueue && key.cell != "" {
					keys = append(keys, key)
				}
				return nil
			})
		})
	})
	return keys, err
}

// loadContent adds the stored values to values, and returns the size of the stored batches.
func (d database) loadContent(values map[string]string) (size int64, err error) {
	err = d.viewBucket(valueBucketName, func(bucket *bbolt.Bucket) error {
		return bucket.ForEach(func(key, value []byte) error { values[string(key)] = string(value); return nil })
	})
	keys, listErr := d.listQueues()
	err = errors.Join(err, listErr)
	for _, key := range keys {
		err = errors.Join(err, d.viewBucket(key.getBucketName(), func(bucket *bbolt.Bucket) error {
			return bucket.ForEach(func(_, batch []byte) error { size += int64(len(batch)); return nil })
		}))
	}
	return size, err
}

func (d database) applyChanges(changes changeSet) error {
	return boltfile.Update(d.file, changes.writeTo)
}

func (c changeSet) writeTo(transaction *bbolt.Tx) (err error) {
	for key, value := range c.values {
		if bucket := transaction.Bucket(valueBucketName); value == "" {
			err = errors.Join(err, bucket.Delete([]byte(key)))
		} else {
			err = errors.Join(err, bucket.Put([]byte(key), []byte(value)))
		}
	}
	for queue, forwardedKey := range c.forwardedKeys {
		bucket := transaction.Bucket(queue.getBucketName())
		if first, _ := bucket.Cursor().First(); first != nil {
			for key := binary.BigEndian.Uint64(first); key <= forwardedKey; key++ {
				err = errors.Join(err, bucket.Delete(encodeKey(key)))
			}
		}
	}
	for queue, batches := range c.batches {
		bucket, bucketErr := transaction.CreateBucketIfNotExists(queue.getBucketName())
		if bucketErr != nil {
			return errors.Join(err, bucketErr)
		}
		bucket.FillPercent = 1 // The keys ascend.
		for _, batch := range batches {
			key, sequenceErr := bucket.NextSequence()
			err = errors.Join(err, sequenceErr, bucket.Put(encodeKey(key), batch))
		}
	}
	return err
}
