# Field types that more than one protocol uses, or that emulators report.
version: 1
types:
  # A quantity that changes by itself: used memory, a load average, a counter.
  gauge: {check: shape, pattern: '\d+(?:\.\d+)?(?:[KMGTPE]i?B?|[kmgt]B?|B|%)?'}
  # Idle or CPU time. w prints "?" for a process that has used none.
  duration: {check: shape, pattern: '(?:\d+-)?\d+(?::\d\d){1,2}(?:\.\d\d|m)?|(?:\d+m)?\d+\.\d+s?|\d+days|\?'}
  random_fraction: {check: shape, pattern: '0\.\d+|\d(?:\.\d+)?e-\d+'}
  # Bytes that are drawn for one handshake and never used again.
  nonce: {check: shape, same_length: true}

  epoch: {check: clock, pattern: '\d{10}(?:\.\d+)?', layouts: [seconds], same_length: true}
  file_epoch: {check: clock, pattern: '\d{10}(?:\.\d+)?', layouts: [seconds], same_length: true, stored: true}
  seconds: {check: clock, pattern: '\d+(?:\.\d\d)?', layouts: [seconds]}
  uptime:
    check: clock
    pattern: '(?:\d+ days?, +)?(?:\d+:\d\d|\d+ min)|\d+ (?:week|day|hour|minute)s?(?:, \d+ (?:day|hour|minute)s?)*'
    layouts: [uptime]
  time_of_day: {check: clock, pattern: '\d\d:\d\d(?::\d\d)?', layouts: ['15:04:05', '15:04']}
  date:
    check: clock
    pattern: '[A-Z][a-z]{2}(?: [A-Z][a-z]{2} [ \d]?\d \d\d:\d\d:\d\d(?: [AP]M)?(?: [A-Z]{3,5})? \d{4}|, \d\d [A-Z][a-z]{2} \d{4} \d\d:\d\d:\d\d)'
    layouts:
      - Mon Jan _2 15:04:05 MST 2006
      - Mon Jan 2 15:04:05 MST 2006
      - Mon Jan _2 03:04:05 PM MST 2006
      - Mon Jan _2 15:04:05 2006
      - Mon, 02 Jan 2006 15:04:05
  file_time:
    check: clock
    pattern: '[A-Z][a-z]{2} [ \d]\d \d\d:\d\d|\d{4}-\d\d-\d\d \d\d:\d\d(?::\d\d\.\d{9})?'
    layouts: ['Jan _2 15:04', '2006-01-02 15:04', '2006-01-02 15:04:05']
    stored: true
  timestamp:
    check: clock
    pattern: '\d{4}-\d\d-\d\d[ T]\d\d:\d\d:\d\d(?:\.\d{1,9})?'
    layouts: ['2006-01-02 15:04:05', '2006-01-02T15:04:05']
  compact_timestamp: {check: clock, pattern: '\d{8}[-_T]?\d{6}', layouts: ['20060102150405', '20060102-150405', '20060102_150405', '20060102T150405']}
  second_fraction: {check: shape, pattern: '\d{3}(?:\d{3}){0,2}', same_length: true}
  # Encoded random bytes that are printed and not stored.
  random_text: {check: shape, pattern: '[0-9a-f]{2,}(?: [0-9a-f]{2,})+|[A-Za-z0-9+/]+', same_length: true}
  # A timestamp that an earlier statement may have stored in a row.
  row_timestamp:
    check: clock
    pattern: '\d{4}-\d\d-\d\d \d\d:\d\d:\d\d(?:\.\d{1,6})?'
    layouts: ['2006-01-02 15:04:05']
    stored: true
  sql_time: {check: clock, pattern: '\d\d:\d\d:\d\d(?:\.\d{1,6})?', layouts: ['15:04:05']}

  # Process 1 is equal on all hosts. The carrier is a file that holds the value.
  pid: {check: identifier, pattern: '\d+', range: [2, 4194304], carrier: &file '(?:\b(?:cat|head|tail) |\$[\w$!]+"? *>>?) *(?:[^\s;|&]*/)?([\w.][\w.-]*)'}
  random: {check: identifier, pattern: '\d+', range: [0, 32767], carrier: *file}
  # A port of Linux's default ephemeral range.
  client_port: {check: identifier, pattern: '\d+', range: [32768, 60999]}
  temp_name: {check: token, pattern: '[A-Za-z0-9]{6,}', same_length: true}
  uuid: {check: token, pattern: '[0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12}', same_length: true}
