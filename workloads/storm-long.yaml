# A quarter of the escalating sessions upload 50 MB, and a quarter run 2,000 commands.
#
# Pass criteria: no violation, and an unnoticed-handoff rate of at least 99.5%
# for the short scripts and 95% for the two long ones.
version: 1
name: storm-long
seed: 7505
warmup_s: 90
duration_s: 120
sessions: [[0, 0], [30, 20000]]
escalations: {percent_per_min: [[0, 5]]}
bulk: {mbps: [[0, 0], [30, 800]], transfer_mbps: 16}
sources: {count: 3000, zipf: 1.1}
targets: {zipf: 0.9}
decoys:
  cheap: {ssh: 400}
  full: 60
  full_session_limit: 100
think_ms: {lognormal: [400, 0.9], max: 8000}
timeout_ms: 10000
risky_send_share: 0.5
rules:
  escalate:
    ssh: ['^bash ', '^md5sum ']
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
  ssh_50mb:
    protocol: ssh
    weights: {escalating: 2, bulk: 1}
    steps:
      - login: valid
      - upload: {path: '/tmp/{{session_id}}.bin', bytes: 50000000}
      - {exec: 'md5sum /tmp/{{session_id}}.bin', escalate: true, expect: '^[0-9a-f]{32} '}
      - {exec: 'sha256sum /tmp/{{session_id}}.bin', expect: '^{{upload_sha256}} '}
  ssh_2000_commands:
    protocol: ssh
    weights: {background: 0.02, escalating: 2}
    think_ms: {uniform: [5, 40]}
    steps:
      - login: valid
      - repeat: 2000
        steps:
          - {shell: 'echo -n x >> /tmp/{{session_id}}.part'}
      - {shell: 'bash -c "stat -c %s /tmp/{{session_id}}.part"', escalate: true, expect: '^2000$'}
