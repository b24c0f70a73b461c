//go:build !amd64

package sandbox

// restartSystemCall does nothing. On arm64, the result of a call has replaced its first argument by the time of the stop.
func restartSystemCall(int) {}
