package shell_test

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/decoy"
	"decoysplice/internal/decoy/emulator/scheduler"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

func TestReplyDoesNotWaitForTheRestOfItsBatch(t *testing.T) {
	const commandCount = 500
	var hasReply atomic.Bool
	slowInputCount := 0
	conn, err := getFixture(t).emulator.(decoy.ForwardingEmulator).OpenWithSinkhole(newBinding("root"), decoy.Sinkhole{ObserveInput: func(protocol.Message) {
		if !hasReply.Load() {
			slowInputCount++
			time.Sleep(10 * time.Millisecond) // It stands for the wait for a turn.
		}
	}})
	testenv.RequireNoError(t, err)
	var inputs []protocol.Message
	for number := range uint32(commandCount) {
		inputs = append(inputs, protocol.Message{Channel: number + 1, Kind: shell.KindSetup, Flags: protocol.Continue, Data: []byte("{}")},
			protocol.Message{Channel: number + 1, Kind: shell.KindExec, Flags: protocol.Submit, Data: []byte("echo a"), Command: "echo a"})
	}
	var reader sync.WaitGroup
	reader.Go(func() {
		for output, err := conn.Read(); err == nil; output, err = conn.Read() {
			hasReply.Store(hasReply.Load() || output.Kind == shell.KindClose)
		}
	})
	testenv.RequireNoError(t, conn.Write(inputs...))
	conn.Close()
	if reader.Wait(); slowInputCount == len(inputs) {
		t.Errorf("the first reply followed all %d inputs", slowInputCount)
	}
}

// A proxy's admission measures the time of an open.
func TestOpenWaitsBehindQueuedCommands(t *testing.T) {
	emulator := getFixture(t).emulator
	var startedCount atomic.Int64
	var tasks []*scheduler.Task
	var commands sync.WaitGroup
	defer commands.Wait()
	opened := make(chan struct{})
	defer close(opened)
	for range 8 * (runtime.GOMAXPROCS(0) + 1) {
		task, hasStarted := scheduler.NewTask(), new(atomic.Bool)
		commands.Go(func() { task.RunWork(func() { hasStarted.Store(true); startedCount.Add(1); <-opened }) })
		for tasks = append(tasks, task); !task.IsWaiting() && !hasStarted.Load(); {
			runtime.Gosched()
		}
	}
	conn, err := emulator.Open(newBinding("root"))
	testenv.RequireNoError(t, err)
	defer conn.Close()
	if slices.ContainsFunc(tasks, (*scheduler.Task).IsWaiting) {
		t.Errorf("the open ended after %d of %d earlier commands had their turn", startedCount.Load(), len(tasks))
	}
}
