package hostmodel

import (
	"os"
	"strings"
	"sync"

	"decoysplice/internal/protocol"
)

var readOwnKernel = sync.OnceValue(func() protocol.Kernel {
	readLine := func(path string) string {
		line, _ := os.ReadFile(path) // sandboxes cannot start without /proc
		return strings.TrimSpace(string(line))
	}
	return protocol.Kernel{Release: readLine("/proc/sys/kernel/osrelease"), Version: readLine("/proc/sys/kernel/version"), Banner: readLine("/proc/version")}
})

// GetKernel returns the kernel that a sandbox shows: that of binding, or else the real one.
func GetKernel(binding protocol.Binding) protocol.Kernel {
	if binding.Kernel != nil {
		return *binding.Kernel
	}
	return readOwnKernel()
}
