package cli

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"decoysplice/internal/bench/checker"
	"decoysplice/internal/bench/history"
)

// ErrInvalidRun is the result of a run that broke no promise, but does not count.
var ErrInvalidRun = errors.New("the run is invalid")

// checkFlags holds the flags of the checker.
type checkFlags struct {
	reportPath     string
	faultsPath     string
	clockTolerance time.Duration
}

func addCheckFlags(command *cobra.Command) *checkFlags {
	c := &checkFlags{}
	command.Flags().StringVar(&c.reportPath, "report", "", "write the report to this JSON file")
	return c
}

// checkRun reports on the evidence below root. It fails if a promise was broken
// or a resource grows.
func (c *checkFlags) checkRun(root string, output io.Writer) error {
	evidence, err := checker.LoadEvidence(root)
	if err == nil && c.faultsPath != "" {
		err = history.ReadJSON(c.faultsPath, &evidence.ExternalFaults)
	}
	if err != nil {
		return err
	}
	report, err := checker.Check(evidence, c.clockTolerance)
	if err != nil {
		return err
	}
	if err = report.WriteSummary(output); err == nil && c.reportPath != "" {
		err = history.WriteJSON(c.reportPath, report)
	}
	if err == nil && report.PromiseViolationCount > 0 {
		err = fmt.Errorf("%d promise violations, of which %d are false handoffs", report.PromiseViolationCount, report.FalseHandoffCount)
	}
	if names := report.ListGrowingResources(); err == nil && len(names) > 0 {
		err = fmt.Errorf("the resources %q grow", names)
	}
	if err == nil && len(report.InvalidReasons) > 0 {
		err = ErrInvalidRun
	}
	return err
}

func newCheckCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "check DIR",
		Short: "Score the evidence of all hosts below DIR",
		Args:  cobra.ExactArgs(1),
	}
	check := addCheckFlags(command)
	command.Flags().StringVar(&check.faultsPath, "faults", "", "JSON list of the faults that were injected by other means")
	command.Flags().DurationVar(&check.clockTolerance, "clock-tolerance", 0, "largest error of a host's clock during the run")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return check.checkRun(arguments[0], command.OutOrStdout())
	}
	return command
}
