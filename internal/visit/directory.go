package visit

import (
	"bytes"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"decoysplice/internal/base/snapshot"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/protocol"
)

const (
	// passwordTTL is how long after a visit its passwords keep their results,
	// since a source that has guessed one often uses it hours later.
	passwordTTL = 24 * time.Hour
	// passwordEntryLimit is the number of entries above which that does not apply.
	passwordEntryLimit = 200_000
	// expiryGracePeriod exceeds a login's wait for a majority of the owners.
	expiryGracePeriod = 2 * time.Minute
)

// Directory holds the visits that a node owns. It is safe for concurrent use.
type Directory struct {
	// mutex also guards all entries and memberConns.
	mutex     sync.Mutex
	returnTTL time.Duration
	entries   map[Key]*entry
	store     *store // nil without OpenStore
	disk      blobDisk
	usage     usage
	recovery  recovery
	erasure   erasure
	startTime time.Time
	// awaitsCopies is set until a repair has restored the blobs that the owner may have lost.
	awaitsCopies bool
	orphans      orphanSet
	watch        watchState
	epoch        Epoch
	// outdatedKeepers has those whose proxies have missed a change of the owners.
	outdatedKeepers map[*memberConn]struct{}
	warnings        rate.Sometimes
}

// entry is one visit.
type entry struct {
	key     Key
	record  Record
	promise ballot
	// copiedBallot is that of the latest record from a repair or from the disk.
	copiedBallot ballot
	// loggedBallot and loggedPromise are synced.
	loggedBallot, loggedPromise ballot
	// loggedAttempts has the accepted ones that are synced.
	loggedAttempts []Attempt
	blobs          map[uint64]*storedBlob // by id
	storedBytes    int64
	members        map[*memberConn]struct{}
	// memberCounts has the session id as its key.
	memberCounts map[string]int
	// slotUserCounts counts the members by their request.UsedSlot.
	slotUserCounts map[Slot]int
	// keeperCount counts the members with request.KeepsVisit.
	keeperCount int
	// isInterrupted is set once a keeper of blobs has been lost. Those then become orphans at the expiry.
	isInterrupted bool
	holder        *memberConn
	waiters       []*memberConn // oldest first
	// expiry ends the state while no member keeps it, and then the passwords.
	expiry *time.Timer
	// departureTime is the start of expiry, and expiryTime its end unless returnTTL is raised.
	departureTime, expiryTime time.Time
}

// memberConn is the owner's end of a membership.
type memberConn struct {
	sessionEpoch
	usedSlot                      Slot
	proxyName                     string
	joinTime                      time.Time
	directory                     *Directory
	entry                         *entry
	changed                       sync.Cond
	sequence                      int
	intent                        intent
	sentView                      []byte // encoded
	keepsVisit, hasLeft, isClosed bool
	hasLackedQuorum               bool
	// ownersEpoch is the member's, and joinEpoch was the directory's at joinTime.
	ownersEpoch, joinEpoch Epoch
}

// NewDirectory returns a directory that keeps a visit for returnTTL after the last
// member that has called KeepVisit has left.
func NewDirectory(returnTTL time.Duration) *Directory {
	d := &Directory{
		returnTTL: returnTTL, entries: map[Key]*entry{}, disk: &memoryDisk{},
		usage:    usage{limits: config.DefaultVisitStorage, capacity: memoryCapacity, sourceBytes: map[netip.Addr]int64{}},
		recovery: recovery{Phase: recoveryBlank}, startTime: time.Now(), awaitsCopies: true, warnings: rate.Sometimes{Interval: 10 * time.Second},
		orphans: orphanSet{byName: map[blobName]*orphan{}}, outdatedKeepers: map[*memberConn]struct{}{},
	}
	d.startWatchState()
	d.startErasureWait()
	return d
}

// SetReturnTTL applies to the visits that are left from now on. A higher value also
// applies to the unexpired ones that have been left.
func (d *Directory) SetReturnTTL(returnTTL time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.returnTTL == returnTTL {
		return
	}
	d.returnTTL = returnTTL
	for key, e := range d.entries {
		if e.promise != (ballot{}) {
			d.store.markChanged(key)
		}
	}
}

// getExpiryTimeLocked requires that e.expiry is set.
func (d *Directory) getExpiryTimeLocked(e *entry) time.Time {
	if raised := e.departureTime.Add(d.returnTTL); raised.After(e.expiryTime) {
		return raised
	}
	return e.expiryTime
}

func (d *Directory) ensureEntryLocked(key Key) *entry {
	if d.entries[key] == nil {
		d.entries[key] = &entry{key: key, members: map[*memberConn]struct{}{}, memberCounts: map[string]int{}}
	}
	return d.entries[key]
}

