// Command decoybench runs scripted attackers against a lab and checks the result.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"decoysplice/internal/bench/cli"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := cli.NewRootCommand().ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "decoybench:", err)
		if errors.Is(err, cli.ErrInvalidRun) {
			os.Exit(2)
		}
		os.Exit(1)
	}
}
