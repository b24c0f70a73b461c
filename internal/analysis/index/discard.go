package index

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"decoysplice/internal/capture/record"
	"decoysplice/internal/protocol/event"
)

const (
	// maxReportDelay bounds the time from an event.Discard to the last report of its slot.
	maxReportDelay = time.Minute
	// maxCommitDelay estimates how long before its commit a replacement runs an unanswered input.
	maxCommitDelay = time.Second
	// maxWinnerDelay bounds the time from an event.Discard to the winner's report of a write during the competition.
	maxWinnerDelay = 2 * time.Second
	// maxFileReportCount bounds decoyHistory.FileReports. A later report never counts as a duplicate.
	maxFileReportCount = 512
)

// decoyHistory identifies the events that several full machines have reported.
type decoyHistory struct {
	// PromotionTimes holds the times at which each full machine became the primary.
	PromotionTimes  map[string][]time.Time `json:"promotion_times,omitempty"`
	Discards        []discardInterval      `json:"discards,omitempty"`
	RefusedCommands []event.CommandID      `json:"refused_commands,omitempty"`
	// FileReports is ordered by compareFileReports.
	FileReports []fileReport `json:"file_reports,omitempty"`
}

// discardInterval is an event.Discard at Time. StartTime is zero if that has no Overlap.
type discardInterval struct {
	Decoy     string    `json:"decoy"`
	StartTime time.Time `json:"start_time,omitzero"`
	Time      time.Time `json:"time"`
}

// fileReport identifies an event.FileChange.
type fileReport struct {
	UnixNanoseconds int64           `json:"time"`
	Decoy           string          `json:"decoy"`
	PathHash        uint64          `json:"path"`
	ContentHash     uint64          `json:"content"`
	CommandID       event.CommandID `json:"command_id,omitzero"`
}

func (h *decoyHistory) addPromotion(decoy string, promotionTime time.Time) {
	if h.PromotionTimes == nil {
		h.PromotionTimes = make(map[string][]time.Time)
	}
	times := h.PromotionTimes[decoy]
	insertTime(&times, promotionTime)
	h.PromotionTimes[decoy] = times
}

func (h *decoyHistory) addDiscard(discard event.Discard, discardTime time.Time) {
	if discard.RefusedCommand != (event.CommandID{}) {
		h.addRefusedCommand(discard.RefusedCommand)
		return
	}
	interval := discardInterval{Decoy: discard.Decoy, Time: discardTime}
	if discard.Overlap > 0 {
		interval.StartTime = discardTime.Add(-discard.Overlap)
	}
	h.Discards = append(h.Discards, interval)
}

// addRefusedCommand keeps RefusedCommands ordered by leg. A leg has at most one.
func (h *decoyHistory) addRefusedCommand(id event.CommandID) {
	h.RefusedCommands = append(h.RefusedCommands, id)
	slices.SortFunc(h.RefusedCommands, func(a, b event.CommandID) int { return cmp.Compare(a.Leg, b.Leg) })
}

// isRefused reports whether an event.Discard names id. h may be nil.
func (h *decoyHistory) isRefused(id event.CommandID) bool {
	return h != nil && slices.Contains(h.RefusedCommands, id)
}

// IsDiscarded reports whether details comes from a refused command, or from a slot that has lost a handoff and
// only repeats what the winner reports. The loser's files are excluded, since the winner may never see them.
func (s Summary) IsDiscarded(details event.Event, eventTime time.Time) bool {
	var decoy string
	var commitDelay time.Duration
	switch details := details.(type) {
	case event.FileChange:
		return s.decoys.isRefused(details.CommandID)
	case event.Program:
		if s.decoys.isRefused(details.CommandID) {
			return true
		}
		if !details.IsReplacement {
			decoy = details.Decoy
		}
	case event.ActivityLoss:
		decoy = details.Decoy
	case event.Egress:
		decoy, commitDelay = details.Decoy, maxCommitDelay
	}
	return decoy != "" && s.decoys.coversReport(decoy, eventTime, commitDelay)
}

// coversReport reports whether decoy was losing a handoff at eventTime. h may be nil.
func (h *decoyHistory) coversReport(decoy string, eventTime time.Time, commitDelay time.Duration) bool {
	return h != nil && slices.ContainsFunc(h.Discards, func(discard discardInterval) bool {
		isNewSlot := eventTime.After(discard.Time) && slices.ContainsFunc(h.PromotionTimes[decoy], func(promotionTime time.Time) bool {
			return promotionTime.After(discard.Time) && promotionTime.Sub(eventTime) <= commitDelay
		})
		return discard.Decoy == decoy && eventTime.After(discard.StartTime) && eventTime.Sub(discard.Time) < maxReportDelay && !isNewSlot
	})
}

