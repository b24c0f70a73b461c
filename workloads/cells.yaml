# A light load with visits for 128 front machines, which one large machine can run as
# processes. tools/measure_nodes.py scales it with the number of front machines.
#
# Pass criteria: no violation, and each role's cost for one node differs by under 15% between scales.
version: 1
name: cells
seed: 3601
warmup_s: 19
duration_s: 35
sessions: [[0, 0], [5, 512]]
escalations: {percent_per_min: [[0, 30]]}
sources: {count: 8000, zipf: 0.7}
targets: {zipf: 0.7}
decoys:
  cheap: {ssh: 128}
  full: 48
  full_session_limit: 100
think_ms: {uniform: [500, 1500]}
timeout_ms: 10000
return_ttl_s: 600
rules:
  escalate:
    ssh: ['chmod \+x ']
scripts:
  ssh_password_guess:
    protocol: ssh
    weights: {background: 2}
    steps:
      - login: invalid
      - wait_ms: {uniform: [1000, 3000]}
  ssh_write:
    protocol: ssh
    weights: {background: 1, escalating: 1}
    steps:
      - login: valid
      - {repeat: 4, steps: [{exec: 'uname -a'}]}
      - {exec: 'echo "factor 91" > /tmp/{{session_id}}'}
      - {exec: 'chmod +x /tmp/{{session_id}}; /tmp/{{session_id}}', escalate: true, expect: '^91: 7 13$'}
      - {exec: 'cat /tmp/{{session_id}}', reads_state: true, expect: '^factor 91$'}
