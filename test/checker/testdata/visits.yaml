# Returning and overlapping connections under faults, with the shipped rules, hold, return_ttl and takeover.
version: 1
name: visits
seed: 3
warmup_s: 0
duration_s: 20
sessions: [[0, 20]]
escalations: {percent_per_min: [[0, 900]]}
decoys: {cheap: {ssh: 3}, full: 2, full_session_limit: 100}
think_ms: {uniform: [20, 100]}
timeout_ms: 40000
return_ttl_s: 600
shipped_rules: true
rules: {escalate: {ssh: ['^factor ']}}
faults:
  - {at_s: 3, action: kill, role: proxy, for_s: 1}
  - {at_s: 6, action: partition, role: proxy, for_s: 2}
  - {at_s: 9, action: kill, role: cheap, for_s: 1}
  - {at_s: 11, action: pause, role: full, for_s: 1}
  - {at_s: 14, action: kill, role: full, for_s: 1}
scripts:
  return_after_write:
    protocol: ssh
    weights: {escalating: 2}
    steps:
      - login: valid
      - {exec: 'echo {{session_id}} > /tmp/note'}
      - wait_ms: 1000
      - {exec: 'echo second >> /tmp/note'}
      - close: true
      - wait_ms: 3000
      - login: valid
      - {exec: 'cat /tmp/note', reads_state: true, expect: '\A{{session_id}}\nsecond\z'}
      - {exec: 'factor 91', escalate: true, expect: '^91: 7 13$'}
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