// Join adds the session of binding to its visit until the result is closed. A binding without a session
// is an observer, and one without a protocol either starts a call.
func (d *Directory) Join(binding protocol.Binding) protocol.Conn {
	if d.isStoreUnread() {
		refused, _ := newPipe()
		refused.close()
		return refused
	}
	if binding.SessionID == "" && binding.Protocol == "" {
		return d.acceptCall()
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	e := d.ensureEntryLocked(NewKey(binding))
	c := &memberConn{sessionEpoch: sessionEpoch{SessionID: binding.SessionID}, proxyName: binding.Proxy, joinTime: time.Now(), joinEpoch: d.epoch, directory: d, entry: e}
	c.changed.L = &d.mutex
	if c.SessionID != "" {
		// With a state, Enter needs a round trip anyway, and a reservation would only block logins after a proxy's crash.
		if len(e.memberCounts) == 0 && !e.record.hasState() {
			e.holder = c
		}
		e.memberCounts[c.SessionID]++
	}
	e.members[c] = struct{}{}
	d.updateExpiryLocked(e)
	return c
}

// CountVisits returns the number of visits that have a member or have not expired.
func (d *Directory) CountVisits() int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return len(d.entries)
}

func (e *entry) isWriterConnected() bool {
	return e.record.IsWritten() && e.memberCounts[e.record.getReplayingWriter()] > 0
}

// awaitsWriter reports whether a member other than c may yet publish the visit's writes.
func (e *entry) awaitsWriter(c *memberConn) bool {
	return !e.record.HasSlot() && e.isWriterConnected() && c.SessionID != e.record.getReplayingWriter()
}

