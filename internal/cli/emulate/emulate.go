// Package emulate replays recorded sessions on the bundled emulators, for backtests. Emulators
// are untrusted, so they run in a child process that can open no file and no socket.
package emulate

import (
	"bytes"
	"context"
	"encoding/gob"
	"fmt"
	"io"
	"log/slog"
	"os/exec"
	"time"

	"golang.org/x/sync/errgroup"

	"decoysplice/internal/analysis/backtest"
	"decoysplice/internal/decoy"
	"decoysplice/internal/decoy/emulator/emulators"
	"decoysplice/internal/persona"
	"decoysplice/internal/protocol"
)

// Command is the hidden subcommand that calls Serve.
const Command = "emulate"

const (
	// replayTimeout bounds one session, which may sleep or wait for a reply that only a full machine gave.
	replayTimeout = 10 * time.Second
	// concurrency exceeds the number of cores, since sessions sleep.
	concurrency = 256
)

type request struct {
	// PersonaPaths is keyed by name.
	PersonaPaths map[string]string
	Replays      []backtest.Replay
}

// NewEmulator returns backtest.Sources.Emulate.
func NewEmulator(personaPaths map[string]string) func(context.Context, []backtest.Replay) []backtest.Verdict {
	return func(ctx context.Context, replays []backtest.Replay) (verdicts []backtest.Verdict) {
		ctx, cancel := context.WithTimeout(ctx, time.Minute+replayTimeout*time.Duration(len(replays)/concurrency+1))
		defer cancel()
		var input, output, failure bytes.Buffer
		child := exec.CommandContext(ctx, "/proc/self/exe", Command)
		child.Stdin, child.Stdout, child.Stderr, child.Env = &input, &output, &failure, []string{}
		err := gob.NewEncoder(&input).Encode(request{PersonaPaths: personaPaths, Replays: replays})
		if err == nil {
			err = child.Run()
		}
		if err == nil {
			err = gob.NewDecoder(&output).Decode(&verdicts)
		}
		if err != nil || len(verdicts) != len(replays) {
			slog.Warn("the emulators have not replayed the sessions", "error", err, "output", fmt.Sprintf("%.300q", failure.String()))
			return nil
		}
		return verdicts
	}
}

// Serve answers one request. It restricts the whole process before any emulator gets an input.
func Serve(input io.Reader, output io.Writer) error {
	var received request
	if err := gob.NewDecoder(input).Decode(&received); err != nil {
		return err
	}
	loaded, err := loadEmulators(received)
	if err != nil {
		return err
	}
	if err := restrictProcess(); err != nil {
		return fmt.Errorf("install the seccomp filter: %w", err)
	}
	verdicts := make([]backtest.Verdict, len(received.Replays))
	var replays errgroup.Group
	replays.SetLimit(concurrency)
	for position, replay := range received.Replays {
		if current, hasEmulator := loaded[[2]string{replay.Binding.Persona, replay.Binding.Protocol}]; hasEmulator {
			replays.Go(func() error { verdicts[position] = current.replaySession(replay); return nil })
		}
	}
	_ = replays.Wait() // No replay returns an error.
	return gob.NewEncoder(output).Encode(verdicts)
}

type loadedEmulator struct {
	decoy.Emulator
	kernel *protocol.Kernel
}

// loadEmulators is keyed by persona and protocol.
func loadEmulators(received request) (map[[2]string]loadedEmulator, error) {
	loaded := map[[2]string]loadedEmulator{}
	for _, replay := range received.Replays {
		key := [2]string{replay.Binding.Persona, replay.Binding.Protocol}
		entry, isBundled := emulators.Find(key[1])
		if _, isLoaded := loaded[key]; isLoaded || !isBundled || received.PersonaPaths[key[0]] == "" {
			continue
		}
		profile, err := persona.Load(received.PersonaPaths[key[0]])
		if err != nil {
			return nil, err
		}
		emulator, err := entry.New(profile)
		if err != nil {
			return nil, err
		}
		loaded[key] = loadedEmulator{Emulator: emulator, kernel: protocol.FindKernel(profile, key[1])}
	}
	return loaded, nil
}

func (e loadedEmulator) replaySession(replay backtest.Replay) backtest.Verdict {
	binding := replay.Binding
	binding.Hostname, binding.Kernel, binding.StartTime, binding.BootTime = decoy.ProbeHostname, e.kernel, time.Now(), time.Now().Add(-24*time.Hour)
	conn, err := e.Open(binding)
	if err != nil {
		return backtest.Verdict{}
	}
	ctx, cancel := context.WithTimeout(context.Background(), replayTimeout)
	defer cancel()
	context.AfterFunc(ctx, func() { conn.Close() })
	// A write can block until outputs are read.
	inputs := make(chan protocol.Message, len(replay.Steps))
	defer close(inputs)
	go func() {
		for input := range inputs {
			_ = conn.Write(input) // Read reports a failure.
		}
	}()
	var replyCount int
	var sentSequence uint64
	for _, step := range replay.Steps {
		for replyCount < step.ReplyCount {
			output, err := conn.Read()
			switch {
			case err != nil:
				return backtest.Verdict{}
			case output.Has(protocol.Unsupported):
				return backtest.Verdict{IsKnown: true, RefusedSequence: max(sentSequence, 1)}
			case backtest.EndsReply(output):
				replyCount++
			}
		}
		if step.Sequence > 0 {
			inputs <- step.Input
			sentSequence = step.Sequence
		}
	}
	return backtest.Verdict{IsKnown: true}
}
