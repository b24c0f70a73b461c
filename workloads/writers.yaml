# About 200 new sources a second each write a file and leave, while 2 sessions a second
# escalate. The full machines have 100 slots in all, so writers must take none.
#
# Pass criteria (scale 1): 99% of the escalations commit, and no violation.
version: 1
name: writers
seed: 3107
warmup_s: 10
duration_s: 40
sessions: [[0, 0], [5, 240]]
escalations: {percent_per_min: [[0, 50]]}
targets: {zipf: 0.7}
decoys:
  cheap: {ssh: 20}
  full: 2
  full_session_limit: 50
think_ms: {uniform: [300, 700]}
timeout_ms: 10000
return_ttl_s: 600
shipped_rules: true
rules:
  escalate:
    ssh: ['chmod \+x ']
  vote_deadline_ms: 120
scripts:
  ssh_write:
    protocol: ssh
    weights: {background: 1, escalating: 1}
    steps:
      - login: valid
      - {exec: 'echo "factor 91 # {{session_id}}" > /tmp/f'}
      - {exec: 'chmod +x /tmp/f; /tmp/f; cat /tmp/f', escalate: true, reads_state: true, expect: '^91: 7 13\nfactor 91 # {{session_id}}$'}