// Read blocks until the member's view differs from the previous one. It fails if the owner cannot sync that view.
func (c *memberConn) Read() (protocol.Message, error) {
	c.directory.mutex.Lock()
	defer c.directory.mutex.Unlock()
	for e := c.entry; !c.isClosed; c.changed.Wait() {
		c.directory.endExpiredRecoveryLocked()
		hasToken := e.holder == c
		current := view{
			Sequence: c.sequence, Promise: e.promise, Record: e.record, IsWriterConnected: e.isWriterConnected(), IsSlotUsed: e.slotUserCounts[e.record.Slot] > 0,
			HasToken: hasToken, IsContended: hasToken && len(e.waiters) > 0, IsLocked: !hasToken && (e.holder != nil || e.awaitsWriter(c)),
			IsAlone:        hasToken && e.record.IsSplit && len(e.memberCounts) == 1,
			IsUnaccepted:   e.record.hasState() && e.record.Ballot == e.copiedBallot && e.promise.isAbove(e.copiedBallot),
			RemainingBytes: c.directory.usage.getRemainingBytes(e), Recovery: c.directory.recovery,
			JoinEpoch: c.joinEpoch, IsUnwatched: c.directory.watch.isUnwatched, ErasureID: c.directory.getErasureIDLocked(),
		}
		if message, err := encodeMessage(&current); err != nil || !bytes.Equal(message.Data, c.sentView) {
			if err = errors.Join(err, c.directory.logRecordLocked(e)); err != nil {
				return protocol.Message{}, err
			}
			c.sentView = message.Data
			return message, nil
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
		if err := snapshot.Decode(message.Data, &next); err != nil {
			return err
		}
		c.applyRequestLocked(next)
	}
	return nil
}

func (c *memberConn) applyRequestLocked(next request) {
	d, e := c.directory, c.entry
	previousRecord, previousPromise, wasHeld := e.record, e.promise, e.holder != nil
	if e.promise.isAbove(next.Record.Ballot) {
		next.Record = next.Record.withoutState()
	}
	e.record = mergeRecords(e.record, next.Record)
	e.promise = getHigherBallot(e.promise, getHigherBallot(e.record.Ballot, next.Promise))
	if next.Guess != nil {
		e.record.Attempts, _ = judgeGuess(e.record.Attempts, *next.Guess)
	}
	for _, id := range next.FreedBlobs {
		if e.blobs[id] != nil {
			d.removeBlobLocked(e, id)
		}
	}
	c.Epoch, c.ownersEpoch, c.hasLeft, c.hasLackedQuorum = next.Epoch, next.OwnersEpoch, next.HasLeft, next.HasLackedQuorum
	if next.ReleaseSequence > c.sequence {
		e.applyIntent(c, intentNone)
	}
	c.sequence = next.Sequence
	e.applyIntent(c, next.Intent)
	c.setKeeping(next.KeepsVisit)
	c.setUsedSlot(next.UsedSlot)
	c.updateOutdatedLocked()
	d.updateExpiryLocked(e)
	if !e.record.isEqual(previousRecord) || e.promise != previousPromise {
		d.store.markChanged(e.key)
	}
	c.changed.Signal()
	if e.holder != nil {
		e.holder.changed.Signal()
	}
	if !e.record.isEqual(previousRecord) || wasHeld != (e.holder != nil) || c.SessionID == e.record.getReplayingWriter() {
		e.signalMembers()
	}
}

func (c *memberConn) setKeeping(keepsVisit bool) {
	switch {
	case keepsVisit && !c.keepsVisit:
		c.entry.keeperCount++
	case !keepsVisit && c.keepsVisit:
		c.entry.keeperCount--
	}
	c.keepsVisit = keepsVisit
}

func (d *Directory) signalMembersLocked() {
	for _, e := range d.entries {
		e.signalMembers()
	}
}

func (e *entry) signalMembers() {
	for member := range e.members {
		member.changed.Signal()
	}
}

func (e *entry) applyIntent(c *memberConn, next intent) {
	c.intent = next
	if next == intentNone && e.holder == c {
		e.holder = nil
	}
	if next >= intentAcquire && e.holder != c && !slices.Contains(e.waiters, c) {
		e.waiters = append(e.waiters, c)
	}
	e.grantToken()
}

// grantToken prefers a session that already runs on the cheap tier. Otherwise, with
// a slot the token stays free, so that all waiters attach at once.
func (e *entry) grantToken() {
	e.waiters = slices.DeleteFunc(e.waiters, func(c *memberConn) bool { return c.intent < intentAcquire || e.record.isFenced(c.sessionEpoch) })
	if e.holder != nil && !e.record.isFenced(e.holder.sessionEpoch) {
		return
	}
	e.holder = nil
	index := slices.IndexFunc(e.waiters, func(c *memberConn) bool { return c.intent == intentHold })
	if index < 0 && !e.record.HasSlot() {
		index = slices.IndexFunc(e.waiters, func(c *memberConn) bool { return !e.awaitsWriter(c) })
	}
	if index >= 0 {
		e.holder = e.waiters[index]
		e.waiters = slices.Delete(e.waiters, index, index+1)
	}
}

func (c *memberConn) Close() error {
	d, e := c.directory, c.entry
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if c.isClosed {
		return nil
	}
	c.isClosed, e.isInterrupted = true, e.isInterrupted || c.keepsVisit && !c.hasLeft && e.record.hasBlobs()
	delete(e.members, c)
	if e.memberCounts[c.SessionID]--; e.memberCounts[c.SessionID] <= 0 {
		delete(e.memberCounts, c.SessionID)
	}
	c.applyRequestLocked(request{Intent: intentNone})
	return nil
}

// updateExpiryLocked ignores refused members, or a source that retries would be
// excluded for good.
func (d *Directory) updateExpiryLocked(e *entry) {
	d.updateOrphansLocked(e)
	d.usage.updateEntry(e)
	switch {
	case (e.record.hasState() || len(e.blobs) > 0) && e.keeperCount == 0:
		d.startExpiryLocked(e, d.returnTTL)
	case len(e.members) > 0:
		d.stopExpiryLocked(e)
	case len(e.record.Attempts) == 0 && e.promise == ballot{}:
		d.stopExpiryLocked(e)
		delete(d.entries, e.key)
	// A promise binds the owner also after its proposer's connection has failed.
	case len(e.record.Attempts) == 0, len(d.entries) > passwordEntryLimit:
		d.startExpiryLocked(e, d.returnTTL)
	default:
		d.startExpiryLocked(e, d.returnTTL+passwordTTL)
	}
}

func (d *Directory) stopExpiryLocked(e *entry) {
	if e.expiry == nil {
		return
	}
	e.expiry.Stop()
	e.expiry = nil
	if !e.record.isEmpty() {
		d.store.markChanged(e.key)
	}
}

// startExpiryLocked leaves a running timer unchanged.
func (d *Directory) startExpiryLocked(e *entry, timeout time.Duration) {
	if e.expiry != nil {
		return
	}
	e.departureTime = time.Now()
	var timer *time.Timer
	timer = time.AfterFunc(timeout, func() {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		switch remaining := time.Until(d.getExpiryTimeLocked(e)); {
		case e.expiry != timer:
		case remaining > 0:
			timer.Reset(remaining)
		case -remaining < expiryGracePeriod && e.hasLoginFromBefore(d.getExpiryTimeLocked(e)):
			timer.Reset(time.Second)
		default:
			d.expireEntryLocked(e)
		}
	})
	e.expiry, e.expiryTime = timer, e.departureTime.Add(timeout)
	if !e.record.isEmpty() {
		d.store.markChanged(e.key)
	}
}

// hasLoginFromBefore reports whether a session that has had to wait for a majority joined before expiryTime.
// It cannot keep the visit meanwhile, and would otherwise find it empty. A retry does not count.
func (e *entry) hasLoginFromBefore(expiryTime time.Time) bool {
	for member := range e.members {
		if member.hasLackedQuorum && member.joinTime.Before(expiryTime) && e.record.hasState() {
			return true
		}
	}
	return false
}

func (d *Directory) expireEntryLocked(e *entry) {
	d.stopExpiryLocked(e)
	if len(e.members) == 0 && e.promise != (ballot{}) {
		e.promise, e.loggedPromise, e.loggedBallot = ballot{}, ballot{}, ballot{}
		d.store.markChanged(e.key)
	}
	hadBlobs := len(e.blobs) > 0
	for id, stored := range e.blobs {
		if e.isInterrupted && stored.isConfirmed {
			d.orphanBlobLocked(e, id)
		} else {
			d.removeBlobLocked(e, id)
		}
	}
	e.isInterrupted = false
	if !e.record.hasState() && !hadBlobs && len(e.members) == 0 {
		delete(d.entries, e.key)
		return
	}
	e.record = e.record.withoutState()
	e.grantToken()
	e.signalMembers()
	d.updateExpiryLocked(e)
}
