package agent

import (
	"sync"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

// replayTiming notices when the files of a shell can depend on the speed of its machine.
// Its zero value is ready, and it is safe for concurrent use.
type replayTiming struct {
	mutex sync.Mutex
	// runningChannel has the only unfinished command, if isRunning is set.
	runningChannel uint32
	isRunning      bool
	// hasEffect is set once an input may have interrupted a command, or overlapped one on another channel.
	hasEffect bool
}

func (t *replayTiming) observeInput(input protocol.Message) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if input.Kind == shell.KindSignal || input.Has(protocol.Interactive) && shell.HasSignalKey(input.Data) {
		t.hasEffect = true
	}
	if input.Has(protocol.Submit) {
		t.hasEffect = t.hasEffect || t.isRunning && t.runningChannel != input.Channel
		t.runningChannel, t.isRunning = input.Channel, true
	}
}

func (t *replayTiming) observeOutput(output protocol.Message) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isRunning = t.isRunning && (output.Channel != t.runningChannel || !output.Has(protocol.End))
}

func (t *replayTiming) canChangeFiles() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.hasEffect
}
