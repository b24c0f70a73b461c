package index

import (
	"slices"
	"time"

	"decoysplice/internal/protocol/event"
)

// maxReportDelay bounds the time from an event.Discard to the last report of its slot.
const maxReportDelay = time.Minute

// decoyHistory tells the full machines that have served a session from those that lost its handoff.
type decoyHistory struct {
	FullPrimaries []string             `json:"full_primaries,omitempty"`
	DiscardTimes  map[string]time.Time `json:"discard_times,omitempty"`
}

func (h *decoyHistory) addDiscard(decoy string, discardTime time.Time) {
	if h.DiscardTimes == nil {
		h.DiscardTimes = make(map[string]time.Time)
	}
	h.DiscardTimes[decoy] = discardTime
}

// IsDiscarded reports whether details comes from a machine that has never served the
// session, and only repeats what its primary reports.
func (s Summary) IsDiscarded(details event.Event, eventTime time.Time) bool {
	var decoy string
	switch details := details.(type) {
	case event.Activity:
		decoy = details.GetOrigin().Decoy
	case event.Egress:
		decoy = details.Decoy
	}
	return s.decoys != nil && decoy != "" && eventTime.Sub(s.decoys.DiscardTimes[decoy]) < maxReportDelay && !slices.Contains(s.decoys.FullPrimaries, decoy)
}
