version: 1
protocol: postgres
types:
  # Lower OIDs belong to the system catalogs and are equal on all servers.
  oid: {check: identifier, pattern: '\d+', range: [16384, 4294967295]}
  transaction_id: {check: shape, pattern: '\d+', range: [3, 9223372036854775807]}
  wal_location: {check: shape, pattern: '[0-9A-F]{1,8}/[0-9A-F]{1,8}'}
definitions:
  comparison: '\s*(?:=|<>|!=|\bin\s*\()\s*''?'
  # A user's own table can have a column called pid or oid.
  system_object: '(?i:\bpg_\w)'
  pid_operand: '(?:\bpid|\bpg_backend_pid\s*\(\s*\))'
  pid_function: '\bpg_(?:cancel_backend|terminate_backend|blocking_pids|stat_get_activity)\s*\(\s*''?'
  oid_operand: '\b(?:l?oid|\w*relid|\w*typid|objid)'
  oid_function: '\b(?:lo_(?:unlink|get|put|open|export)|pg_\w+_size|pg_get_\w+def|pg_relation_file\w+)\s*\(\s*''?'
  # A volatile value that is stored must be equal, or the handoff is refused.
  write: '(?i)\b(?:insert|update|merge|create|into|set_config)\b'
rules:
  # The cancel key needs no translation: each leg cancels with its own.
  - {value: nonce, type: nonce}
  - {value: backend_pid, type: pid}
  - {value: oid, type: oid}
  - keywords: [pid, pids, backend, activity]
    command: '{system_object}'
    input:
      - '(?i){pid_function}{pid}\b'
      - '(?i){pid_operand}{comparison}{pid...}\b'
      - '(?i)\b{pid}{comparison}{pid_operand}'
    references: ['^PID {pid} is not ']
  # A cell that is only a PID has already been translated as a backend_pid.
  - keywords: [pg_backend_pid]
    references: ['[^\w.]{pid}\b', '^{pid}[^\w.]']
  - command: '(?i){oid_function}|{system_object}|::reg|\bloid\b'
    input:
      - '(?i){oid_function}{oid}\b'
      - '(?i){oid_operand}{comparison}{oid...}\b'
      - '(?i)\b{oid}''?::(?:pg_catalog\.)?(?:oid|reg[a-z]+)\b'
  - {keywords: [$1], command: '(?is)(?:{pid_function}|(?:{system_object}.*\bpid|pg_backend_pid\s*\(\s*\)){comparison})\$', value: parameter, type: pid}
  - {keywords: [$1], command: '(?is)(?:{oid_function}|{system_object}.*{oid_operand}{comparison})\$|\$\d+::oid\b', value: parameter, type: oid}

  # These times are constant for one server, so they identify it.
  - except: '(?i)pg_postmaster_start_time|pg_conf_load_time|pg_control_|pg_stat_file|stats_reset'
    fields: ['^{row_timestamp}(?:[+-]\d\d(?::\d\d)?)?$']
  - keywords: [current_time, localtime, now]
    fields: ['^{sql_time}(?:[+-]\d\d(?::\d\d)?)?$']
  - keywords: [timeofday, now]
    fields: ['^\w{3} \w{3} \d\d {sql_time} \d{4} \w+$', '"{timestamp}[+-]\d\d:\d\d"']
  - keywords: [explain]
    fields: ['\(actual time={gauge}\.\.{gauge} rows=', '^(?:Planning|Execution) Time: {gauge} ms$']
  - keywords: [md5]
    command: '(?i)^\s*select\s+md5\(random\(\)::text\)\s*;?\s*$'
    fields: ['^{random_text}$']
  - keywords: [pg_stat_activity]
    command: '(?i)^\s*select\s+\*\s+from\s+pg_stat_activity\b[^;]*;?\s*$'
    fields: ['^{client_port}$']
  - keywords: [epoch]
    command: '(?i)\b(?:now|(?:current|clock|statement|transaction)_timestamp)\b'
    fields: ['^{epoch}$']
  - keywords: [gen_random_uuid, uuid_generate_v4]
    fields: ['^{uuid}$']
  # The server keeps no copy of this value, so the attacker's needs no translation.
  - {keywords: [gen_random_uuid, uuid_generate_v4], except: '{write}', transient: true, fields: ['^{uuid}$']}
  - keywords: [random]
    command: '(?i)\brandom\s*\('
    except: '{write}'
    fields: ['^{random_fraction}$']
  - keywords: [client_port]
    fields: ['^{client_port}$']
  - keywords: [pg_current_wal_lsn, pg_current_wal_insert_lsn, pg_current_wal_flush_lsn]
    fields: ['^{wal_location}$']
  - keywords: [txid_current, pg_current_xact_id]
    command: '(?i)^\s*select\s+\w+\(\)\s*;?\s*$'
    fields: ['^{transaction_id}$']
