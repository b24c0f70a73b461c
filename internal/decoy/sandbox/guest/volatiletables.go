package guest

import (
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// systemTables lists MariaDB's own, except those of InnoDB. The ones that hold a visit's accounts and routines have a log.
const systemTables = `sys/sys_config mysql/column_stats mysql/columns_priv mysql/db mysql/event mysql/func mysql/general_log mysql/global_priv
	mysql/help_category mysql/help_keyword mysql/help_relation mysql/help_topic mysql/index_stats mysql/plugin mysql/proc mysql/procs_priv
	mysql/proxies_priv mysql/roles_mapping mysql/servers mysql/slow_log mysql/table_stats mysql/tables_priv mysql/time_zone
	mysql/time_zone_leap_second mysql/time_zone_name mysql/time_zone_transition mysql/time_zone_transition_type`

// isVolatileTable reports whether the file belongs to a table whose confirmed rows may be in no file: an unlogged one of PostgreSQL, one of
// MyISAM or Aria from its first write until it is flushed, since those cache pages while it is locked, and one of any other engine but InnoDB.
func isVolatileTable(descriptor int, directoryName, name string) bool {
	if number, isFork := strings.CutSuffix(name, "_init"); isFork {
		return number != "" && strings.Trim(number, "0123456789") == ""
	}
	const engineOffset, partitionEngineOffset, openCountOffset = 3, 61, 24
	const memoryEngine, myISAMEngine, innoDBEngine, partitionEngine, ariaEngine = 6, 9, 12, 20, 42
	var header [64]byte
	extension := path.Ext(name)
	if extension != ".frm" && extension != ".MYI" && extension != ".MAI" {
		return false
	}
	if size, _ := unix.Pread(descriptor, header[:], 0); size < len(header) || header[0] != 0xfe { // It is a view.
		return false
	}
	isSystemTable := slices.Contains(strings.Fields(systemTables), directoryName+"/"+strings.TrimSuffix(name, extension))
	if extension != ".frm" {
		return header[openCountOffset]|header[openCountOffset+1] != 0 && !isSystemTable
	}
	engine := header[engineOffset]
	if engine == partitionEngine {
		engine = header[partitionEngineOffset]
	}
	return engine == memoryEngine || !isSystemTable && !slices.Contains([]byte{myISAMEngine, innoDBEngine, ariaEngine}, engine)
}
