package index

import (
	"context"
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

// GroupAborts returns the largest groups of the aborts since a time, largest first.
func (x *Index) GroupAborts(ctx context.Context, since time.Time) ([]AbortGroup, error) {
	groups := []AbortGroup{}
	err := x.runRead(ctx, func(t *transaction) {
		var group AbortGroup
		var id []byte
		var abortTime int64
		// SQLite takes the other columns from the row that has max(id).
		t.scanRows(`SELECT persona, protocol, cause, program, count(*) AS session_count, max(id), command, diff, time FROM aborts WHERE time >= ?
			GROUP BY persona, protocol, cause, program ORDER BY session_count DESC, cause, program LIMIT ?`,
			[]any{since.Unix(), maxAbortGroupCount},
			[]any{&group.Persona, &group.Protocol, &group.Cause, &group.Program, &group.SessionCount, &id, &group.Command, &group.Diff, &abortTime},
			func() {
				copy(group.Session[:], id)
				state, _ := t.findSession(group.Session)
				_, detail, _ := strings.Cut(state.AbortCause, ":")
				group.Time, group.Detail = time.Unix(abortTime, 0).UTC(), strings.TrimSpace(detail)
				groups = append(groups, group)
			})
	})
	return groups, err
}

// FindAbortCause returns the cause of the session's last abort if that follows the record afterSequence, or else "".
func (x *Index) FindAbortCause(ctx context.Context, id record.SessionID, afterSequence uint64) (cause string, err error) {
	err = x.runRead(ctx, func(t *transaction) {
		if state, _ := t.findSession(id); state.AbortSequence > afterSequence {
			cause = state.AbortCause
		}
	})
	return cause, err
}
