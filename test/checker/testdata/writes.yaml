# A short run without faults, whose timeout_ms can show a hang.
version: 1
name: writes
seed: 5
warmup_s: 0
duration_s: 6
sessions: [[0, 6]]
decoys: {cheap: {ssh: 3, postgres: 3}, full: 1}
think_ms: {uniform: [20, 100]}
timeout_ms: 15000
rules: {}
scripts:
  shell:
    protocol: ssh
    weights: {background: 1}
    steps:
      - login: valid
      - upload: {path: /tmp/payload, bytes: 20000}
      - {exec: 'echo kept > /tmp/note'}
      - {exec: 'cat /tmp/note', reads_state: true, expect: '^kept$'}
  query:
    protocol: postgres
    weights: {background: 1}
    steps:
      - login: valid
      - {query: 'SELECT version()'}
