package visit

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// recoveryPhase says what an owner may have forgotten.
type recoveryPhase uint8

const (
	// recoveryDone lacks only what recovery.UnheardOwners have.
	recoveryDone recoveryPhase = iota
	// recoveryIntact follows a start with the very files that the previous process has left, without a reboot.
	recoveryIntact
	// recoveryOutdated follows a start with other files, or a reboot.
	recoveryOutdated
	// recoveryBlank follows a start without files, or with a damaged database.
	recoveryBlank
)

// recovery is an owner's progress in catching up after its start.
type recovery struct {
	Phase recoveryPhase `json:"phase,omitempty"`
	// UnheardOwners lists those that no repair has reached since the start.
	UnheardOwners []string `json:"unheard_owners,omitempty"`
	// RoundID changes on every owner from which a recovering one catches up. A member that sees
	// it change asks its other owners again, since their answers may predate a loss of their disks.
	RoundID uint64 `json:"round_id,omitempty"`
}

func (r recovery) isComplete() bool { return r.Phase == recoveryDone && len(r.UnheardOwners) == 0 }

// canVote reports whether the owner has everything that it has accepted as one of group:
// any majority with it had another member from which it has caught up.
func (r recovery) canVote(group ownerGroup) bool {
	unheardCount := 0
	for _, owner := range group.candidates {
		if slices.Contains(r.UnheardOwners, owner.name) {
			unheardCount++
		}
	}
	return r.Phase <= recoveryIntact && unheardCount <= max(group.quorumSize-2, 0)
}

type repairGreeting struct {
	recovery
	AwaitsCopies bool `json:"awaits_copies,omitempty"`
	// HasFailedStore is set for an owner that is only a source of records and blobs.
	HasFailedStore bool `json:"has_failed_store,omitempty"`
	// ErasureID is that of view.
	ErasureID uint64 `json:"erasure_id,omitempty"`
}

// repairRequest is one step of operationRepair, which has one of these fields.
type repairRequest struct {
	// RoundID replaces that of the recovery which the owner has sent, and asks for ballotPages.
	RoundID *uint64 `json:"round_id,omitempty"`
	// FetchedKeys asks for a []repairedEntry.
	FetchedKeys []Key           `json:"fetched_keys,omitempty"`
	Entries     []repairedEntry `json:"entries,omitempty"`
	// Result ends the call.
	Result *repairResult `json:"result,omitempty"`
}

type repairResult struct {
	UnheardOwners []string `json:"unheard_owners,omitempty"`
}

type repairedEntry struct {
	Key     Key    `json:"key"`
	Record  Record `json:"record,omitzero"`
	Promise ballot `json:"promise,omitzero"`
	// TTL is that of listedBallot.
	TTL time.Duration `json:"ttl,omitempty"`
}

// IsRecovering reports whether the owner may lack records that it had before its start, or a blob a copy that it had.
// That includes the time for which its store has failed.
func (d *Directory) IsRecovering() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return !d.recovery.isComplete() || d.awaitsCopies || d.checkStoreLocked() != nil
}

// confirmCopies ignores a round of an earlier process, and one that has not reached all owners.
func (d *Directory) confirmCopies(roundID uint64) (isAccepted bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if isAccepted = roundID == d.recovery.RoundID && d.recovery.isComplete(); isAccepted {
		d.awaitsCopies = false
	}
	return isAccepted
}

// endExpiredRecoveryLocked runs before each view. Once return_ttl has passed since the start, a visit that
// the owner has forgotten has expired, or a member has brought it back.
func (d *Directory) endExpiredRecoveryLocked() {
	if !d.recovery.isComplete() && time.Since(d.startTime) > d.returnTTL+renewalInterval {
		d.setRecoveryLocked(recovery{RoundID: d.recovery.RoundID})
	}
}

func (d *Directory) setRecoveryLocked(next recovery) {
	d.restartErasureWaitLocked()
	d.recovery = next
	d.store.markChanged(Key{})
	d.signalMembersLocked()
}

