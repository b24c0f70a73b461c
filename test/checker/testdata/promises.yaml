# A short run with every kind of step, votes, handoffs, a replay that must diverge,
# and half a second in which only one capture node answers.
version: 1
name: promises
seed: 1
warmup_s: 0
duration_s: 6
sessions: [[0, 20]]
escalations: {percent_per_min: [[0, 1500]]}
bulk: {mbps: [[0, 2]], transfer_mbps: 8}
sources: {count: 10, zipf: 1}
decoys: {cheap: {ssh: 3, smtp: 3, postgres: 3, mysql: 3, modbus: 3}, full: 2, full_session_limit: 50}
think_ms: {uniform: [20, 100]}
timeout_ms: 60000
rules:
  escalate: {ssh: ['# escalate$'], smtp: ['relay\.example'], postgres: [upper], mysql: [upper], modbus: ['^10']}
  risky: {ssh: ['/proc/version'], smtp: ['^VRFY']}
  giveaway: [emulated]
  vote_deadline_ms: 30000
inject:
  - {name: giveaway, role: cheap, match: /proc/version, share: 0.4, find: '^', replace: 'emulated '}
  - {name: divergence, role: full, match: build-1234, find: '1234', replace: '1235'}
scripts:
  exec:
    protocol: ssh
    weights: {background: 1, escalating: 1, bulk: 1}
    steps:
      - login: invalid
      - login: valid
      - {exec: 'mktemp -d', expect: '^(?P<directory>/tmp/.+)$'}
      - {exec: 'cat /proc/version', risky: true, expect: '^Linux '}
      - upload: {path: '{{directory}}/file', bytes: 100000}
      - {exec: 'sha256sum {{directory}}/file # escalate', escalate: true, expect: '^{{upload_sha256}} '}
  terminal:
    protocol: ssh
    weights: {background: 1, escalating: 1}
    steps:
      - login: valid
      - {shell: 'id', key_ms: 10, expect: '^uid='}
      - {shell: 'sleep 60 & echo pid=$!', expect: '^pid=(?P<pid>\d+)$'}
      - {shell: 'ps -p {{pid}} -o comm= # escalate', escalate: true, expect: '^sleep$'}
  divergent:
    protocol: ssh
    weights: {escalating: 2}
    handoff: forbidden
    steps:
      - login: valid
      - {exec: 'echo build-1234'}
      - {exec: 'echo {{session_id}} # escalate', escalate: true, expect: '^{{session_id}}$'}
      - {exec: 'id', think_ms: 500}
  mail:
    protocol: smtp
    weights: {background: 1, escalating: 1}
    steps:
      - {send: 'EHLO client.example.test', expect: '^250 '}
      - {send: 'VRFY postmaster', risky: true}
      - {send: 'MAIL FROM:<a@example.test>'}
      - {send: 'RCPT TO:<b@relay.example.test>', escalate: true, expect: '^250 '}
      - {data: {bytes: 50000}, expect: '^250 '}
      - {send: 'QUIT', expect: '^221 '}
  postgres:
    protocol: postgres
    weights: {background: 0.5, escalating: 2}
    steps:
      - login: invalid
      - login: valid
      - {query: 'SELECT pg_backend_pid()', expect: '^(?P<id>\d+)$'}
      - {query: 'COMMIT', expect: '^OK$'}
      - {query: "SELECT upper('a'), pg_backend_pid()", escalate: true, expect: '^A\t{{id}}$'}
      - {query: 'SELECT NULL, 1.50, 2e10::float8', expect: '^\t1.50\t'}
      - {query: 'SELECT 1 FROM missing', expect: '^ERROR 42P01$'}
  mysql:
    protocol: mysql
    weights: {background: 0.5, escalating: 1}
    steps:
      - login: invalid
      - login: valid
      - {query: 'SELECT connection_id()', expect: '^(?P<id>\d+)$'}
      - {query: 'COMMIT', expect: '^OK$'}
      - {query: "SELECT upper('a'), connection_id()", escalate: true, expect: '^A\t{{id}}$'}
      - {query: 'SELECT NULL, 1.50, 2e10', expect: '^\t1.50\t20000000000$'}
      - {query: 'SELECT 1 FROM missing', expect: '^ERROR 1146$'}
  registers:
    protocol: modbus
    weights: {background: 1, escalating: 1}
    steps:
      - repeat: 20
        steps: [{pdu: '03 0000 0001', expect: '^03020000$'}]
      - {pdu: '10 0000 0002 04 {{session_id}}', escalate: true}
      - {pdu: '03 0000 0002', expect: '^0304{{session_id}}$'}
faults:
  - {at_s: 4, action: pause, role: log, count: 2, for_s: 0.5}
