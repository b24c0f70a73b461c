package index

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"decoysplice/internal/capture/reader"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/protocol/event"
)

// maxMigrationDelay bounds the time from an event.Migration to a read of the log that has it.
const maxMigrationDelay = time.Minute

// maxOmittedCount bounds the size of a Position. Past it, a retraction may name an
// activity that the consumer has not read.
const maxOmittedCount = 2048

// voidHistory identifies the void activity that needs no retraction.
type voidHistory struct {
	// StartTime is the Unix time up to which the index had the log at the consumer's first page.
	StartTime int64 `json:"start_time,omitempty"`
	// Omitted holds the hashes of the latest omitted or retracted activities. It is replaced, never modified.
	Omitted []uint64 `json:"omitted,omitempty"`
}

// addActivity reports whether activity is new to h.
func (h *voidHistory) addActivity(activity Activity) bool {
	hash := xxhash.Sum64String(fmt.Sprint(activity.SessionID, activity.Sequence, activity.Time.UnixNano()))
	if slices.Contains(h.Omitted, hash) {
		return false
	}
	h.Omitted = append(h.Omitted[max(len(h.Omitted)+1-maxOmittedCount, 0):], hash)
	return true
}

// findCauses returns each session's latest activity that can void what the consumer has read. The
// records that a new owner repeats precede its migration.
func (h *voidHistory) findCauses(t *transaction, activities []Activity) map[record.SessionID]Activity {
	causes, findState := map[record.SessionID]Activity{}, t.newStateCache()
	for _, activity := range activities {
		_, isMigration := activity.Event.(event.Migration)
		if isMigration || activity.Epoch > 0 && activity.isOwn() && findState(activity.SessionID).EpochStarts[activity.Epoch] == activity.Sequence {
			if activity.Time.Add(maxMigrationDelay).Unix() >= h.StartTime && activity.Time.After(causes[activity.SessionID].Time) {
				causes[activity.SessionID] = activity
			}
		}
	}
	return causes
}

// dropRepetitions removes each record that a new owner has repeated together with the retraction of its
// original. Both have one time, so a consumer could not tell which of them is retracted.
func dropRepetitions(items, retractions []FeedItem) []FeedItem {
	type recordKey struct {
		session         record.SessionID
		sequence        uint64
		unixNanoseconds int64
	}
	getKey := func(item FeedItem) recordKey {
		if retraction, isRetraction := item.Event.(event.Retraction); isRetraction {
			item.Sequence, item.Time = retraction.Sequence, retraction.Time
		}
		return recordKey{session: item.SessionID, sequence: item.Sequence, unixNanoseconds: item.Time.UnixNano()}
	}
	isRepeated := map[recordKey]bool{}
	for _, retraction := range retractions {
		if key := getKey(retraction); key.sequence > 0 {
			isRepeated[key] = false
		}
	}
	for _, item := range items {
		if _, isRetracted := isRepeated[getKey(item)]; isRetracted && item.Epoch > 0 {
			isRepeated[getKey(item)] = true
		}
	}
	return slices.DeleteFunc(append(items, retractions...), func(item FeedItem) bool { return isRepeated[getKey(item)] })
}

