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

func getBucketName(lane record.Lane) []byte { return []byte(lane.String()) }

func encodeKey(key uint64) []byte { return binary.BigEndian.AppendUint64(nil, key) }

// openDatabase fails without leaving the file open.
func openDatabase(path string, isReadOnly bool) (d database, err error) {
	d.file, err = boltfile.Open(path, bbolt.Options{Timeout: time.Second, FreelistType: bbolt.FreelistMapType, ReadOnly: isReadOnly})
	if err == nil && !isReadOnly {
		err = boltfile.Update(d.file, func(transaction *bbolt.Tx) error {
			_, err := transaction.CreateBucketIfNotExists(valueBucketName)
			for lane := range record.LaneCount {
				_, laneErr := transaction.CreateBucketIfNotExists(getBucketName(lane))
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
		return d.file.View(func(transaction *bbolt.Tx) error { return view(transaction.Bucket(name)) })
	})
}

// loadContent adds the stored values to values, and returns the size of the stored batches.
func (d database) loadContent(values map[string]string) (size int64, err error) {
	err = d.viewBucket(valueBucketName, func(bucket *bbolt.Bucket) error {
		return bucket.ForEach(func(key, value []byte) error { values[string(key)] = string(value); return nil })
	})
	for lane := range record.LaneCount {
		err = errors.Join(err, d.viewBucket(getBucketName(lane), func(bucket *bbolt.Bucket) error {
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
