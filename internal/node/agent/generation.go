package agent

import (
	"strconv"
	"strings"
	"sync"
	"time"

	"decoysplice/internal/link"
	"decoysplice/internal/node/agent/spool"
)

// generationSet holds the highest link.RetainedSlot.Generation that a host has reported for each slot,
// and so detects one from an old copy of its directory. It is safe for concurrent use.
type generationSet struct {
	mutex   sync.Mutex
	entries map[uint64]*generationEntry // by slot id
	// spool, unless it is nil, has a key for each entry: keyPrefix and the slot's id.
	spool     *spool.Spool
	keyPrefix string
}

type generationEntry struct {
	generation uint64
	// expiry is set while the table lacks the slot.
	expiry     *time.Timer
	expiryTime time.Time
}

func (s *generationSet) loadSaved(saved *spool.Spool, hostName string, returnTTL time.Duration) {
	if s.spool, s.keyPrefix = saved, "generation/"+hostName+"/"; saved == nil {
		return
	}
	for key, value := range saved.ListValues() {
		if text, isOwn := strings.CutPrefix(key, s.keyPrefix); isOwn {
			id, _ := strconv.ParseUint(text, 10, 64) // saveValue has written both
			generation, _ := strconv.ParseUint(value, 10, 64)
			s.advanceSlot(id, generation)
			s.startExpiry(id, returnTTL)
		}
	}
}

func (s *generationSet) saveValue(slotID uint64, value string) {
	if s.spool != nil {
		s.spool.SetValue(s.keyPrefix+strconv.FormatUint(slotID, 10), value)
	}
}

// advanceSlot changes nothing if the slot has had a higher generation.
func (s *generationSet) advanceSlot(slotID, generation uint64) (isCurrent bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if previous := s.entries[slotID]; previous != nil && previous.generation > generation {
		return false
	} else if previous != nil && previous.expiry != nil {
		previous.expiry.Stop()
	}
	if s.entries == nil {
		s.entries = map[uint64]*generationEntry{}
	}
	if generation > 0 {
		s.entries[slotID] = &generationEntry{generation: generation}
		s.saveValue(slotID, strconv.FormatUint(generation, 10))
	}
	return true
}

// startExpiry keeps the entry of a slot that has left the table for longer than a visit can name that slot.
func (s *generationSet) startExpiry(slotID uint64, returnTTL time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entry := s.entries[slotID]
	if entry == nil {
		return
	}
	entry.expiryTime = time.Now().Add(2*returnTTL + reportingPeriod)
	entry.expiry = time.AfterFunc(time.Until(entry.expiryTime), func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.entries[slotID] == entry {
			delete(s.entries, slotID)
			s.saveValue(slotID, "")
		}
	})
}

// extendExpiries follows an increase of return_ttl.
func (s *generationSet) extendExpiries(increase time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, entry := range s.entries {
		if entry.expiry != nil {
			entry.expiryTime = entry.expiryTime.Add(2 * increase)
			entry.expiry.Reset(time.Until(entry.expiryTime))
		}
	}
}

// recordGeneration takes the untrusted link.FrameGeneration of host.
func (l *leaseTable) recordGeneration(host *hostState, reported link.RetainedSlot) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if target := l.fullSlots[reported.Name]; target != nil && target.decoy.host == host && target.id == reported.ID {
		host.generations.advanceSlot(reported.ID, reported.Generation)
	}
}
