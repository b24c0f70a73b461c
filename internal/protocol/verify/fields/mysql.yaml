version: 1
protocol: mysql
types:
  connection_id: {check: identifier, pattern: '\d+', range: [1, 4294967295]}
  statement_id: {check: identifier, pattern: '\d+', range: [1, 4294967294]}
definitions:
  write: '(?i)\b(?:insert|replace|update|create|into|set)\b|:='
rules:
  - {value: nonce, type: nonce}
  # The attacker is not sent a decoy's greeting, so its id is not mapped.
  - {value: greeting_id, type: gauge}
  - {value: connection_id, type: connection_id}
  - {value: statement_id, type: statement_id}

  # The creation times of system tables identify a server.
  - except: '(?i)create_time|\btable\s+status\b'
    fields: ['^{row_timestamp}$']
  - keywords: [curtime, current_time, utc_time]
    fields: ['^{sql_time}$']
  - keywords: [unix_timestamp, '@@timestamp']
    fields: ['^{epoch}$']
  - keywords: [uuid]
    command: '(?i)\buuid\s*\('
    fields: ['^{uuid}$']
  # The server keeps no copy of this value, so the attacker's needs no translation.
  - {keywords: [uuid], command: '(?i)\buuid\s*\(', except: '{write}', transient: true, fields: ['^{uuid}$']}
  # A random value that is stored or seeded must be equal.
  - keywords: [rand]
    command: '(?i)\brand\s*\(\s*\)'
    except: '{write}'
    fields: ['^{random_fraction}$']
  - keywords: [processlist]
    fields: ['^[\w.:-]+:{client_port}$']
  - keywords: [uptime]
    command: '(?i)status\b.*''uptime'''
    fields: ['^{seconds}$']
  - keywords: [status]
    command: '(?i)^\s*show\s+(?:\w+\s+)?status\s+like\s+''(?:bytes|questions|queries|connections)[\w%]*''\s*;?\s*$'
    fields: ['^{gauge}$']
  - keywords: [now]
    fields: ['^{compact_timestamp}$']
  - keywords: [md5, sys_guid, uuid_short]
    command: '(?i)^\s*select\s+(?:md5\(rand\(\)\)|sys_guid\(\)|uuid_short\(\))\s*;?\s*$'
    fields: ['^{random_text}$']
