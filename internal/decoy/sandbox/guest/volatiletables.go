package guest

import (
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// isVolatileTable reports whether the file defines a table whose confirmed rows may be in no file. Those are PostgreSQL's
// unlogged tables and MariaDB's MEMORY tables, and its engines that keep pages in a cache while a table is locked.
func isVolatileTable(descriptor int, directoryName, name string) bool {
	if number, isFork := strings.CutSuffix(name, "_init"); isFork {
		return number != "" && strings.Trim(number, "0123456789") == ""
	}
	const engineOffset, partitionEngineOffset, memoryEngine, innoDBEngine, partitionEngine = 3, 61, 6, 12, 20
	var header [64]byte
	if !strings.HasSuffix(name, ".frm") {
		return false
	}
	if size, _ := unix.Pread(descriptor, header[:], 0); size < len(header) || header[0] != 0xfe { // It is a view.
		return false
	}
	engine := header[engineOffset]
	if engine == partitionEngine {
		engine = header[partitionEngineOffset]
	}
	return engine == memoryEngine || engine != innoDBEngine && !slices.Contains([]string{"mysql", "performance_schema", "sys"}, directoryName)
}
