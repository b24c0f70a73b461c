// Package view derives what analysts see from the capture log: a summary of
// each session, and the transcript of one.
package view

import (
	"context"
	"errors"
	"net/netip"
	"time"

	"decoysplice/internal/capture/reader"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/decoy"
	"decoysplice/internal/event"
)

// Values of Summary.Handoff.
const (
	HandoffNone      = "none"
	HandoffCommitted = "committed"
	HandoffAborted   = "aborted"
)

// Summary is the state of a session according to its events.
type Summary struct {
	ID       record.SessionID `json:"id"`
	Protocol string           `json:"protocol"`
	// Tier is that of the last primary, and "cheap" if there was none.
	Tier      string         `json:"tier"`
	Handoff   string         `json:"handoff"`
	Source    netip.AddrPort `json:"source"`
	Target    netip.AddrPort `json:"target"`
	Persona   string         `json:"persona"`
	Proxy     string         `json:"proxy"`
	Decoy     string         `json:"decoy,omitempty"`
	User      string         `json:"user,omitempty"`
	StartTime time.Time      `json:"start_time"`
	// EndTime is zero if the session is live or its proxy died.
	EndTime time.Time `json:"end_time,omitzero"`
}

// ListSessions calls visit for each session, oldest first. Streams that have
// no event.Connect, such as those of agents, are not sessions.
func ListSessions(ctx context.Context, log *reader.Reader, visit func(Summary) error) error {
	var current Summary
	finishSession := func() error {
		if current.StartTime.IsZero() {
			return nil
		}
		return visit(current)
	}
	err := log.Read(ctx, record.Filter{Types: []record.Type{record.Event}}, func(entry reader.Entry) error {
		if entry.Session != current.ID {
			if err := finishSession(); err != nil {
				return err
			}
			current = Summary{ID: entry.Session, Tier: string(decoy.Cheap), Handoff: HandoffNone}
		}
		// An event that this version cannot decode does not affect the summary.
		if details, err := entry.DecodeEvent(); err == nil {
			current.applyEvent(details, entry.Time.UTC())
		}
		return nil
	})
	if err != nil && !errors.Is(err, reader.ErrIncomplete) {
		return err
	}
	return errors.Join(finishSession(), err)
}

func (s *Summary) applyEvent(details event.Event, eventTime time.Time) {
	switch details := details.(type) {
	case event.Connect:
		s.Protocol, s.Persona, s.Proxy = details.Protocol, details.Persona, details.Proxy
		s.Source, s.Target, s.StartTime = details.Source, details.Target, eventTime
	case event.Login:
		if details.Success {
			s.User = details.User
		}
	case event.Attach:
		s.Decoy, s.Tier = details.Decoy, details.Tier
	case event.Commit:
		s.Decoy, s.Tier = details.Decoy, details.Tier
		if details.Cause == event.CauseHandoff {
			s.Handoff = HandoffCommitted
		}
	case event.HandoffAbort:
		if s.Handoff == HandoffNone {
			s.Handoff = HandoffAborted
		}
	case event.Close:
		s.EndTime = eventTime
	}
}
