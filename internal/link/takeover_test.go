package link

import (
	"errors"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/protocol"
)

// isWaitingForMutex reports whether a goroutine waits for a mutex during a call of functionName.
func isWaitingForMutex(functionName string) bool {
	stacks := make([]byte, 4<<20)
	for stack := range strings.SplitSeq(string(stacks[:runtime.Stack(stacks, true)]), "\n\n") {
		if strings.Contains(stack, "Mutex.Lock") && strings.Contains(stack, functionName) {
			return true
		}
	}
	return false
}

func TestReconnectionKeepsALegThatItsOwnClientTakesOver(t *testing.T) {
	client := startPath(t, "direct").startClient(t)
	request := OpenRequest{Binding: protocol.Binding{SessionID: "moved"}}
	previous, other := openLeg(t, client, request), openLeg(t, client, OpenRequest{})
	position, err := previous.Suspend()
	testenv.RequireNoError(t, err)
	// Resume calls this after it has removed previous, and before it adds the new leg.
	reconnect := sync.OnceFunc(func() {
		client.closeSockets()
		var hasResumed atomic.Bool
		go func() {
			for index := range 10 {
				_ = errors.Join(writeInputs(other, index, index+1), checkOutputs(other, index, index+1))
			}
			hasResumed.Store(true)
		}()
		testenv.WaitUntil(t, "the reconnection waits or has ended", func() bool { return hasResumed.Load() || isWaitingForMutex("resumeChannels") })
	})
	previous.mutex.Lock()
	previous.inbound = &serverLeg{cancel: func(error) { reconnect() }}
	previous.mutex.Unlock()
	request.Epoch++
	leg, err := client.Resume(t.Context(), request, position)
	testenv.RequireNoError(t, err)
	testenv.RequireNoError(t, errors.Join(writeInputs(leg, 0, 1), checkOutputs(leg, 0, 1)))
}
