package guest

import (
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// systemTables lists MariaDB's own, except those of InnoDB. The ones that hold a visit's accounts and routines have a log.
const systemTables = `sys/sys_config mysql/column_stats mysql/columns_priv mysql/db mysql/event mysql/func mysql/general_log mysql/global_priv
	mysql/help_category mysql/help_keyword mysql/help_relation mysql/help_topic mysql/index_stats mysql/plugin mysql/proc mysql/procs_priv
	mysql/proxies_priv mysql/roles_mapping mysql/servers mysql/slow_log mysql/table_stats mysql/tables_priv mysql/time_zone
	mysql/time_zone_leap_second mysql/time_zone_name mysql/time_zone_transition mysql/time_zone_transition_type`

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
	return engine != innoDBEngine && (engine == memoryEngine || !slices.Contains(strings.Fields(systemTables), directoryName+"/"+strings.TrimSuffix(name, ".frm")))
}
