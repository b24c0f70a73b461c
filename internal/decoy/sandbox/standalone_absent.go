//go:build !embedguest

package sandbox

// standaloneExecutable is empty after a plain go build, which cannot compile one
// program into another. Slots then cost more CPU: see journal/slot-cost.md.
var standaloneExecutable string
