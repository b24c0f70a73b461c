package index

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"decoysplice/internal/capture/record"
	"decoysplice/internal/protocol/event"
)

// The reports of a follower count only once a record has promoted its leg. A promotion
// is never revoked, so a report that has been shown needs no retraction.

const (
	// maxEmulatedFileCount bounds legHistory.EmulatedFiles.
	maxEmulatedFileCount = 2000
	// A feed waits for the promotion of a leg until closedLegTimeout after its session's
	// close, or else until openLegTimeout after its latest report.
	closedLegTimeout, openLegTimeout = 10 * time.Minute, 24 * time.Hour
)

// legHistory decides which reports of a session are shown.
type legHistory struct {
	// Promoted lists the legs that have been the primary, and Waiting those with reports that the index has skipped.
	Promoted []event.Leg `json:"promoted,omitempty"`
	Waiting  []event.Leg `json:"waiting,omitempty"`
	// EmulatedFiles holds the sorted results of hashFileVersion for the files that an emulator has reported.
	EmulatedFiles []uint64     `json:"emulated_files,omitempty"`
	StoredPaths   []storedPath `json:"stored_paths,omitempty"`
	// ReplayedInputCounts has the event.Commit.ReplayedInputCount of legs, by their number.
	ReplayedInputCounts map[int]int `json:"replayed_input_counts,omitempty"`
	// RepeatCounts has the lowest event.ReportID.RepeatCount of each repeated report, by its number.
	RepeatCounts map[uint64]int `json:"repeat_counts,omitempty"`
}

// addPromotions reports whether activities promote a leg whose reports have been skipped.
func (h *legHistory) addPromotions(activities []Activity) (hasSkipped bool) {
	for _, activity := range activities {
		if commit, _ := activity.Event.(event.Commit); commit.ReplayedInputCount > 0 {
			if h.ReplayedInputCounts == nil {
				h.ReplayedInputCounts = map[int]int{}
			}
			h.ReplayedInputCounts[commit.Leg] = max(h.ReplayedInputCounts[commit.Leg], commit.ReplayedInputCount)
		}
		if leg, isPromotion := event.FindPromotedLeg(activity.Event); isPromotion && !h.isPromoted(leg) {
			h.Promoted = append(h.Promoted, leg)
			slices.SortFunc(h.Promoted, event.Leg.Compare)
			hasSkipped = hasSkipped || slices.Contains(h.Waiting, leg)
		}
	}
	return hasSkipped
}

func (h *legHistory) isPromoted(leg event.Leg) bool {
	return leg.IsFirst() || h != nil && slices.Contains(h.Promoted, leg)
}

// addReport reports whether the index may use report now.
func (h *legHistory) addReport(report event.Activity) (isUsable bool) {
	h.addRepeat(getReportID(report))
	leg := event.FindReportingLeg(report)
	if isUsable = h.isPromoted(leg); !isUsable && !slices.Contains(h.Waiting, leg) {
		h.Waiting = append(h.Waiting, leg)
	}
	if change, _ := report.(event.FileChange); change.IsEmulated && len(h.EmulatedFiles) < maxEmulatedFileCount {
		h.EmulatedFiles = append(h.EmulatedFiles, hashFileVersion(change))
		slices.Sort(h.EmulatedFiles)
		h.EmulatedFiles = slices.Compact(h.EmulatedFiles)
	}
	return isUsable
}

func hashFileVersion(change event.FileChange) uint64 {
	return xxhash.Sum64(fmt.Appendln(nil, change.Path, change.SHA256, change.Size))
}

// IsHidden reports whether details comes from a leg that has not been promoted, is a host's repetition, or
// is a file that the emulator has reported and a replay has written again.
func (s Summary) IsHidden(details event.Event) bool {
	if change, isChange := details.(event.FileChange); isChange && s.Reports != nil && !change.IsEmulated && change.Cause.Input <= s.Reports.ReplayedInputCounts[change.Cause.Leg] {
		if _, isReplayed := slices.BinarySearch(s.Reports.EmulatedFiles, hashFileVersion(change)); isReplayed {
			return true
		}
	}
	return !s.Reports.isPromoted(event.FindReportingLeg(details)) || s.Reports.isRepeat(details)
}

