package index

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"decoysplice/internal/capture/record"
	"decoysplice/internal/protocol/event"
)

const (
	maxAbortGroupCount = 100
	maxDiffSize        = 8 << 10
)

// AbortGroup counts the sessions that stayed on a cheap decoy for one reason.
type AbortGroup struct {
	Persona  string `json:"persona"`
	Protocol string `json:"protocol"`
	// Cause is that of the event, up to its first colon.
	Cause string `json:"cause"`
	// Program is the first word of the command whose replies differed.
	Program      string `json:"program"`
	SessionCount int    `json:"session_count"`
	// The other fields are those of the group's newest session.
	Session record.SessionID `json:"session"`
	Time    time.Time        `json:"time"`
	// Detail is the cause after its first colon.
	Detail  string `json:"detail"`
	Command string `json:"command"`
	Diff    string `json:"diff"`
}

func (t *transaction) saveAbort(id record.SessionID, abortTime time.Time, abort event.HandoffAbort) {
	command := truncateText(abort.Command, maxSummaryTextSize)
	cause, _, _ := strings.Cut(abort.Cause, ":")
	program, _, _ := strings.Cut(strings.TrimSpace(command), " ")
	t.executeQuery(`INSERT OR REPLACE INTO aborts (id, time, cause, program, command, diff) VALUES (?, ?, ?, ?, ?, ?)`,
		id[:], abortTime.Unix(), cause, program, command, truncateText(abort.Diff, maxDiffSize))
}

// reconcileAbort applies the session's other events, which may arrive before or after its abort.
func (t *transaction) reconcileAbort(session Summary) {
	if session.Handoff == HandoffCommitted {
		t.executeQuery(`DELETE FROM aborts WHERE id = ?`, session.ID[:])
	} else {
		t.executeQuery(`UPDATE aborts SET persona = ?, protocol = ? WHERE id = ?`, session.Persona, session.Protocol, session.ID[:])
	}
}

// abortsQuery returns all groups since a Unix time, with no detail of their newest sessions.
var abortsQuery = defineLookup("aborts", func(t *transaction, since int64) (groups []AbortGroup) {
	var group AbortGroup
	var id []byte
	t.scanRows(`SELECT persona, protocol, cause, program, count(*), max(id) FROM aborts WHERE time >= ? GROUP BY persona, protocol, cause, program`,
		[]any{since}, []any{&group.Persona, &group.Protocol, &group.Cause, &group.Program, &group.SessionCount, &id}, func() {
			copy(group.Session[:], id)
			groups = append(groups, group)
		})
	return groups
})

// abortDetailsQuery completes those of the groups whose newest session an index has.
var abortDetailsQuery = defineLookup("abort details", func(t *transaction, groups []AbortGroup) map[int]AbortGroup {
	completed := map[int]AbortGroup{}
	for position, group := range groups {
		var abortTime int64
		if t.scanRow(`SELECT command, diff, time FROM aborts WHERE id = ?`, []any{group.Session[:]}, &group.Command, &group.Diff, &abortTime) {
			state, _ := t.findSession(group.Session)
			_, detail, _ := strings.Cut(state.AbortCause, ":")
			group.Time, group.Detail = time.Unix(abortTime, 0).UTC(), strings.TrimSpace(detail)
			completed[position] = group
		}
	}
	return completed
})

// GroupAborts returns the largest groups of the aborts since a time, largest first.
func (c *Catalog) GroupAborts(ctx context.Context, since time.Time) ([]AbortGroup, error) {
	q, merged := c.startInquiry(ctx), map[[4]string]AbortGroup{}
	for _, group := range slices.Concat(abortsQuery.ask(q, since.Unix())...) {
		key := [4]string{group.Persona, group.Protocol, group.Cause, group.Program}
		group.SessionCount += merged[key].SessionCount
		group.Session = slices.MaxFunc([]record.SessionID{group.Session, merged[key].Session}, compareIDs)
		merged[key] = group
	}
	groups := slices.AppendSeq([]AbortGroup{}, maps.Values(merged))
	slices.SortFunc(groups, func(a, b AbortGroup) int {
		return cmp.Or(b.SessionCount-a.SessionCount, slices.Compare([]string{a.Cause, a.Program, a.Persona, a.Protocol}, []string{b.Cause, b.Program, b.Persona, b.Protocol}))
	})
	groups = applyLimit(groups, maxAbortGroupCount)
	for _, completed := range abortDetailsQuery.ask(q, groups) {
		for position, group := range completed {
			groups[position] = group
		}
	}
	return groups, q.finish()
}

type abortCauseRequest struct {
	ID            record.SessionID
	AfterSequence uint64
}

var abortCauseQuery = defineLookup("abort cause", func(t *transaction, request abortCauseRequest) string {
	if state, _ := t.findSession(request.ID); state.AbortSequence > request.AfterSequence {
		return state.AbortCause
	}
	return ""
})

// FindAbortCause returns the cause of the session's last abort if that follows the record afterSequence, or else "".
func (c *Catalog) FindAbortCause(ctx context.Context, id record.SessionID, afterSequence uint64) (string, error) {
	q := c.startInquiry(ctx)
	return cmp.Or(abortCauseQuery.ask(q, abortCauseRequest{ID: id, AfterSequence: afterSequence})...), q.finish()
}