// serveRepair refuses a caller that may not know all owners from which this one must catch up.
func (d *Directory) serveRepair(caller *call, epoch Epoch) error {
	if d.isOutdated(epoch) {
		return nil
	}
	d.mutex.Lock()
	d.endExpiredRecoveryLocked()
	initial := repairGreeting{recovery: d.recovery, AwaitsCopies: d.awaitsCopies, HasFailedStore: d.checkStoreLocked() != nil, ErasureID: d.getErasureIDLocked()}
	d.mutex.Unlock()
	err := caller.send(initial)
	for err == nil {
		var request repairRequest
		switch err = caller.receive(&request); {
		case err != nil:
		case request.RoundID != nil:
			if !d.replaceRoundID(initial.RoundID, *request.RoundID) {
				return nil // The other repair takes over.
			}
			err = d.sendBallots(caller)
		case request.FetchedKeys != nil:
			err = caller.send(d.fetchEntries(request.FetchedKeys))
		case request.Result != nil:
			d.finishRepair(*request.Result)
			return caller.send(request.Result)
		default:
			d.mergeEntries(request.Entries)
		}
	}
	return fmt.Errorf("repair: %w", err)
}

func (d *Directory) replaceRoundID(expected, next uint64) (isReplaced bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if isReplaced = d.recovery.RoundID == expected; isReplaced {
		d.recovery.RoundID = next
	}
	return isReplaced
}

func (d *Directory) fetchEntries(keys []Key) (fetched []repairedEntry) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, key := range keys {
		if e := d.entries[key]; e != nil {
			fetched = append(fetched, repairedEntry{Key: key, Record: e.record, Promise: e.promise, TTL: d.getTTLLocked(e)})
		}
	}
	return fetched
}

// mergeEntries takes a record even below the owner's promise. Members do not count that as an acceptance.
// It returns after a sync, since the repair may then end. If that fails, the store's next files have the entries.
func (d *Directory) mergeEntries(merged []repairedEntry) {
	for _, other := range merged {
		d.updateEntry(other.Key, func(e *entry) {
			isNewer := other.Record.Ballot.isAbove(e.record.Ballot)
			hadPasswords := len(e.record.Attempts) > 0
			e.record, e.promise = mergeRecords(e.record, other.Record), getHigherBallot(e.promise, other.Promise)
			if isNewer {
				e.copiedBallot = e.record.Ballot
			}
			if isNewer && e.keeperCount == 0 {
				ttl := cmp.Or(other.TTL, d.returnTTL)
				d.stopExpiryLocked(e)
				d.startExpiryLocked(e, ttl)
				e.departureTime = e.expiryTime.Add(-d.returnTTL)
			} else if !hadPasswords && len(e.record.Attempts) > 0 && !e.record.hasState() && len(e.members) == 0 {
				d.stopExpiryLocked(e)
				d.startExpiryLocked(e, cmp.Or(other.TTL, e.record.getLifetime(d.returnTTL)))
				e.departureTime = e.expiryTime.Add(-e.record.getLifetime(d.returnTTL))
			}
			d.store.markChanged(e.key)
			e.grantToken()
			e.signalMembers()
		})
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	var stored []storedEntry
	for _, other := range merged {
		stored = append(stored, d.buildStoredEntryLocked(other.Key))
	}
	_ = d.logEntriesLocked(stored...) // No member gets an entry before logRecordLocked has succeeded.
}

func (d *Directory) finishRepair(result repairResult) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.recovery.isComplete() {
		return
	}
	unheard := slices.DeleteFunc(slices.Clone(result.UnheardOwners), func(name string) bool {
		return d.recovery.Phase <= recoveryIntact && !slices.Contains(d.recovery.UnheardOwners, name)
	})
	d.setRecoveryLocked(recovery{UnheardOwners: unheard, RoundID: d.recovery.RoundID})
}
