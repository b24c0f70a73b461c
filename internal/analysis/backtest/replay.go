package backtest

import (
	"context"
	"errors"
	"slices"

	"decoysplice/internal/analysis/index"
	"decoysplice/internal/analysis/view"
	"decoysplice/internal/capture/reader"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/cluster/rules"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
)

// A rule that escalated or limited a session has hidden whether an emulator can answer its
// later inputs. Without that rule, only an emulator can tell.

// maxReplaySize bounds the inputs of one session.
const maxReplaySize = 1 << 20

// Replay holds a session's inputs.
type Replay struct {
	Binding protocol.Binding
	Steps   []Step
}

// Step is an input, with the number of replies that the attacker had before sending it.
type Step struct {
	Input      protocol.Message
	Sequence   uint64
	ReplyCount int
}

// Verdict is the result of a Replay.
type Verdict struct {
	// IsKnown is false if the emulator failed or took too long.
	IsKnown bool
	// RefusedSequence is that of the latest input before the first reply with protocol.Unsupported, or 0.
	RefusedSequence uint64
}

// EndsReply reports whether output is the last of an exchange, or of a script's line.
func EndsReply(output protocol.Message) bool {
	return !output.IsStateMessage() && (output.Has(protocol.End) || output.Has(protocol.Script) && len(output.Data) == 0)
}

// Sources gives a backtest its sessions.
type Sources struct {
	Catalog     *index.Catalog
	OpenSession func(index.Summary) view.Session
	// Emulate, unless nil, returns a verdict for each of replays. A failure leaves them unknown.
	Emulate func(ctx context.Context, replays []Replay) []Verdict
}

// needsReplay reports whether item shows a rule that the tested ones lack for its command.
func (s *session) needsReplay(item *index.FeedItem) bool {
	var text string
	if match, _ := item.Event.(event.RuleMatch); match.Outcome == event.RuleSuppressed {
		return s.set.GetUnsupportedTrigger() != nil // Later lines of a script can precede the match in the log.
	} else if match.Outcome == event.RuleLimited {
		text = match.Command
	} else if begin, isBegin := item.Event.(event.HandoffBegin); isBegin && !s.hasRecordedEscalation && s.set.IsCommandRule(begin.Rule) {
		text = begin.Command
	} else {
		return false
	}
	matches := s.set.ListMatches(rules.Command{Text: text, Protocol: s.protocol, Persona: item.Session.Persona, Source: item.Session.Source.Addr()})
	return s.set.GetUnsupportedTrigger() != nil && !slices.ContainsFunc(matches, func(match rules.Identity) bool { return match.Action == rules.ActionEscalate })
}

// replaySessions adds a cause to each of sessions that an emulator refuses.
func (b *backtest) replaySessions(ctx context.Context, sessions []*session) error {
	var replays []Replay
	var replayed []*session
	byID := map[record.SessionID]*session{}
	flushReplays := func() {
		if len(replays) > 0 {
			for position, verdict := range b.sources.Emulate(ctx, replays) {
				replayed[position].applyVerdict(verdict)
			}
		}
		replays, replayed = nil, nil
	}
	var size int
	batch := view.Batch{Visit: func(logged view.Session) error {
		current := byID[logged.ID]
		replay, replaySize, err := readReplay(ctx, logged, *current.summary)
		if errors.Is(err, errReplayIncomplete) || errors.Is(err, view.ErrNoRecord) {
			return nil
		}
		if replays, replayed, size = append(replays, replay), append(replayed, current), size+replaySize; size > 64*maxReplaySize {
			flushReplays()
			size = 0
		}
		return err
	}}
	for _, current := range sessions {
		if byID[current.summary.ID] = current; b.sources.Emulate != nil {
			if err := batch.AddSession(ctx, b.sources.OpenSession(*current.summary)); err != nil {
				return err
			}
		}
	}
	err := batch.Flush(ctx)
	flushReplays()
	return errors.Join(err, ctx.Err())
}

var errReplayIncomplete = errors.New("the session has a gap or a malformed message, or exceeds maxReplaySize")

func readReplay(ctx context.Context, logged view.Session, summary index.Summary) (replay Replay, size int, err error) {
	replay.Binding = protocol.Binding{
		SessionID: summary.ID.String(), Protocol: summary.GetMessageProtocol(), Persona: summary.Persona, Source: summary.Source, Target: summary.Target,
		Login: protocol.Login{User: summary.User}, OmitsPayloads: true,
	}
	var replyCount int
	err = logged.ReadRecords(ctx, func(entry reader.Entry) error {
		if entry.MissingCount > 0 || size > maxReplaySize {
			return errReplayIncomplete
		}
		if entry.Type != record.Input && entry.Type != record.Output {
			return nil
		}
		switch message, err := entry.DecodeMessage(); {
		case err != nil:
			return errReplayIncomplete
		case message.Has(protocol.OutOfBand) || message.IsStateMessage():
		case entry.Type == record.Input:
			replay.Steps, size = append(replay.Steps, Step{Input: message, Sequence: entry.Sequence, ReplyCount: replyCount}), size+len(entry.Payload)
		case EndsReply(message):
			replyCount++
		}
		return nil
	})
	// The last step only waits.
	replay.Steps = append(replay.Steps, Step{ReplyCount: replyCount})
	return replay, size, err
}

func (s *session) applyVerdict(verdict Verdict) {
	s.isUndecided = !verdict.IsKnown
	if verdict.RefusedSequence == 0 || len(s.commands) == 0 {
		return
	}
	refused := s.commands[0]
	for _, command := range s.commands {
		if command.Sequence <= verdict.RefusedSequence {
			refused = command
		}
	}
	s.addCause(refused, rules.CauseUnsupported)
}
