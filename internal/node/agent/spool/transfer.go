package spool

import (
	"context"
	"log/slog"
	"maps"
	"time"
)

const (
	// commitInterval spaces the commits that no call of Sync waits for.
	commitInterval    = 50 * time.Millisecond
	readRetryInterval = time.Second
)

// committer moves a spool's pending changes to its disk.
type committer struct {
	*Spool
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
	c.pending, c.pendingSize, c.nextCommit = newChangeSet(), 0, make(chan struct{})
	maps.Copy(c.pending.forwardedKeys, changes.forwardedKeys)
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
	c.sealBatches(ctx, changes)
	isReadable := true
	for _, current := range c.queues {
		isReadable = isReadable && !current.isUnreadable.Load()
	}
	if isReadable && c.saveChanges(changes) {
		for _, current := range c.queues {
			sendToken(current.forwardRequests)
		}
		return nil
	}
	for key, batches := range changes.batches {
		if err := c.writeBatches(ctx, key, batches); err != nil {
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

func (c *committer) sealBatches(ctx context.Context, changes changeSet) {
	for key, batches := range changes.batches {
		current := c.openQueue(ctx, key)
		for _, batch := range batches {
			batch.Seal(current.nextBatch)
			current.nextBatch.Number++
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

// forwardBatches moves the stored batches of a queue to the log until ctx ends.
func (s *Spool) forwardBatches(ctx context.Context, key queueKey, current *queue) {
	reader := laneReader{database: s.database, queue: key}
	for ctx.Err() == nil && s.database.file != nil {
		group, err := reader.readGroup()
		if group.size > 0 {
			if s.writeBatches(ctx, key, group.batches) != nil {
				return
			}
			s.mutex.Lock()
			s.size, s.pending.forwardedKeys[key] = s.size-group.size, reader.getCompleteKey()
			s.mutex.Unlock()
			sendToken(s.commitRequests)
			continue
		}
		var retry <-chan time.Time
		if err != nil {
			retry = time.After(readRetryInterval)
		}
		if wasUnreadable := current.isUnreadable.Swap(err != nil); err != nil && !wasUnreadable {
			slog.Error("some events in the spool cannot be read, and are logged once they can", "error", err)
		}
		select {
		case <-ctx.Done():
		case <-retry:
		case <-current.forwardRequests:
		}
	}
}
