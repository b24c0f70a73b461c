package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"decoysplice/internal/analysis/sanitize"
	"decoysplice/internal/analysis/view"
	"decoysplice/internal/base/sleep"
)

func newSessionsReplayCommand() *cobra.Command {
	command := &cobra.Command{Use: "replay ID", Short: "Play a session in the terminal, with its handoff and votes marked", Args: cobra.ExactArgs(1)}
	speed := command.Flags().Float64("speed", 1, "playback speed `factor`")
	maxPause := command.Flags().Duration("max-pause", 2*time.Second, "longest pause between two frames")
	setIndexAction(command, func(ctx context.Context, log *indexedLog, arguments []string) error {
		if !(*speed > 0) {
			return fmt.Errorf("--speed is %v, expected a positive number", *speed)
		}
		summary, err := log.resolveSession(ctx, arguments[0])
		if err != nil {
			return err
		}
		output := command.OutOrStdout()
		if isTerminal(output) {
			defer fmt.Fprintln(output, sanitize.TerminalReset)
		}
		previousTime := summary.StartTime
		return log.openSession(summary).ReadFrames(ctx, func(frame view.Frame) error {
			if !sleep.For(ctx, time.Duration(min(float64(frame.Time.Sub(previousTime)) / *speed, float64(*maxPause)))) {
				return ctx.Err()
			}
			previousTime = frame.Time
			return writeFrame(output, frame)
		})
	})
	return command
}

func writeFrame(output io.Writer, frame view.Frame) (err error) {
	switch frame.Kind {
	case view.FrameOutput:
		_, err = io.WriteString(output, frame.Text)
	case view.FrameMarker:
		_, err = fmt.Fprintf(output, "\x1b[0m \x1b[7;36m %s \x1b[0m\r\n", frame.Text)
	}
	return err
}
