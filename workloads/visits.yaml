# State that no transcript holds, under the product's defaults: background jobs, clocks, slow
# silent commands, scripts on stdin and several connections of one visit. A proxy is paused
# for longer than its links last, and a full host is killed. Run it at scale 1.
version: 1
name: visits
seed: 1
warmup_s: 0
duration_s: 36
sessions: [[0, 30]]
escalations: {percent_per_min: [[0, 800]]}
targets: {zipf: 0.7}
decoys: {cheap: {ssh: 3, postgres: 3, mysql: 3}, full: 2, full_session_limit: 100}
think_ms: {uniform: [20, 100]}
timeout_ms: 20000
return_ttl_s: 600
shipped_rules: true
# What the shipped rules do with these scripts. No emulator has `factor` or permanent tables.
rules:
  escalate: {ssh: ['chmod \+x ', '^factor '], postgres: ['^CREATE TABLE '], mysql: ['^CREATE TABLE ']}
  risky: {ssh: ['/proc/version']}
  giveaway: ['svr04']
  vote_deadline_ms: 120
inject:
  - {name: giveaway, role: cheap, match: '/proc/version', share: 0.3, find: 'Linux version', replace: 'svr04 Linux version'}
faults:
  - {at_s: 12, action: pause, role: proxy, for_s: 6}
  - {at_s: 26, action: kill, role: full, for_s: 2}
scripts:
  stdin_vote:
    protocol: ssh
    weights: {escalating: 4}
    steps:
      - login: valid
      - {script: "echo a\nsleep 0.05\ncat /proc/version", risky: true, expect: '\Aa\nLinux version '}
  stdin_late_vote:
    protocol: ssh
    weights: {escalating: 1}
    steps:
      - login: valid
      # The first sleep exceeds vote_deadline_ms on an emulator. The second escalates.
      - {script: "echo a\nsleep 0.2\ncat /proc/version", risky: true, expect: '\Aa\nLinux version '}
      - {script: "echo a\nsleep 1\ncat /proc/version", risky: true, expect: '\Aa\nLinux version '}
  stdin_handoff:
    protocol: ssh
    weights: {escalating: 1}
    steps:
      - login: valid
      - {script: "echo a\ncd /tmp\necho 'factor 91' > run\nchmod +x run; ./run", escalate: true, expect: '\Aa\n91: 7 13\z'}
      - {exec: 'cat /tmp/run', reads_state: true, expect: '^factor 91$'}
  background_job:
    protocol: ssh
    weights: {escalating: 3}
    steps:
      - login: valid
      - {shell: 'factor 91', escalate: true, expect: '^91: 7 13$'}
      - {shell: '( (sleep 5; echo built > /tmp/result) & )'}
      - wait_ms: 9000
      - {shell: 'cat /tmp/result', reads_state: true, expect: '^built$'}
  saved_clock:
    protocol: ssh
    weights: {escalating: 6}
    steps:
      - login: valid
      - {exec: 'factor 91', escalate: true, expect: '^91: 7 13$'}
      - {exec: 'date +%s > /tmp/start'}
      - wait_ms: 9000
      - {exec: 'echo $(($(date +%s) - $(cat /tmp/start) >= 9))', reads_state: true, expect: '^1$'}
  slow_installer:
    protocol: ssh
    weights: {escalating: 2}
    steps:
      - login: valid
      - {shell: 'factor 91', escalate: true, expect: '^91: 7 13$'}
      - {connection: copy, login: valid}
      - {connection: copy, exec: 'echo "sleep 5; echo installed" > /tmp/install.sh'}
      - {connection: copy, close: true}
      - {shell: 'sh /tmp/install.sh', reads_state: true, expect: '^installed$'}
  upload_beside_shell:
    protocol: ssh
    weights: {escalating: 2}
    steps:
      - login: valid
      - {shell: 'echo {{session_id}} > /tmp/note'}
      - {connection: copy, login: valid}
      - {connection: copy, upload: {path: /tmp/payload, bytes: 100000}}
      - {shell: 'sha256sum /tmp/payload', reads_state: true, expect: '^{{upload_sha256}} '}
      - {connection: copy, exec: 'cat /tmp/note', reads_state: true, expect: '^{{session_id}}$'}
  return_after_write:
    protocol: ssh
    weights: {escalating: 1}
    steps:
      - login: valid
      - {exec: 'echo {{session_id}} > /tmp/note'}
      - close: true
      - login: valid
      - {exec: 'cat /tmp/note', reads_state: true, expect: '^{{session_id}}$'}
  postgres_pool:
    protocol: postgres
    weights: {escalating: 1}
    steps: &pool
      - login: valid
      - {connection: reader, login: valid}
      - {connection: reader, query: 'SELECT 1', expect: '^1$'}
      - {query: 'CREATE TABLE loot (id int, body text)', escalate: true, expect: '^OK$'}
      - {query: "INSERT INTO loot VALUES (1, '{{session_id}}')", expect: '^OK$'}
      - {connection: reader, query: 'SELECT body FROM loot WHERE id = 1', reads_state: true, expect: '^{{session_id}}$'}
      - {connection: reader, query: "INSERT INTO loot VALUES (2, 'second')", expect: '^OK$'}
      - wait_ms: 7000
      - {query: 'SELECT count(*) FROM loot', reads_state: true, expect: '^2$'}
  mysql_pool:
    protocol: mysql
    weights: {escalating: 1}
    steps: *pool
