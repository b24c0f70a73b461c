package visit

import (
	"encoding/json"
	"net"
	"reflect"
	"slices"
	"sync"
	"time"

	"decoysplice/internal/protocol"
)

const (
	// passwordTTL is how long after a visit its passwords keep their results,
	// since a source that has guessed one often uses it hours later.
	passwordTTL = 24 * time.Hour
	// passwordEntryLimit is the number of entries above which that does not apply.
	passwordEntryLimit = 200_000
)

// Directory holds the visits that an agent owns. It is safe for concurrent use.
type Directory struct {
	returnTTL time.Duration
	// mutex also guards all entries and memberConns.
	mutex   sync.Mutex
	entries map[Key]*entry
}

// entry is one visit.
type entry struct {
	key     Key
	record  Record
	members map[*memberConn]struct{}
	holder  *memberConn
	waiters []*memberConn // oldest first
	expiry  *time.Timer   // set while there is no member
}

// memberConn is the owner's end of a membership.
type memberConn struct {
	directory *Directory
	entry     *entry
	changed   sync.Cond
	sequence  int
	sentView  *view
	isClosed  bool
}

// NewDirectory returns a directory that keeps a visit for returnTTL after its
// last member has left.
func NewDirectory(returnTTL time.Duration) *Directory {
	return &Directory{returnTTL: returnTTL, entries: map[Key]*entry{}}
}

// Join adds a member to a visit until the result is closed.
func (d *Directory) Join(key Key) protocol.Conn {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	e := d.entries[key]
	if e == nil {
		e = &entry{key: key, members: map[*memberConn]struct{}{}}
		d.entries[key] = e
	}
	if e.expiry != nil {
		e.expiry.Stop()
		e.expiry = nil
	}
	c := &memberConn{directory: d, entry: e}
	c.changed.L = &d.mutex
	if len(e.members) == 0 && !e.record.HasSlot() {
		e.holder = c
	}
	e.members[c] = struct{}{}
	return c
}

// CountVisits returns the number of visits that have a member or have not expired.
func (d *Directory) CountVisits() int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return len(d.entries)
}

// Read blocks until the member's view differs from the previous one.
func (c *memberConn) Read() (protocol.Message, error) {
	c.directory.mutex.Lock()
	defer c.directory.mutex.Unlock()
	for e := c.entry; !c.isClosed; c.changed.Wait() {
		hasToken := e.holder == c
		current := view{
			Sequence: c.sequence, Record: e.record,
			HasToken: hasToken, IsContended: hasToken && len(e.waiters) > 0, IsLocked: !hasToken && e.holder != nil,
		}
		if !reflect.DeepEqual(c.sentView, &current) {
			c.sentView = &current
			return encodeMessage(current)
		}
	}
	return protocol.Message{}, net.ErrClosed
}

func (c *memberConn) Write(messages ...protocol.Message) error {
	c.directory.mutex.Lock()
	defer c.directory.mutex.Unlock()
	if c.isClosed {
		return net.ErrClosed
	}
	for _, message := range messages {
		var next request
		if err := json.Unmarshal(message.Data, &next); err != nil {
			return err
		}
		c.applyRequestLocked(next)
	}
	return nil
}

func (c *memberConn) applyRequestLocked(next request) {
	e := c.entry
	previousRecord, wasHeld := e.record, e.holder != nil
	c.sequence, e.record = next.Sequence, mergeRecords(e.record, next.Record)
	if next.Guess != nil {
		e.record.Attempts, _ = judgeGuess(e.record.Attempts, *next.Guess)
	}
	e.applyIntent(c, next.Intent)
	c.changed.Signal()
	if e.holder != nil {
		e.holder.changed.Signal()
	}
	if !e.record.isEqual(previousRecord) || wasHeld != (e.holder != nil) {
		for member := range e.members {
			member.changed.Signal()
		}
	}
}

func (e *entry) applyIntent(c *memberConn, next intent) {
	switch {
	case next == intentNone && e.holder == c:
		e.holder = nil
	case next == intentHold && e.holder == nil:
		e.holder = c
	}
	index, isWaiting := slices.Index(e.waiters, c), next >= intentAcquire && e.holder != c
	switch {
	case isWaiting && index < 0:
		e.waiters = append(e.waiters, c)
	case !isWaiting && index >= 0:
		e.waiters = slices.Delete(e.waiters, index, index+1)
	}
	// With a slot the token stays free, so that all waiters attach at once.
	if e.holder == nil && !e.record.HasSlot() && len(e.waiters) > 0 {
		e.holder, e.waiters = e.waiters[0], e.waiters[1:]
	}
}

func (c *memberConn) Close() error {
	d, e := c.directory, c.entry
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if c.isClosed {
		return nil
	}
	c.isClosed = true
	delete(e.members, c)
	c.applyRequestLocked(request{Intent: intentNone})
	switch {
	case len(e.members) > 0:
	case e.record.isEqual(Record{}):
		delete(d.entries, e.key)
	default:
		d.startExpiryLocked(e, d.returnTTL)
	}
	return nil
}

func (d *Directory) startExpiryLocked(e *entry, timeout time.Duration) {
	var timer *time.Timer
	timer = time.AfterFunc(timeout, func() {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		switch {
		case e.expiry != timer:
		case timeout < passwordTTL && len(e.record.Attempts) > 0 && len(d.entries) <= passwordEntryLimit:
			e.record = Record{Attempts: e.record.Attempts}
			d.startExpiryLocked(e, passwordTTL)
		default:
			delete(d.entries, e.key)
		}
	})
	e.expiry = timer
}
