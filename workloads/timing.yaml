# The same commands under every condition, interleaved. A trailing comment selects
# the rule, and the checker compares commands that differ only in that comment.
#
# Pass criteria: every entry of the report's "timing" list is "equivalent", except
# the positive controls, which are "different". With --pacing=false, cheap_vs_full
# and handed_off_vs_born_on_full must be "different" too.
version: 1
name: timing
seed: 4202
warmup_s: 20
duration_s: 120
sessions: [[0, 50]]
escalations: {percent_per_min: [[0, 1200]]}
sources: {count: 100, zipf: 1.0}
targets: {zipf: 0.7}
decoys: {cheap: {ssh: 9}, full: 4, full_session_limit: 100}
think_ms: {lognormal: [200, 0.5], max: 2000}
timeout_ms: 10000
risky_send_share: 1
rules:
  escalate: {ssh: ['# escalate$']}
  risky: {ssh: ['# vote$']}
  giveaway: ['emulated']
  vote_deadline_ms: 120
inject:
  - {name: cheap_latency, role: cheap, delay_ms: {lognormal: [2, 0.5], max: 15}}
  - {name: full_latency, role: full, delay_ms: {lognormal: [1, 0.5], max: 10}}
scripts:
  handed_off:
    protocol: ssh
    weights: {escalating: 3}
    steps:
      - login: valid
      - {exec: 'id'}
      - repeat: 3
        steps:
          - {exec: 'uname -a'}
          - {exec: 'cat /proc/version | wc -c # vote', risky: true}
          - {exec: 'uname -a # vote', risky: true}
          - {exec: 'cat /proc/version | wc -c'}
      - {exec: 'uname -a # escalate', escalate: true}
      - &on_full
        repeat: 3
        steps: &commands [{exec: 'uname -a'}, {exec: 'cat /proc/version | wc -c'}]
  born_on_full:
    protocol: ssh
    weights: {escalating: 2}
    steps:
      - login: valid
      - {exec: 'id # escalate', escalate: true}
      - {repeat: 6, steps: *commands}
      - {exec: 'uname -a'}
      - *on_full
