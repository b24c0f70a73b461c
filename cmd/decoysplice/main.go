// Command decoysplice runs every role of the honeynet front door.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"decoysplice/internal/cli"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := cli.NewRootCommand().ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "decoysplice:", err)
		os.Exit(1)
	}
}
