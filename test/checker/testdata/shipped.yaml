# Every fault action and every role, with the shipped rules, hold, vote deadline, return_ttl and takeover.
# Each script reads back what it wrote, and timeout_ms is long enough to show a hang.
version: 1
name: shipped
seed: 4
warmup_s: 0
duration_s: 24
sessions: [[0, 24]]
escalations: {percent_per_min: [[0, 900]]}
decoys: {cheap: {ssh: 3, postgres: 3, modbus: 3}, full: 2, full_session_limit: 100}
think_ms: {uniform: [20, 200]}
timeout_ms: 60000
return_ttl_s: 600
shipped_rules: true
rules: {escalate: {ssh: ['^factor '], postgres: ['^CREATE TABLE'], modbus: ['^10']}}
faults:
  - {at_s: 1, action: empty_disk_restart, role: log, for_s: 0.5}
  - {at_s: 3, action: kill, role: controller, count: 3, for_s: 1}
  - {at_s: 5, action: kill, role: proxy, for_s: 0.5, during_handoff: true}
  - {at_s: 8, action: pause, role: full, for_s: 1, during_handoff: true}
  - {at_s: 11, action: kill, role: cheap, for_s: 0.5}
  - {at_s: 13, action: pause, role: proxy, for_s: 1}
  - {at_s: 16, action: partition, role: log, for_s: 1}
  - {at_s: 19, action: partition, role: full, for_s: 1}
scripts:
  shell:
    protocol: ssh
    weights: {escalating: 2}
    steps:
      - login: valid
      - {exec: 'echo {{session_id}} > /tmp/note'}
      - upload: {path: /tmp/payload, bytes: 50000}
      - {exec: 'factor 91 | tee -a /tmp/note', escalate: true}
      - wait_ms: 1500
      - {exec: 'echo last >> /tmp/note; exit 3'}
      - close: true
      - wait_ms: 1500
      - login: valid
      - {exec: 'cat /tmp/note', reads_state: true, expect: '\A{{session_id}}\n91: 7 13\nlast\z'}
      - {exec: 'sha256sum /tmp/payload', reads_state: true, expect: '^{{upload_sha256}} '}
  table:
    protocol: postgres
    weights: {escalating: 0.5}
    steps:
      - login: valid
      - {query: 'SELECT version()'}
      - {query: 'CREATE TABLE t{{session_id}} (n int)', escalate: true}
      - {query: 'SELECT n FROM t{{session_id}}'}
      - {query: 'INSERT INTO t{{session_id}} VALUES (7)'}
      - wait_ms: 2000
      - {query: 'SELECT sum(n) FROM t{{session_id}}', reads_state: true, expect: '^7$'}
  registers:
    protocol: modbus
    weights: {escalating: 2}
    steps:
      - {pdu: '10 0000 0002 04 {{session_id}}', escalate: true, expect: '^1000000002$'}
      - repeat: 20
        steps: [{pdu: '03 0000 0002', reads_state: true, expect: '^0304{{session_id}}$'}]
