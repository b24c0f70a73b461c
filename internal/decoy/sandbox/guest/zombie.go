//go:build amd64 || arm64

package guest

// cloneAndExit calls clone3 and returns its raw result. The child exits without
// accessing memory, which Go code cannot guarantee, so flags may have CLONE_VM.
func cloneAndExit(arguments *cloneArguments, size uintptr) int
