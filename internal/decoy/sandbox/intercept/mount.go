package intercept

import (
	"bytes"
	"fmt"
	"strings"
)

// hideMountInfo invalidates the path of the real mount table in the process's
// copy of libmount, which then reads the image's /proc/mounts instead.
func (p *process) hideMountInfo() {
	const tablePath, maxSearchSize = "/proc/self/mountinfo\x00", 1 << 20
	remainingSize := int64(maxSearchSize)
	for mapping := range strings.Lines(p.readFile("maps")) {
		var start, end int64
		if _, err := fmt.Sscanf(mapping, "%x-%x r", &start, &end); err != nil || end < start || !strings.Contains(mapping, "/libmount.so") {
			continue
		}
		content := p.readMemory(start, min(end-start, remainingSize))
		if offset := bytes.Index(content, []byte(tablePath)); offset >= 0 {
			p.writeMemory(start+int64(offset), []byte("/proc/none"))
			return
		}
		remainingSize -= min(end-start, remainingSize)
	}
}
