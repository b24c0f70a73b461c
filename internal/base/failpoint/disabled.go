//go:build !failpoints

// Package failpoint lets a test stop, delay, kill or misconfigure a node at a named point.
// Without the build tag failpoints, every function compiles to nothing.
//
// A failpoint is set while the directory "failpoints" beside the executable has
// the file NAME, or NAME=KEY for one of the keys that the call passes.
package failpoint

// IsSet reports whether the failpoint is set.
func IsSet(_ string, _ ...any) bool { return false }

// Reach sleeps for the duration in the failpoint's file. If that is empty, it blocks until the file is removed.
func Reach(_ string, _ ...any) {}

// Override returns the integer in the failpoint's file, or value if it is not set.
func Override[T ~int | ~int64](_ string, value T, _ ...any) T { return value }

// Trace appends step, or its type unless it is a string, to the history of subject. It kills
// the process once that history matches the regular expression in the failpoint's file.
func Trace(_, _ string, _, _ any) {}
