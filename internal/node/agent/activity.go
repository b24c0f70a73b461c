package agent

import (
	"fmt"
	"log/slog"
	"regexp"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"decoysplice/internal/capture/record"
	"decoysplice/internal/node/agent/spool"
	"decoysplice/internal/protocol/event"
)

const (
	// A host's reports are limited in bytes, well above what its own limits let pass.
	activityRate, activityBurst = 4 << 20, 512 << 20
	// reportingPeriod is how long after the end of a slot its host may report on it.
	reportingPeriod = 2 * time.Minute
)

var optionalHash = regexp.MustCompile(`^([0-9a-f]{64})?$`)

// sessionSet holds the sessions that a full host may report on. The table's mutex guards it.
type sessionSet struct {
	leaseCounts map[string]int
	// ended lists the sessions of removed slots, the oldest first.
	ended []endedSessions
	// inherited holds those of earlier processes, whose slots or reports the host may still have.
	inherited endedSessions
	// spool, unless it is nil, has a key for each session: keyPrefix and its id.
	spool     *spool.Spool
	keyPrefix string
}

type endedSessions struct {
	ids     []string
	endTime time.Time
}

func (s *sessionSet) loadSaved(saved *spool.Spool, hostName string, returnTTL time.Duration) {
	if s.spool, s.keyPrefix = saved, "session/"+hostName+"/"; saved == nil {
		return
	}
	s.inherited.endTime = time.Now().Add(returnTTL)
	for key := range saved.ListValues() {
		if id, isOwn := strings.CutPrefix(key, s.keyPrefix); isOwn {
			s.inherited.ids = append(s.inherited.ids, id)
			s.leaseCounts[id]++
		}
	}
}

func (s *sessionSet) saveSession(id, value string) {
	if s.spool != nil {
		s.spool.SetValue(s.keyPrefix+id, value)
	}
}

func (s *sessionSet) removeLeases(ids []string) {
	for _, id := range ids {
		if s.leaseCounts[id]--; s.leaseCounts[id] == 0 {
			delete(s.leaseCounts, id)
			s.saveSession(id, "")
		}
	}
}

func (s *sessionSet) addLease(target *slot, sessionID string) {
	target.sessionIDs = append(target.sessionIDs, sessionID)
	s.leaseCounts[sessionID]++
	s.saveSession(sessionID, "leased")
}

func (s *sessionSet) endSlot(target *slot) {
	for ; len(s.ended) > 0 && time.Since(s.ended[0].endTime) > reportingPeriod; s.ended = s.ended[1:] {
		s.removeLeases(s.ended[0].ids)
	}
	if time.Since(s.inherited.endTime) > reportingPeriod {
		s.removeLeases(s.inherited.ids)
		s.inherited.ids = nil
	}
	if len(target.sessionIDs) > 0 {
		s.ended = append(s.ended, endedSessions{ids: target.sessionIDs, endTime: time.Now()})
	}
}

// activityReporter checks and limits what one host reports of its inside.
type activityReporter struct {
	table    *leaseTable
	host     *hostState
	record   func(event.Activity)
	limiter  *rate.Limiter
	warnings rate.Sometimes
	// getRecoveryEnd, unless it is nil, returns until when the host may repeat reports of sessions that the agent has forgotten.
	getRecoveryEnd func() time.Time
}

func newActivityReporter(table *leaseTable, host *hostState, record func(event.Activity)) *activityReporter {
	return &activityReporter{table: table, host: host, record: record, limiter: rate.NewLimiter(activityRate, activityBurst), warnings: rate.Sometimes{Interval: time.Minute}}
}

// reportActivity takes an untrusted event. It ignores one about a session that the
// host has not had, or that is in no log, as a probe is.
func (r *activityReporter) reportActivity(encoded []byte) error {
	details, _ := record.Record{Payload: encoded}.DecodeEvent()
	activity, isActivity := details.(event.Activity)
	if change, _ := details.(event.FileChange); !isActivity || !optionalHash.MatchString(change.SHA256) {
		return fmt.Errorf("host %s reported the invalid event %.64q", r.host.Name, encoded)
	}
	if !r.isOwnOrigin(activity.GetOrigin()) || r.record == nil {
		return nil
	}
	isAllowed := r.limiter.AllowN(time.Now(), len(encoded))
	if isAllowed {
		r.record(activity)
	} else {
		r.warnings.Do(func() { slog.Warn("dropping reports of programs and files above the rate limit", "host", r.host.Name) })
	}
	return nil
}

func (r *activityReporter) isOwnOrigin(origin event.Origin) bool {
	_, err := record.Parse(origin.SessionID)
	r.table.mutex.Lock()
	defer r.table.mutex.Unlock()
	member := r.table.decoys[origin.Decoy]
	isForgotten := origin.Report.RepeatCount > 0 && r.getRecoveryEnd != nil && time.Now().Before(r.getRecoveryEnd())
	return err == nil && member != nil && member.host == r.host && (r.host.sessions.leaseCounts[origin.SessionID] > 0 || isForgotten)
}