// withheldLeg is a leg whose reports a consumer has passed without getting them.
type withheldLeg struct {
	Session record.SessionID `json:"session"`
	Leg     event.Leg        `json:"leg"`
}

// withheldLegs is replaced, never modified.
type withheldLegs []withheldEntry

type withheldEntry struct {
	withheldLeg
	// ExpiryTime is a Unix time.
	ExpiryTime int64 `json:"expiry_time"`
}

func getReportingLeg(activity Activity) withheldLeg {
	return withheldLeg{Session: activity.SessionID, Leg: event.FindReportingLeg(activity.Event)}
}

// addActivities withholds the unpromoted legs of activities, and returns those that it no longer withholds.
func (w *withheldLegs) addActivities(t *transaction, activities []Activity) (released map[withheldLeg]bool) {
	expiryTimes, legsBySession := map[withheldLeg]int64{}, map[record.SessionID][]withheldLeg{}
	for _, entry := range *w {
		expiryTimes[entry.withheldLeg], legsBySession[entry.Session] = entry.ExpiryTime, append(legsBySession[entry.Session], entry.withheldLeg)
	}
	findState, latestTime := t.newStateCache(), int64(0)
	released = map[withheldLeg]bool{}
	for _, activity := range activities {
		latestTime = max(latestTime, activity.Time.Unix())
		for _, key := range append(legsBySession[activity.SessionID], getReportingLeg(activity)) {
			if key.Leg.IsFirst() {
				continue
			}
			switch state := findState(key.Session); {
			case state.Reports.isPromoted(key.Leg):
				if expiryTimes[key] != 0 {
					released[key] = true
					delete(expiryTimes, key)
				}
			case state.EndTime.IsZero() || state.ProxyLost:
				expiryTimes[key] = activity.Time.Add(openLegTimeout).Unix()
			default:
				expiryTimes[key] = max(state.EndTime.Unix(), activity.Time.Unix()) + int64(closedLegTimeout/time.Second)
			}
		}
	}
	*w = nil
	for key, expiryTime := range expiryTimes {
		if expiryTime >= latestTime {
			*w = append(*w, withheldEntry{withheldLeg: key, ExpiryTime: expiryTime})
		}
	}
	slices.SortFunc(*w, func(a, b withheldEntry) int { return cmp.Or(a.Session.Compare(b.Session), a.Leg.Compare(b.Leg)) })
	return released
}

func (w withheldLegs) getSet() map[withheldLeg]bool {
	isWithheld := make(map[withheldLeg]bool, len(w))
	for _, entry := range w {
		isWithheld[entry.withheldLeg] = true
	}
	return isWithheld
}

// dropWithheld removes the items that a later page returns, since their leg was promoted while this one was read.
func (w withheldLegs) dropWithheld(items []FeedItem) []FeedItem {
	isWithheld := w.getSet()
	return slices.DeleteFunc(items, func(item FeedItem) bool { return isWithheld[getReportingLeg(item.Activity)] })
}

// addReleasedReports adds the reports before position of the legs in released. page already has all of the sessions wholeIDs.
func (x *Index) addReleasedReports(ctx context.Context, page *FeedPage, filter Filter, position Position, released map[withheldLeg]bool, wholeIDs []record.SessionID) error {
	maps.DeleteFunc(released, func(key withheldLeg, _ bool) bool { return slices.Contains(wholeIDs, key.Session) })
	if len(released) == 0 {
		return nil
	}
	ids := map[record.SessionID]bool{}
	for key := range released {
		ids[key.Session] = true
	}
	var earlier []Activity
	err := x.visitProcessed(ctx, position.Cursor, slices.Collect(maps.Keys(ids)), func(activity Activity, _ int) {
		if released[getReportingLeg(activity)] {
			earlier = append(earlier, activity)
		}
	})
	return cmp.Or(err, x.runRead(ctx, func(t *transaction) {
		page.Items = append(page.Items, t.selectItems(filter, t.describeActivities(earlier))...)
	}))
}
