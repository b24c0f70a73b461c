package spool

import (
	"context"
	"log/slog"
	"maps"
	"time"

	"decoysplice/internal/capture/record"
)

const (
	// commitInterval spaces the commits that no call of Sync waits for.
	commitInterval    = 50 * time.Millisecond
	readRetryInterval = time.Second
)

// committer moves a spool's pending changes to its disk.
type committer struct {
	*Spool
	// The lanes use consecutive series from firstSeries on.
	firstSeries uint64
	batchCounts [record.LaneCount]uint64
	// unsavedValues holds those of the failed commits since the last successful one.
	unsavedValues map[string]string
}

func (c *committer) run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.commitRequests:
		}
		changes, committed := c.takeChanges()
		if c.storeChanges(ctx, changes) != nil {
			return
		}
		close(committed)
		select {
		case <-c.urgentRequests:
		case <-time.After(commitInterval):
		}
	}
}

func (c *committer) takeChanges() (changes changeSet, committed chan struct{}) {
	c.commitMutex.Lock()
	defer c.commitMutex.Unlock()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	changes, committed = c.pending, c.nextCommit
	c.pending, c.pendingSize, c.nextCommit = changeSet{values: map[string]string{}, forwardedKeys: changes.forwardedKeys}, 0, make(chan struct{})
	return changes, committed
}

// storeChanges fails only when ctx has ended.
func (c *committer) storeChanges(ctx context.Context, changes changeSet) error {
	var size int64
	for _, batches := range changes.batches {
		for _, batch := range batches {
			size += int64(len(batch))
		}
	}
	c.sealBatches(changes)
	isReadable := true
	for lane := range record.LaneCount {
		isReadable = isReadable && !c.isUnreadable[lane].Load()
	}
	if isReadable && c.saveChanges(changes) {
		for _, requests := range c.forwardRequests {
			sendToken(requests)
		}
		return nil
	}
	for lane := range record.LaneCount {
		if err := c.log.WriteBatches(ctx, lane, changes.batches[lane]); err != nil {
			return err
		}
	}
	if !isReadable {
		c.saveChanges(changeSet{values: changes.values, forwardedKeys: changes.forwardedKeys})
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.size -= size
	return nil
}

func (c *committer) sealBatches(changes changeSet) {
	for lane, batches := range changes.batches {
		for _, batch := range batches {
			batch.Seal(record.BatchID{Series: c.firstSeries + uint64(lane), Number: c.batchCounts[lane]})
			c.batchCounts[lane]++
		}
	}
}

func (c *committer) saveChanges(changes changeSet) (isSaved bool) {
	if c.database.file == nil {
		return false
	}
	hadFailed := c.unsavedValues != nil
	if hadFailed {
		maps.Copy(c.unsavedValues, changes.values)
		changes.values = c.unsavedValues
	}
	err := c.database.applyChanges(changes)
	if c.unsavedValues = nil; err != nil {
		c.unsavedValues = changes.values
	}
	if err != nil && !hadFailed {
		slog.Error("the spool cannot be written, so events stay in memory until the capture log has them", "error", err)
	}
	return err == nil
}

// forwardBatches moves the stored batches of lane to the log until ctx ends.
func (s *Spool) forwardBatches(ctx context.Context, lane record.Lane) {
	reader := laneReader{database: s.database, lane: lane}
	for ctx.Err() == nil && s.database.file != nil {
		group, err := reader.readGroup()
		if group.size > 0 {
			if s.log.WriteBatches(ctx, lane, group.batches) != nil {
				return
			}
			s.mutex.Lock()
			s.size, s.pending.forwardedKeys[lane] = s.size-group.size, reader.getCompleteKey()
			s.mutex.Unlock()
			sendToken(s.commitRequests)
			continue
		}
		var retry <-chan time.Time
		if err != nil {
			retry = time.After(readRetryInterval)
		}
		if wasUnreadable := s.isUnreadable[lane].Swap(err != nil); err != nil && !wasUnreadable {
			slog.Error("some events in the spool cannot be read, and are logged once they can", "error", err)
		}
		select {
		case <-ctx.Done():
		case <-retry:
		case <-s.forwardRequests[lane]:
		}
	}
}