// resolveDiscards returns the value of Summary.decoys, in which no interval starts before its handoff.
func (s *sessionState) resolveDiscards() *decoyHistory {
	if len(s.Decoys.Discards) == 0 && len(s.Decoys.RefusedCommands) == 0 {
		return nil
	}
	discards := slices.Clone(s.Decoys.Discards)
	for index := range discards {
		for _, holdStart := range s.HoldStarts {
			if discard := &discards[index]; holdStart.After(discard.StartTime) && !holdStart.After(discard.Time) {
				discard.StartTime = holdStart
			}
		}
	}
	return &decoyHistory{PromotionTimes: s.Decoys.PromotionTimes, Discards: discards, RefusedCommands: s.Decoys.RefusedCommands}
}

func newFileReport(change event.FileChange, reportTime time.Time) fileReport {
	return fileReport{
		UnixNanoseconds: reportTime.UnixNano(), Decoy: change.Decoy, CommandID: change.CommandID,
		PathHash: xxhash.Sum64String(change.Path), ContentHash: xxhash.Sum64String(fmt.Sprint(change.SHA256, change.Size)),
	}
}

func compareFileReports(a, b fileReport) int {
	return cmp.Or(cmp.Compare(a.UnixNanoseconds, b.UnixNanoseconds), cmp.Compare(a.Decoy, b.Decoy),
		cmp.Compare(a.PathHash, b.PathHash), cmp.Compare(a.ContentHash, b.ContentHash))
}

func (h *decoyHistory) addFileReport(report fileReport) {
	if index, found := slices.BinarySearchFunc(h.FileReports, report, compareFileReports); !found {
		h.FileReports = slices.Insert(h.FileReports, index, report)[:min(len(h.FileReports)+1, maxFileReportCount)]
	}
}

// listDuplicateFiles returns the reports that repeat another machine's: the latest version of their path,
// or any version that both competitors of a handoff have written. discards is the value of Summary.decoys.
func (h *decoyHistory) listDuplicateFiles(discards *decoyHistory) (duplicates []fileReport) {
	isDiscarded := func(report fileReport) bool {
		return discards.coversReport(report.Decoy, time.Unix(0, report.UnixNanoseconds), 0)
	}
	isFromCompetition := func(report fileReport) bool {
		return isDiscarded(report) || slices.ContainsFunc(discards.Discards, func(discard discardInterval) bool {
			return time.Unix(0, report.UnixNanoseconds).Sub(discard.Time) <= maxWinnerDelay
		})
	}
	latestByPath, unpairedByPath := map[uint64]fileReport{}, map[uint64][]fileReport{}
	for _, report := range h.FileReports {
		if discards.isRefused(report.CommandID) {
			continue // It is omitted, so it stands for no other report.
		}
		repeats := func(earlier fileReport) bool {
			return earlier.ContentHash == report.ContentHash && earlier.Decoy != report.Decoy
		}
		latest, hasLatest := latestByPath[report.PathHash]
		unpaired := unpairedByPath[report.PathHash]
		pairIndex := slices.IndexFunc(unpaired, func(earlier fileReport) bool {
			return repeats(earlier) && isDiscarded(earlier) != isDiscarded(report) && isFromCompetition(report)
		})
		switch {
		case pairIndex >= 0:
			duplicates, unpairedByPath[report.PathHash] = append(duplicates, report), slices.Delete(unpaired, pairIndex, pairIndex+1)
			continue // It may repeat an old version, so it does not become the latest.
		case hasLatest && repeats(latest):
			duplicates = append(duplicates, report)
		default:
			unpaired = append(unpaired, report)
		}
		latestByPath[report.PathHash], unpairedByPath[report.PathHash] = report, unpaired
	}
	return duplicates
}

// isDuplicate reports whether another full machine's report stands for activity.
func (s Summary) isDuplicate(activity Activity) bool {
	if change, isChange := activity.Event.(event.FileChange); isChange && s.duplicateFiles != nil {
		// An index of an earlier version has no fileReport.CommandID.
		report := newFileReport(change, activity.Time)
		if slices.ContainsFunc(*s.duplicateFiles, func(duplicate fileReport) bool { return compareFileReports(duplicate, report) == 0 }) {
			return true
		}
	}
	return s.IsDiscarded(activity.Event, activity.Time)
}

// addFileCauses treats a file report as an event.Discard if it can have turned one that was read earlier into a duplicate.
func addFileCauses(causes map[record.SessionID]Activity, items []FeedItem) {
	for _, item := range items {
		change, isChange := item.Event.(event.FileChange)
		if _, hasCause := causes[item.SessionID]; hasCause || !isChange || item.Session.duplicateFiles == nil {
			continue
		}
		report := newFileReport(change, item.Time)
		for _, duplicate := range *item.Session.duplicateFiles {
			if duplicate.PathHash == report.PathHash && compareFileReports(duplicate, report) > 0 {
				causes[item.SessionID] = Activity{SessionID: item.SessionID, Time: time.Unix(0, duplicate.UnixNanoseconds).UTC(), Event: event.Discard{}}
			}
		}
	}
}
