package cli

import (
	"fmt"
	"log/slog"

	"github.com/spf13/cobra"
)

// loggerFlags configures the log of a long-running process.
type loggerFlags struct{ format, level string }

func addLoggerFlags(command *cobra.Command) *loggerFlags {
	flags := &loggerFlags{}
	command.Flags().StringVar(&flags.format, "log-format", "text", "`format` of the log on stderr: text or json")
	command.Flags().StringVar(&flags.level, "log-level", "info", "lowest logged `level`: debug, info, warn or error")
	return flags
}

// installLogger sets a default logger that names the node.
func (f *loggerFlags) installLogger(command *cobra.Command, nodeName string) error {
	var level slog.Level
	if level.UnmarshalText([]byte(f.level)) != nil {
		return fmt.Errorf("--log-level is %q, expected debug, info, warn or error", f.level)
	}
	var handler slog.Handler
	switch options := (&slog.HandlerOptions{Level: level}); f.format {
	case "text":
		handler = slog.NewTextHandler(command.ErrOrStderr(), options)
	case "json":
		handler = slog.NewJSONHandler(command.ErrOrStderr(), options)
	default:
		return fmt.Errorf("--log-format is %q, expected text or json", f.format)
	}
	slog.SetDefault(slog.New(handler).With("node", nodeName))
	return nil
}

// ReportError prints the error with which command ended: as an entry of its log if that is JSON.
func ReportError(command *cobra.Command, err error) {
	if _, isJSON := slog.Default().Handler().(*slog.JSONHandler); isJSON {
		slog.Error("exiting", "error", err)
	} else {
		command.PrintErrln("decoysplice:", err)
	}
}
