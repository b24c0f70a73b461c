package index

import (
	"maps"
	"slices"

	"decoysplice/internal/capture/record"
	"decoysplice/internal/protocol/event"
)

// A host repeats its recent reports to an agent that has lost its disk. Of the events with one
// event.ReportID.Number, only that with the lowest RepeatCount is shown.

// maxRepeatedReportCount bounds legHistory.RepeatCounts. It exceeds the reports that a host keeps.
const maxRepeatedReportCount = 1 << 15

// getReportID returns the zero value for the content of a file, which is shown only with its report.
func getReportID(details event.Event) event.ReportID {
	_, isContent := details.(event.FileData)
	if report, isReport := details.(event.Activity); isReport && !isContent {
		return report.GetOrigin().Report
	}
	return event.ReportID{}
}

func (h *legHistory) addRepeat(id event.ReportID) {
	if lowest, isKnown := h.RepeatCounts[id.Number]; isKnown {
		h.RepeatCounts[id.Number] = min(lowest, id.RepeatCount)
	} else if id.RepeatCount > 0 && len(h.RepeatCounts) < maxRepeatedReportCount {
		if h.RepeatCounts == nil {
			h.RepeatCounts = map[uint64]int{}
		}
		h.RepeatCounts[id.Number] = id.RepeatCount
	}
}

func (h *legHistory) isRepeat(details event.Event) bool {
	id := getReportID(details)
	if h == nil || id.RepeatCount == 0 {
		return false
	}
	lowest, isKnown := h.RepeatCounts[id.Number]
	return isKnown && lowest < id.RepeatCount
}

// findOriginals follows the application of added. It looks for the earlier events of the repeated reports in it.
func (t *transaction) findOriginals(added map[record.SessionID][]Activity) {
	added = maps.Clone(added)
	maps.DeleteFunc(added, func(_ record.SessionID, activities []Activity) bool {
		return !slices.ContainsFunc(activities, func(activity Activity) bool { return getReportID(activity.Event).RepeatCount > 0 })
	})
	if len(added) == 0 {
		return
	}
	addReports := func(bySession map[record.SessionID][]Activity) {
		for id, activities := range bySession {
			t.updateSession(id, activities[0].Time, func(state *sessionState) {
				for _, activity := range activities {
					state.Legs.addRepeat(getReportID(activity.Event))
				}
			})
		}
	}
	addReports(added) // An original can precede its repeat in added.
	t.checkError(t.scanProcessed(slices.Collect(maps.Keys(added)), func(processed []Activity) { addReports(groupBySession(processed)) }))
}
