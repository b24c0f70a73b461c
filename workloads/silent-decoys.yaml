# Many handoffs while one agent or decoy host is paused or partitioned.
#
# Pass criteria: no violation, and in each fault the other sessions' unnoticed-handoff
# rate is within 2 points of the rate between faults.
version: 1
name: silent-decoys
seed: 6102
warmup_s: 5
duration_s: 58
sessions: [[0, 0], [3, 600]]
escalations: {percent_per_min: [[0, 400]]}
sources: {count: 3000, zipf: 0.5}
targets: {zipf: 0.5}
decoys:
  cheap: {modbus: 40}
  full: 6
  full_session_limit: 200
think_ms: {uniform: [100, 300]}
timeout_ms: 10000
rules:
  escalate:
    modbus: ['^0f']
inject:
  - {name: cheap_latency, role: cheap, delay_ms: {uniform: [1, 3]}}
  - {name: full_latency, role: full, delay_ms: {uniform: [0.5, 1.5]}}
faults:
  - {at_s: 8, action: pause, role: full, count: 1, for_s: 5}
  - {at_s: 17, action: partition, role: full, count: 1, for_s: 5}
  - {at_s: 26, action: pause, role: agent, count: 1, for_s: 5}
  - {at_s: 35, action: partition, role: agent, count: 1, for_s: 5}
  - {at_s: 44, action: pause, role: cheap, count: 1, for_s: 5}
  - {at_s: 53, action: partition, role: cheap, count: 1, for_s: 5}
scripts:
  # Its follower is opened at the trigger.
  short_history:
    protocol: modbus
    weights: {background: 1, escalating: 1}
    steps:
      - {pdu: '05 0000 ff00', expect: '^050000ff00$'}
      - {pdu: '0f 0001 0002 01 03', escalate: true, expect: '^0f00010002$'}
      - {pdu: '01 0000 0003', expect: '^010107$'}
  # It has a speculative follower before the trigger.
  long_history:
    protocol: modbus
    weights: {escalating: 1}
    steps:
      - repeat: 12
        steps:
          - {pdu: '01 0000 0003'}
      - {pdu: '0f 0001 0002 01 03', escalate: true, expect: '^0f00010002$'}
  poller:
    protocol: modbus
    weights: {background: 4}
    steps:
      - repeat: 4
        steps:
          - {pdu: '01 0000 0003'}
          - wait_ms: {uniform: [500, 3000]}
