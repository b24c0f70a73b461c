package visit

import (
	"container/list"
	"sync"
	"time"
)

const (
	// recordCacheLimit bounds the bytes of a recordCache.
	recordCacheLimit = 32 << 20
	// cachedRecordOverhead is the size of a cachedRecord without its tail and role.
	cachedRecordOverhead = 2 << 10
)

// recordCache has the last record of each visit that a proxy's members have kept, until that visit
// may have expired. It is the only copy if most owners lose their disks. It is safe for concurrent use.
type recordCache struct {
	mutex sync.Mutex
	// queue has *cachedRecord values, the oldest first.
	queue    list.List
	elements map[Key]*list.Element
	size     int
	// returnTTL is the latest argument of setReturnTTL.
	returnTTL time.Duration
	// ownerNames has each owner of a record that was added.
	ownerNames map[string]bool
	// ownersAdded is notified when ownerNames grows.
	ownersAdded signal
}

type cachedRecord struct {
	key        Key
	record     Record
	expiryTime time.Time
}

func (r *cachedRecord) getSize() int {
	return cachedRecordOverhead + len(r.record.Log.Tail) + len(r.record.Identity.Role)
}

func newRecordCache() *recordCache {
	return &recordCache{elements: map[Key]*list.Element{}, ownerNames: map[string]bool{}, ownersAdded: make(signal, 1)}
}

// setReturnTTL empties the cache if the value falls, since a connection through another proxy may then end a visit earlier.
func (c *recordCache) setReturnTTL(returnTTL time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for returnTTL < c.returnTTL && c.queue.Len() > 0 {
		c.removeLocked(c.queue.Front())
	}
	c.returnTTL = returnTTL
}

func (c *recordCache) addRecord(key Key, record Record, owners []candidate) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if element := c.elements[key]; element != nil {
		record = mergeRecords(record, element.Value.(*cachedRecord).record)
		c.removeLocked(element)
	}
	added := &cachedRecord{key: key, record: record, expiryTime: time.Now().Add(c.returnTTL)}
	c.elements[key], c.size = c.queue.PushBack(added), c.size+added.getSize()
	for oldest := c.queue.Front(); oldest != nil; oldest = c.queue.Front() {
		if c.size <= recordCacheLimit && time.Now().Before(oldest.Value.(*cachedRecord).expiryTime) {
			break
		}
		c.removeLocked(oldest)
	}
	for _, owner := range owners {
		if !c.ownerNames[owner.name] {
			c.ownerNames[owner.name] = true
			c.ownersAdded.notify()
		}
	}
}

func (c *recordCache) removeLocked(element *list.Element) {
	removed := c.queue.Remove(element).(*cachedRecord)
	delete(c.elements, removed.key)
	c.size -= removed.getSize()
}

// listRecords returns immutable values, which may have expired.
func (c *recordCache) listRecords() (records []*cachedRecord) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for element := c.queue.Front(); element != nil; element = element.Next() {
		records = append(records, element.Value.(*cachedRecord))
	}
	return records
}

func (c *recordCache) listOwnerNames() (names []string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for name := range c.ownerNames {
		names = append(names, name)
	}
	return names
}

// cacheRecordLocked runs at the end of the membership.
func (m *Member) cacheRecordLocked() {
	if m.keepsVisit && m.record.hasState() {
		m.client.cache.addRecord(NewKey(m.binding), m.record, m.groups[len(m.groups)-1].candidates)
	}
}
