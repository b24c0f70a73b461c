package agent

import (
	"slices"
	"sync"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

// replayTiming notices when the files of a shell can depend on the speed of its machine.
// Its zero value is ready, and it is safe for concurrent use.
type replayTiming struct {
	mutex sync.Mutex
	// runningChannels has the channels with an unfinished command.
	runningChannels []uint32
	// hasPendingWrite is set if one of those commands may not have made an expected change yet.
	hasPendingWrite bool
	// hasEffect is set once an input may have interrupted a command, or overlapped one on another channel.
	hasEffect bool
}

func isSignal(input protocol.Message) bool {
	return input.Kind == shell.KindSignal || input.Has(protocol.Interactive) && shell.HasSignalKey(input.Data)
}

// observeInput reports whether input could overtake a write.
func (t *replayTiming) observeInput(input protocol.Message) (mayOvertake bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isOverlap := input.Has(protocol.Submit) && slices.ContainsFunc(t.runningChannels, func(channel uint32) bool { return channel != input.Channel })
	if isOverlap || isSignal(input) {
		mayOvertake, t.hasPendingWrite, t.hasEffect = t.hasPendingWrite, false, true
	}
	if input.Has(protocol.Submit) && !slices.Contains(t.runningChannels, input.Channel) {
		t.runningChannels = append(t.runningChannels, input.Channel)
	}
	return mayOvertake
}

func (t *replayTiming) observeExpectedWrite() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.hasPendingWrite = len(t.runningChannels) > 0
}

func (t *replayTiming) observeOutput(output protocol.Message) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if output.Has(protocol.End) {
		t.runningChannels = slices.DeleteFunc(t.runningChannels, func(channel uint32) bool { return channel == output.Channel })
		t.hasPendingWrite = t.hasPendingWrite && len(t.runningChannels) > 0
	}
}

func (t *replayTiming) canChangeFiles() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.hasEffect
}
