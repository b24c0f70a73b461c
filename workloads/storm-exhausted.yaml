# The bursts of storm-burst.yaml against full machines that have too few slots for them.
#
# Pass criteria: no violation, no stall for a session that is refused a slot, and
# handoffs between the bursts.
version: 1
name: storm-exhausted
seed: 7202
warmup_s: 60
duration_s: 120
sessions: [[0, 0], [30, 20000]]
escalations:
  percent_per_min: [[0, 5]]
  bursts:
    - {at_s: 90, percent: 2, lead_s: 60, spread_s: 1}
    - {at_s: 150, percent: 3, lead_s: 50, spread_s: 1}
bulk: {mbps: [[0, 0], [30, 800]], transfer_mbps: 16}
sources: {count: 3000, zipf: 1.1}
targets: {zipf: 0.9}
decoys:
  cheap: {ssh: 340, postgres: 40, modbus: 20}
  full: 60
  full_session_limit: 4
think_ms: {lognormal: [400, 0.9], max: 8000}
timeout_ms: 10000
risky_send_share: 0.5
rules:
  escalate:
    ssh: ['^bash ', '^md5sum ']
    postgres: ['^WITH ']
    modbus: ['^0f']
  risky:
    ssh: ['/proc/1/cgroup']
  giveaway: ['sandboxed']
  vote_deadline_ms: 100
inject:
  - {name: cheap_latency, role: cheap, delay_ms: {uniform: [1, 3]}}
  - {name: full_latency, role: full, delay_ms: {uniform: [0.5, 1.5]}}
  - {name: straggler, role: cheap, match: cgroup, share: 0.04, delay_ms: {uniform: [150, 900]}}
  - {name: giveaway, role: cheap, match: cgroup, share: 0.04, find: '^', replace: 'sandboxed '}
scripts:
  ssh_idle:
    protocol: ssh
    weights: {background: 10}
    steps:
      - login: invalid
      - wait_ms: {lognormal: [15000, 0.8], max: 90000}
  ssh_dropper:
    protocol: ssh
    weights: {background: 2, escalating: 3}
    steps:
      - login: valid
      - {exec: 'mktemp', expect: '^(?P<file>/tmp/tmp\.\w+)$'}
      - {exec: 'cat /proc/1/cgroup', risky: true}
      - repeat: {lognormal: [3, 0.8], max: 40}
        steps:
          - {exec: 'echo "expr {{index}} + 0" >> {{file}}'}
      - {exec: 'bash {{file}} | wc -l', escalate: true, expect: '^{{index}}$'}
      - wait_ms: {lognormal: [5000, 0.8], max: 60000}
      - {exec: 'rm -v {{file}}', expect: '{{file}}'}
  ssh_terminal:
    protocol: ssh
    weights: {background: 1, escalating: 1}
    steps:
      - login: valid
      - {shell: 'cd /tmp; KEY=$RANDOM; echo key=$KEY', expect: '^key=(?P<key>\d+)$'}
      - {shell: 'sleep 300 & echo job=$!', expect: '^job=(?P<pid>\d+)$'}
      - {shell: 'bash -c "kill {{pid}}" && echo killed', escalate: true, expect: '^killed$'}
      - {shell: 'echo key=$KEY; pwd', expect: '^key={{key}}\n/tmp$'}
  ssh_upload:
    protocol: ssh
    weights: {escalating: 1, bulk: 1}
    steps:
      - login: valid
      - upload: {path: '/tmp/{{session_id}}.bin', bytes: {lognormal: [1000000, 1.0], max: 20000000}}
      - {exec: 'md5sum /tmp/{{session_id}}.bin', escalate: true, expect: '^[0-9a-f]{32} '}
      - {exec: 'sha256sum /tmp/{{session_id}}.bin', expect: '^{{upload_sha256}} '}
  postgres_loader:
    protocol: postgres
    weights: {background: 0.5, escalating: 0.5}
    steps:
      - login: valid
      - {query: 'CREATE TEMPORARY TABLE stage (id int, body text)', expect: '^OK$'}
      - {query: "INSERT INTO stage VALUES (1, '{{session_id}}')", expect: '^OK$'}
      - {query: 'WITH found AS (SELECT body FROM stage) SELECT * FROM found', escalate: true, expect: '^{{session_id}}$'}
  modbus_coils:
    protocol: modbus
    weights: {background: 0.5, escalating: 0.5}
    steps:
      - {pdu: '05 0000 ff00', expect: '^050000ff00$'}
      - {pdu: '0f 0001 0002 01 03', escalate: true, expect: '^0f00010002$'}
      - {pdu: '01 0000 0003', expect: '^010107$'}
