package index

import (
	"cmp"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"decoysplice/internal/base/exactjson"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
)

// Values of Summary.Handoff.
const (
	HandoffNone      = "none"
	HandoffCommitted = "committed"
	HandoffAborted   = "aborted"
)

// maxSummaryTextSize is the length at which a Summary truncates attackers' text.
const maxSummaryTextSize = 256

// Summary is the state of a session according to its records.
type Summary struct {
	ID       record.SessionID `json:"id"`
	Protocol string           `json:"protocol"`
	// DecoyProtocol is that of event.Connect.
	DecoyProtocol string `json:"decoy_protocol,omitempty"`
	// Tier is that of the last primary, and "cheap" if there was none.
	Tier    string         `json:"tier"`
	Handoff string         `json:"handoff"`
	Source  netip.AddrPort `json:"source"`
	Target  netip.AddrPort `json:"target"`
	Persona string         `json:"persona"`
	Proxy   string         `json:"proxy"`
	Decoy   string         `json:"decoy,omitempty"`
	// User is the name in the last successful login.
	User string `json:"user,omitempty"`
	// RejectedUser is the name in the last failed login, unless one has succeeded.
	RejectedUser string    `json:"rejected_user,omitempty"`
	StartTime    time.Time `json:"start_time"`
	// EndTime is zero if the session is live.
	EndTime time.Time `json:"end_time,omitzero"`
	// ProxyLost is true if the session ended with its proxy. EndTime is then that of its last command or event.
	ProxyLost    bool   `json:"proxy_lost,omitempty"`
	LoginCount   int    `json:"login_count,omitempty"`
	CommandCount int    `json:"command_count,omitempty"`
	FirstCommand string `json:"first_command,omitempty"`
	// Campaign is empty for a session without commands.
	Campaign string `json:"campaign,omitempty"`
	// IsTyped is true if a terminal has sent single keys.
	IsTyped bool   `json:"typed,omitempty"`
	HASSH   string `json:"hassh,omitempty"`
	JA4     string `json:"ja4,omitempty"`
	// LastSequence is that of the session's last command or event.
	LastSequence uint64 `json:"-"`

	// Reports is nil unless a follower was promoted or a decoy has reported a file. The pointer keeps Summary comparable.
	Reports *legHistory `json:"-"`
}

// GetMessageProtocol returns the protocol of the session's messages, and of the rules that apply to them.
func (s Summary) GetMessageProtocol() string { return cmp.Or(s.DecoyProtocol, s.Protocol) }

// sessionState is a row of the sessions table. Applying a session's records in
// any order gives the same state.
type sessionState struct {
	Summary
	// The sequence numbers of the records that set Decoy, User, RejectedUser, FirstCommand and
	// the row in the aborts table.
	DecoySequence     uint64 `json:"decoy_sequence,omitempty"`
	UserSequence      uint64 `json:"user_sequence,omitempty"`
	RejectionSequence uint64 `json:"rejection_sequence,omitempty"`
	CommandSequence   uint64 `json:"command_sequence,omitempty"`
	AbortSequence     uint64 `json:"abort_sequence,omitempty"`
	// VisitProtocol is that of event.Connect.
	VisitProtocol string `json:"visit_protocol,omitempty"`
	// HighestSequence stores Summary.LastSequence.
	HighestSequence uint64 `json:"last_sequence,omitempty"`
	// HoldStarts and HoldEnds have the ascending times of the escalations and of their outcomes.
	HoldStarts []time.Time `json:"hold_starts,omitempty"`
	HoldEnds   []time.Time `json:"hold_ends,omitempty"`
	// ReplyDelay is that of event.HandoffReply.
	ReplyDelay time.Duration `json:"reply_delay,omitempty"`
	// AbortCause is the whole cause in the aborts table's row.
	AbortCause string `json:"abort_cause,omitempty"`
	// LastTime is that of the latest activity, and MigrationTime that of the move to Proxy.
	LastTime      time.Time `json:"last_time,omitzero"`
	MigrationTime time.Time `json:"migration_time,omitzero"`
	// LossRecordTime is the value of proxyLosses.RecordTime at which ProxyLost was set.
	LossRecordTime time.Time  `json:"loss_record_time,omitzero"`
	Legs           legHistory `json:"legs,omitzero"`
	// HasFileReports is true if a decoy has reported a file.
	HasFileReports bool `json:"has_file_reports,omitempty"`
	// FormerOwners is ordered by time.
	FormerOwners []formerOwner `json:"former_owners,omitempty"`
	// EpochStarts holds the lowest sequence of each epoch above 0.
	EpochStarts map[uint16]uint64 `json:"epoch_starts,omitempty"`
	// MachineTime is the Unix time of the latest event.Activity.
	MachineTime int64 `json:"machine_time,omitempty"`
	// IsExpired is true while the log has no command or event of the session.
	IsExpired bool `json:"is_expired,omitempty"`
	// KeystrokeCount stops at minKeystrokeCount.
	KeystrokeCount int         `json:"keystroke_count,omitempty"`
	Templates      templateSet `json:"templates,omitempty"`
	// Rules and URLs are sorted.
	Rules []string `json:"rules,omitempty"`
	URLs  []string `json:"urls,omitempty"`

	number int64
}

