package layout

import (
	"os"
	"slices"
	"sync"

	"decoysplice/internal/decoy/sandbox/control"
)

// ListNetworkFiles returns a replacement for /proc/net. That is a link to a directory of each
// process, which no mount can cover. The files of package procfiles cover the regular ones.
var ListNetworkFiles = sync.OnceValue(func() []control.File {
	files := []control.File{newSymlink(control.NetworkLinkPath, "1/net"), newDirectory("1/net", 0o555)}
	entries, _ := os.ReadDir("/proc/self/net") // Sandboxes cannot start without /proc.
	for _, entry := range entries {
		if name := entry.Name(); slices.Contains([]string{"dev", "sockstat"}, name) {
			files = append(files, newFile("1/net/"+name, 0o444, 0, ""))
		} else {
			files = append(files, newSymlink("1/net/"+name, "../../self/net/"+name))
		}
	}
	return files
})
