package index

import (
	"cmp"
	"context"
	"math"
	"slices"

	"decoysplice/internal/capture/reader"
	"decoysplice/internal/capture/record"
)

// A session can have any number of activities, so these functions hold at most two chunks of them.

// visitProcessed passes each event and command of the sessions ids that is in cursor to visit, in any order.
func (x *Index) visitProcessed(ctx context.Context, cursor reader.Cursor, ids []record.SessionID, visit func(activity Activity, size int)) (err error) {
	for group := range slices.Chunk(slices.SortedFunc(slices.Values(ids), record.SessionID.Compare), maxScopeSize) {
		err = cmp.Or(err, x.log.ReadProcessed(ctx, cursor, newActivityFilter(record.Scope{Members: group}), func(records []record.Record) {
			for _, entry := range records {
				if activity, ok := decodeActivity(entry); ok {
					visit(activity, activityOverhead+len(entry.Payload))
				}
			}
		}))
	}
	return err
}

// scanProcessed is visitProcessed for chunks of activities.
func (x *Index) scanProcessed(ctx context.Context, cursor reader.Cursor, ids []record.SessionID, visit func([]Activity)) error {
	var activities []Activity
	var totalSize int
	err := x.visitProcessed(ctx, cursor, ids, func(activity Activity, size int) {
		if activities, totalSize = append(activities, activity), totalSize+size; totalSize >= x.chunkSize {
			visit(activities)
			activities, totalSize = nil, 0
		}
	})
	if err == nil {
		visit(activities)
	}
	return err
}

// noCutoff is the cutoff of a complete result of readEarliest.
const noCutoff = math.MaxInt64

// readEarliest returns the earliest activities of visitProcessed that isSelected accepts, ordered by time.
// They are all of those up to cutoff, which is in Unix nanoseconds.
func (x *Index) readEarliest(ctx context.Context, cursor reader.Cursor, ids []record.SessionID, isSelected func(Activity) bool) (activities []Activity, cutoff int64, err error) {
	type sizedActivity struct {
		Activity
		size int
	}
	var kept []sizedActivity
	var addedSize int
	dropLatest := func() {
		slices.SortStableFunc(kept, func(a, b sizedActivity) int { return a.Time.Compare(b.Time) })
		for index, size := 0, 0; index < len(kept); index++ {
			if size >= x.chunkSize && kept[index].Time.After(kept[index-1].Time) {
				kept, cutoff = slices.Delete(kept, index, len(kept)), kept[index-1].Time.UnixNano()
				break
			}
			size += kept[index].size
		}
	}
	cutoff = noCutoff
	err = x.visitProcessed(ctx, cursor, ids, func(activity Activity, size int) {
		if activity.Time.UnixNano() > cutoff || !isSelected(activity) {
			return
		}
		if kept, addedSize = append(kept, sizedActivity{Activity: activity, size: size}), addedSize+size; addedSize >= x.chunkSize {
			dropLatest()
			addedSize = 0
		}
	})
	dropLatest()
	for _, current := range kept {
		activities = append(activities, current.Activity)
	}
	return activities, cutoff, err
}