type formerOwner struct {
	Proxy   string    `json:"proxy"`
	EndTime time.Time `json:"end_time"`
}

// findOwner returns the proxy that had the session at activityTime.
func (s *sessionState) findOwner(activityTime time.Time) string {
	for _, owner := range s.FormerOwners {
		if activityTime.Before(owner.EndTime) {
			return owner.Proxy
		}
	}
	return s.Proxy
}

func newSessionState(id record.SessionID) sessionState {
	return sessionState{Summary: Summary{ID: id, Tier: string(protocol.Cheap), Handoff: HandoffNone}}
}

func (t *transaction) findSession(id record.SessionID) (state sessionState, found bool) {
	state = newSessionState(id)
	var encoded []byte
	found = t.scanRow(`SELECT number, state FROM sessions WHERE id = ?`, []any{id[:]}, &state.number, &encoded) &&
		t.checkError(exactjson.Unmarshal(encoded, &state))
	state.LastSequence = state.HighestSequence
	if len(state.Legs.Promoted) > 0 || state.HasFileReports || len(state.Legs.RepeatCounts) > 0 {
		state.Reports = new(state.Legs)
	}
	return state, found
}

// updateSession applies change to the session id, which it creates if necessary.
func (t *transaction) updateSession(id record.SessionID, activityTime time.Time, change func(*sessionState)) {
	state, found := t.findSession(id)
	if !found {
		t.scanRow(`SELECT coalesce(max(number) + 1, 0) FROM sessions`, nil, &state.number)
	}
	if block := state.number / blockSize; !found || activityTime.Unix() > t.activityTimes[block] {
		t.executeQuery(`INSERT INTO blocks VALUES (?1, ?2, ?2, ?3) ON CONFLICT DO UPDATE
			SET first_id = min(first_id, ?2), last_id = max(last_id, ?2), activity_time = max(activity_time, ?3)`, block, id[:], activityTime.Unix())
		t.activityTimes[block] = max(t.activityTimes[block], activityTime.Unix())
	}
	change(&state)
	t.executeQuery(`INSERT INTO sessions VALUES (?, ?, ?) ON CONFLICT DO UPDATE SET state = excluded.state`, state.number, id[:], t.encodeJSON(state))
}

// truncateText does not split a character.
func truncateText(text string, size int) string {
	end := min(len(text), size)
	for end < len(text) && end > size-utf8.UTFMax+1 && !utf8.RuneStart(text[end]) {
		end--
	}
	return text[:end]
}

func (s *sessionState) applyCommand(sequence uint64, command string) {
	s.CommandCount++
	if s.CommandSequence == 0 || sequence < s.CommandSequence {
		s.FirstCommand, s.CommandSequence = truncateText(command, maxSummaryTextSize), sequence
	}
}

