package cli

import (
	"bufio"
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"decoysplice/internal/analysis/sanitize"
	"decoysplice/internal/capture/reader"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/protocol/event"
)

// egressLine is one line of the output of "decoysplice egress".
type egressLine struct {
	Time time.Time `json:"time"`
	event.Egress
}

func newEgressCommand() *cobra.Command {
	command := &cobra.Command{Use: "egress", Short: "Print decoys' blocked and sinkholed attempts, one JSON object a line", Args: cobra.NoArgs}
	flags := addLogFlags(command)
	includesReplays := command.Flags().Bool("replays", false, "include the attempts of replays, and of followers that were never promoted")
	command.RunE = func(command *cobra.Command, _ []string) error {
		log, _, err := flags.openLog()
		if err != nil {
			return err
		}
		promoted, err := readPromotedLegs(command.Context(), log)
		if err != nil && !errors.Is(err, reader.ErrIncomplete) {
			return err
		}
		isAttackers := func(attempt event.Egress) bool {
			leg := event.FindReportingLeg(attempt)
			return !attempt.Replay && (leg.IsFirst() || promoted[sessionLeg{attempt.SessionID, leg}])
		}
		output := bufio.NewWriter(command.OutOrStdout())
		err = log.Read(command.Context(), record.Filter{Types: []record.Type{record.Event}}, func(entry reader.Entry) error {
			// An event that cannot be decoded is of another, newer type.
			details, _ := entry.DecodeEvent()
			if attempt, ok := details.(event.Egress); ok && (*includesReplays || isAttackers(attempt)) {
				return sanitize.WriteJSON(output, egressLine{Time: entry.Time, Egress: attempt})
			}
			return nil
		})
		return errors.Join(err, output.Flush(), log.CheckLoss())
	}
	return command
}

type sessionLeg struct {
	sessionID string
	leg       event.Leg
}

func readPromotedLegs(ctx context.Context, log *reader.Reader) (map[sessionLeg]bool, error) {
	promoted := map[sessionLeg]bool{}
	return promoted, log.Read(ctx, record.Filter{Types: []record.Type{record.Event}}, func(entry reader.Entry) error {
		if name, _ := entry.SplitEvent(); name == (event.Attach{}).EventName() || name == (event.Commit{}).EventName() || name == (event.Restore{}).EventName() {
			details, _ := entry.DecodeEvent() // A malformed event promotes no leg.
			if leg, isPromotion := event.FindPromotedLeg(details); isPromotion && !leg.IsFirst() {
				promoted[sessionLeg{entry.Session.String(), leg}] = true
			}
		}
		return nil
	})
}
