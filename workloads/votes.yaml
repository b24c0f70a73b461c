# Votes under stress. Half of the commands are risky. On each cheap decoy, 10% of
# the replies to them are late and 10% carry a giveaway.
#
# Pass criteria:
#   - vote_p95_ms at most 30, while votes.wait_for_all_latency.p95_ms exceeds 150.
#   - votes.three_decoy_share at least 0.999.
#   - No flag: no avoidable giveaway, and tokens from voted replies stay valid.
version: 1
name: votes
seed: 4101
warmup_s: 10
duration_s: 60
sessions: [[0, 0], [5, 400]]
escalations: {percent_per_min: [[0, 20]]}
sources: {count: 200, zipf: 1.0}
targets: {zipf: 0.7}
decoys:
  cheap: {ssh: 12, smtp: 6, postgres: 6, mysql: 6, modbus: 6}
  full: 4
  full_session_limit: 100
think_ms: {lognormal: [500, 1.0], max: 10000}
timeout_ms: 10000
risky_send_share: 1
rules:
  escalate:
    ssh: ['^stat ']
  risky:
    ssh: ['/proc/', '^mktemp']
    smtp: ['^VRFY ']
    postgres: ['version|pg_backend_pid']
    mysql: ['version|connection_id']
    modbus: ['^06']
  giveaway: ['emulated']
  vote_deadline_ms: 120
inject:
  - {name: cheap_latency, role: cheap, delay_ms: {lognormal: [2, 0.5], max: 15}}
  - {name: straggler, role: cheap, match: '/proc/|^mktemp|^VRFY |version|pg_backend_pid|connection_id|^06', share: 0.1, delay_ms: {uniform: [150, 1500]}}
  - {name: giveaway, role: cheap, match: '/proc/|^mktemp|^VRFY |version', share: 0.1, find: '$', replace: ' emulated'}
scripts:
  ssh_tokens:
    protocol: ssh
    weights: {background: 6, escalating: 1}
    steps:
      - login: valid
      - {exec: 'mktemp -d', risky: true, expect: '^(?P<directory>/tmp/tmp\.\w+)'}
      - {exec: 'echo {{session_id}} > {{directory}}/note'}
      - repeat: {uniform: [2, 8]}
        steps:
          - {exec: 'cat /proc/version', risky: true, expect: '^Linux '}
          - {exec: 'cat {{directory}}/note', expect: '^{{session_id}}$'}
      - {exec: 'stat -c %s {{directory}}/note', escalate: true, expect: '^9$'}
  smtp_users:
    protocol: smtp
    weights: {background: 1}
    steps:
      - repeat: {uniform: [2, 8]}
        steps:
          - {send: 'HELO client.example.test', expect: '^250 '}
          - {send: 'VRFY postmaster', risky: true, expect: '^25[02] '}
  postgres_backend:
    protocol: postgres
    weights: {background: 1}
    steps:
      - login: valid
      - {query: 'SELECT pg_backend_pid()', risky: true, expect: '^(?P<pid>\d+)$'}
      - {query: 'SELECT 1', expect: '^1$'}
      - {query: 'SELECT version()', risky: true, expect: '^PostgreSQL '}
      - {query: 'BEGIN', expect: '^OK$'}
      - {query: 'SELECT pg_backend_pid()', risky: true, expect: '^{{pid}}$'}
      - {query: 'COMMIT', expect: '^OK$'}
  mysql_connection:
    protocol: mysql
    weights: {background: 1}
    steps:
      - login: valid
      - {query: 'SELECT connection_id()', risky: true, expect: '^(?P<id>\d+)$'}
      - {query: "SET @v = '{{session_id}}'", expect: '^OK$'}
      - {query: 'SELECT @@version_comment', risky: true}
      - {query: 'SELECT @v', expect: '^{{session_id}}$'}
      - {query: 'SELECT connection_id()', risky: true, expect: '^{{id}}$'}
      - {query: 'SELECT 1', expect: '^1$'}
  modbus_writes:
    protocol: modbus
    weights: {background: 1}
    steps:
      - repeat: {uniform: [2, 8]}
        steps:
          - {pdu: '06 0001 000{{index}}', risky: true, expect: '^060001000{{index}}$'}
          - {pdu: '03 0001 0001', expect: '^0302000{{index}}$'}
