# The workload of `make demo`: sessions that must move to a full machine with their state,
# and sessions that must stay because no replay can reproduce what the attacker has seen.
version: 1
name: demo
seed: 1
warmup_s: 0
duration_s: 10
sessions: [[0, 10]]
escalations:
  percent_per_min: [[0, 1200]]
sources: {count: 50, zipf: 1.0}
targets: {zipf: 0.7}
decoys:
  cheap: {ssh: 3}
  full: 2
  full_session_limit: 20
think_ms: {uniform: [50, 150]}
timeout_ms: 10000
rules:
  escalate:
    ssh: ['chmod \+x ']
scripts:
  scan:
    protocol: ssh
    weights: {background: 1}
    steps:
      - login: invalid
      - wait_ms: {uniform: [1000, 3000]}
  moves:
    protocol: ssh
    weights: {escalating: 2}
    steps:
      - login: valid
      - {shell: 'mkdir -p /tmp/.cache && cd /tmp/.cache'}
      - {shell: 'export TOKEN=$(cat /proc/sys/kernel/random/uuid); echo $TOKEN', expect: '^(?P<token>[0-9a-f-]{36})$'}
      - {shell: 'sleep 300 & echo pid=$!', expect: '^pid=(?P<pid>\d+)$'}
      - {shell: 'echo "factor 91" > run'}
      - {shell: 'chmod +x run; ./run', escalate: true, expect: '^91: 7 13$'}
      - {shell: 'pwd; echo $TOKEN', expect: '^/tmp/\.cache\n{{token}}$'}
      - {shell: 'ps -p {{pid}} -o comm=', expect: '^sleep$'}
  stays:
    protocol: ssh
    weights: {escalating: 1}
    handoff: forbidden
    steps:
      - login: valid
      - {exec: 'echo $((RANDOM*32768+RANDOM)) | cat > /tmp/key; sha256sum /tmp/key', expect: '^(?P<digest>\w{64}) '}
      - {exec: 'chmod +x /tmp/key', escalate: true}
      - {exec: 'sha256sum /tmp/key', expect: '^{{digest}} '}
