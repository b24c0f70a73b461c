package vm

import (
	"context"
	"fmt"
	"os/exec"
)

// accelerator holds the values of QEMU's options -accel and -cpu, and a prefix for -append.
type accelerator struct{ name, cpuModel, kernelArguments string }

var kvmAccelerator = accelerator{name: "kvm", cpuModel: "host"}

// findSoftwareAccelerator returns the emulator's settings for the installed QEMU.
func findSoftwareAccelerator(ctx context.Context) accelerator {
	versionText, _ := exec.CommandContext(ctx, qemuProgram, "-version").Output() // An unknown version gets the safe settings.
	// With this model the kernel needs no page table isolation, which is slow to emulate.
	// With random addresses, QEMU would translate each library again for each process.
	return accelerator{
		name:     "tcg,thread=" + selectThreadMode(string(versionText)),
		cpuModel: "qemu64,+ssse3,+sse4.1,+sse4.2,+popcnt", kernelArguments: "norandmaps mitigations=off init_on_alloc=0 ",
	}
}

// selectThreadMode avoids a race of QEMU before 8.1: one thread can keep its translation of code that
// another has modified. The guest's kernel patches itself, and then loops on a breakpoint that it has removed.
func selectThreadMode(versionText string) string {
	var major, minor int
	if _, err := fmt.Sscanf(versionText, "QEMU emulator version %d.%d", &major, &minor); err == nil && (major > 8 || major == 8 && minor >= 1) {
		return "multi"
	}
	return "single"
}