// addRetractions adds an event.Retraction for each activity before position that one of
// current, which are the activities of page, has voided.
func (x *Index) addRetractions(ctx context.Context, page *FeedPage, filter Filter, position Position, current []Activity) error {
	history := &page.Next.Voids
	history.Omitted = slices.Clone(history.Omitted)
	var causes map[record.SessionID]Activity
	if err := x.runRead(ctx, func(t *transaction) { causes = history.findCauses(t, current) }); err != nil {
		return err
	}
	for _, activity := range current {
		if _, hasMoved := causes[activity.SessionID].Event.(event.Migration); !hasMoved && position.Losses.isCorrectedClose(activity) {
			causes[activity.SessionID] = activity
		}
	}
	earlier, err := x.readVoided(ctx, position.Cursor, slices.Collect(maps.Keys(causes)))
	if err != nil {
		return err
	}
	return x.runRead(ctx, func(t *transaction) {
		if history.StartTime == 0 {
			history.StartTime = t.getLogTime().Unix()
		}
		var voided []Activity
		findState := t.newStateCache()
		for index, activity := range slices.Concat(earlier, current) {
			if findState(activity.SessionID).isVoid(activity) && history.addActivity(activity) && index < len(earlier) {
				voided = append(voided, activity)
			}
		}
		voided = append(position.Losses.dropRepeatedCloses(voided), page.Next.Losses.reopenSessions(t, earlier)...)
		var retractions []Activity
		earlierBySession := groupBySession(earlier)
		for _, activity := range voided {
			if activity.isLateClose() {
				activity.Time = t.findEarlierCloseTime(activity.SessionID, earlierBySession[activity.SessionID])
			}
			details := event.Retraction{Time: activity.Time, Sequence: activity.Sequence, Epoch: activity.Epoch, Event: activity.Event, Command: activity.Command}
			retractions = append(retractions, Activity{SessionID: activity.SessionID, Time: causes[activity.SessionID].Time, Event: details})
		}
		// A session may have matched only through its void activity.
		items := slices.DeleteFunc(t.describeActivities(retractions), func(item FeedItem) bool {
			_, wasSelected := position.Selection.EndTimes[item.SessionID]
			return filter.needsSelection() && !wasSelected
		})
		if !filter.needsSelection() {
			items = t.selectItems(filter, items)
		}
		replacements := t.describeActivities(page.Next.Losses.replaceCloses(t, position.Losses, page.Items))
		page.Items = append(dropRepetitions(page.Items, items), replacements...)
	})
}

// readVoided returns the void activities of the sessions ids that are in cursor, and each session's
// latest other one that can date its close.
func (x *Index) readVoided(ctx context.Context, cursor reader.Cursor, ids []record.SessionID) (activities []Activity, err error) {
	states, latest := map[record.SessionID]*sessionState{}, map[record.SessionID]Activity{}
	err = x.runRead(ctx, func(t *transaction) {
		for _, id := range ids {
			state, _ := t.findSession(id)
			states[id] = &sessionState{EpochStarts: state.EpochStarts}
		}
	})
	if err != nil {
		return nil, err
	}
	err = x.visitProcessed(ctx, cursor, ids, func(activity Activity, _ int) {
		switch state := states[activity.SessionID]; {
		case state == nil:
		case state.isVoid(activity):
			activities = append(activities, activity)
		case activity.isOwn() && !activity.isLateClose() && activity.Time.After(latest[activity.SessionID].Time):
			latest[activity.SessionID] = activity
		}
	})
	return slices.AppendSeq(activities, maps.Values(latest)), err
}

// reopenSessions returns the closes of closeSessions that a late migration or close has proved wrong.
func (h *lossHistory) reopenSessions(t *transaction, earlier []Activity) (closes []Activity) {
	for id, activities := range groupBySession(earlier) {
		if h.Closed[id] == 0 {
			continue
		}
		state, _ := t.findSession(id)
		if state.ProxyLost {
			continue
		}
		if closes == nil {
			h.Closed = maps.Clone(h.Closed)
		}
		delete(h.Closed, id)
		closeTime := time.Unix(0, h.CloseTimes[id]).UTC()
		if h.CloseTimes[id] == 0 {
			closeTime = t.findEarlierCloseTime(id, activities)
		}
		closes = append(closes, Activity{SessionID: id, Time: closeTime, Event: event.Close{Reason: ReasonProxyLost}})
	}
	return closes
}

// findEarlierCloseTime returns the time that the close of the lost session id had when activities were all of it.
func (t *transaction) findEarlierCloseTime(id record.SessionID, activities []Activity) time.Time {
	state := newSessionState(id)
	for _, activity := range activities {
		if activity.isOwn() && !activity.isLateClose() && activity.Time.After(state.EndTime) {
			state.EndTime = activity.Time
		}
	}
	return t.findLastTime(state)
}

// newStateCache returns findSession with a cache.
func (t *transaction) newStateCache() func(record.SessionID) *sessionState {
	states := make(map[record.SessionID]*sessionState)
	return func(id record.SessionID) *sessionState {
		if states[id] == nil {
			state, _ := t.findSession(id)
			states[id] = &state
		}
		return states[id]
	}
}
