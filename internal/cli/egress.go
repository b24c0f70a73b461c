package cli

import (
	"bufio"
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
	includesReplays := command.Flags().Bool("replays", false, "include the attempts that replays repeated")
	command.RunE = func(command *cobra.Command, _ []string) error {
		log, _, err := flags.openLog()
		if err != nil {
			return err
		}
		output := bufio.NewWriter(command.OutOrStdout())
		err = log.Read(command.Context(), record.Filter{Types: []record.Type{record.Event}}, func(entry reader.Entry) error {
			// An event that cannot be decoded is of another, newer type.
			details, _ := entry.DecodeEvent()
			if attempt, ok := details.(event.Egress); ok && (*includesReplays || !attempt.Replay) {
				return sanitize.WriteJSON(output, egressLine{Time: entry.Time, Egress: attempt})
			}
			return nil
		})
		return errors.Join(err, output.Flush(), log.CheckLoss())
	}
	return command
}
