//go:build !amd64

package sandbox

// partialTransfer is never created. On arm64, the result of a call has replaced its first argument by the time of a stop.
type partialTransfer struct{}

func restartSystemCall(int, bool) {}

func findPartialTransfer(int) *partialTransfer { return nil }

func (*partialTransfer) prepareNextCall() {}

func (*partialTransfer) addResult() (isComplete bool) { return true }

func (*partialTransfer) returnCount() {}
