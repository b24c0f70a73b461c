// Command decoysplice runs every role of the honeynet front door.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"decoysplice/internal/cli"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	command, err := cli.NewRootCommand().ExecuteContextC(ctx)
	stop()
	if err != nil {
		cli.ReportError(command, err)
		os.Exit(1)
	}
}