// applyEvent returns the terms that the session gains from the event of activity.
func (s *sessionState) applyEvent(activity Activity) (terms []term) {
	switch details := activity.Event.(type) {
	case event.Connect:
		s.Protocol, s.Persona, s.Proxy = details.Protocol, details.Persona, cmp.Or(s.Proxy, details.Proxy)
		s.DecoyProtocol, s.VisitProtocol = details.DecoyProtocol, details.VisitProtocol
		s.Source, s.Target, s.StartTime = details.Source, details.Target, activity.Time
		terms = append(listAddressTerms(termSource, s.Source.Addr()), listAddressTerms(termTarget, s.Target.Addr())...)
		terms = append(terms, newTerm(termProtocol, strings.ToLower(s.Protocol)), newTerm(termPort, strconv.Itoa(int(s.Target.Port()))))
	case event.Login:
		s.LoginCount++
		terms = listLoginTerms(details.User, details.Credential)
		if details.Success && activity.Sequence > s.UserSequence {
			s.User, s.UserSequence = truncateText(details.User, maxSummaryTextSize), activity.Sequence
			terms = append(terms, newTerm(termLoggedIn, ""))
		}
		if s.UserSequence > 0 {
			s.RejectedUser, s.RejectionSequence = "", 0
		} else if activity.Sequence > s.RejectionSequence {
			s.RejectedUser, s.RejectionSequence = truncateText(details.User, maxSummaryTextSize), activity.Sequence
		}
	case event.Attach:
		terms = s.setPrimary(activity, details.Decoy, details.Tier)
	case event.HandoffBegin:
		insertTime(&s.HoldStarts, activity.Time)
	case event.Commit:
		terms = s.setPrimary(activity, details.Decoy, details.Tier)
		if details.Cause == event.CauseHandoff {
			s.Handoff = HandoffCommitted
			insertTime(&s.HoldEnds, activity.Time)
			terms = append(terms, newTerm(termHandoff, HandoffCommitted))
		}
	case event.HandoffAbort:
		if s.Handoff == HandoffNone {
			s.Handoff = HandoffAborted
		}
		s.AbortSequence = max(s.AbortSequence, activity.Sequence)
		insertTime(&s.HoldEnds, activity.Time)
		terms = []term{newTerm(termHandoff, HandoffAborted)}
	case event.Migration:
		s.FormerOwners = append(s.FormerOwners, formerOwner{Proxy: details.From, EndTime: activity.Time})
		slices.SortFunc(s.FormerOwners, func(a, b formerOwner) int { return a.EndTime.Compare(b.EndTime) })
		if activity.Time.After(s.MigrationTime) {
			s.Proxy, s.MigrationTime = details.To, activity.Time
		}
	case event.Close:
		s.EndTime, s.ProxyLost = activity.Time, false
		terms = []term{newTerm(termClosed, "")}
	}
	return terms
}

func (s *sessionState) setPrimary(activity Activity, name, tier string) []term {
	if activity.Sequence > s.DecoySequence {
		s.Decoy, s.Tier, s.DecoySequence = name, tier, activity.Sequence
	}
	return []term{newTerm(termTier, tier)}
}

// insertTime keeps the earliest maxHoldCount times.
func insertTime(times *[]time.Time, added time.Time) {
	const maxHoldCount = 256
	index, _ := slices.BinarySearchFunc(*times, added, time.Time.Compare)
	*times = slices.Insert(*times, index, added)[:min(len(*times)+1, maxHoldCount)]
}

// sumHolds returns the time for which the finished escalations have held the session.
func (s *sessionState) sumHolds() (total time.Duration) {
	var previousEnd time.Time
	for _, start := range s.HoldStarts {
		// An outcome at the start's own time ends this hold, unless it has ended the previous one.
		index := slices.IndexFunc(s.HoldEnds, func(end time.Time) bool { return !end.Before(start) && end.After(previousEnd) })
		if index >= 0 && !start.Before(previousEnd) {
			total, previousEnd = total+s.HoldEnds[index].Sub(start), s.HoldEnds[index]
		}
	}
	return total
}

// getCloseTime returns the Unix time of the record that has ended the session, or 0.
func (s *sessionState) getCloseTime() int64 {
	if s.ProxyLost {
		return s.LossRecordTime.Unix()
	}
	return max(s.EndTime.Unix(), 0)
}
