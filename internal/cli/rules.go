package cli

import (
	"encoding/json"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"decoysplice/internal/protocol/adapters"
	"decoysplice/internal/protocol/verify"
)

func newRulesCommand() *cobra.Command {
	command := &cobra.Command{Use: "rules", Short: "Work with rules and field declarations"}
	command.AddCommand(newRulesTestCommand(), newRulesApplyCommand(), newRulesBacktestCommand())
	return command
}

// pairVerdict is one line of the output of "rules test".
type pairVerdict struct {
	ID      string `json:"id"`
	Verdict string `json:"verdict"`
	Reason  string `json:"reason,omitempty"`
	Diff    string `json:"diff,omitempty"`
}

func newRulesTestCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "test PAIRS.jsonl",
		Short: "Run the verifier on recorded reply pairs and print one verdict a line",
		Args:  cobra.ExactArgs(1),
	}
	fieldFiles := command.Flags().StringArray("fields", nil, "additional field `file` (repeatable)")
	maxLag := command.Flags().Duration("max-lag", 30*time.Second, "longest time between the two replies of a pair")
	explain := command.Flags().Bool("explain", false, "add the reason and the diff to each divergence")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		catalog, err := verify.LoadCatalog(*fieldFiles...)
		if err != nil {
			return err
		}
		file, err := os.Open(arguments[0])
		if err != nil {
			return err
		}
		defer file.Close()
		pairs, err := verify.ReadPairs(file)
		if err != nil {
			return fmt.Errorf("%s: %w", arguments[0], err)
		}
		builtIn, encoder := adapters.New(nil), json.NewEncoder(command.OutOrStdout())
		for _, pair := range pairs {
			verdict := pairVerdict{ID: pair.ID, Verdict: "match"}
			if divergence := catalog.ComparePair(pair, builtIn, *maxLag); divergence != nil {
				verdict.Verdict = "diverge"
				if *explain {
					verdict.Reason, verdict.Diff = divergence.Reason, divergence.Diff
				}
			}
			if err := encoder.Encode(verdict); err != nil {
				return err
			}
		}
		return nil
	}
	return command
}
