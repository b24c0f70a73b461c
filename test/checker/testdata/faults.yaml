# Every fault action and every role in a few seconds.
version: 1
name: faults
seed: 2
warmup_s: 0
duration_s: 12
sessions: [[0, 40]]
escalations: {percent_per_min: [[0, 1500]]}
sources: {count: 3, zipf: 1}
decoys: {cheap: {modbus: 6}, full: 2, full_session_limit: 50}
think_ms: {uniform: [20, 100]}
timeout_ms: 3000
rules: {escalate: {modbus: ['^10']}, risky: {modbus: ['^06']}, vote_deadline_ms: 30000}
inject:
  - {name: slow_trigger, role: full, match: '^10', delay_ms: 50}
faults:
  - {at_s: 1, action: empty_disk_restart, role: log, for_s: 0.5}
  - {at_s: 2, action: kill, role: controller, count: 3, for_s: 1}
  - {at_s: 4, action: kill, role: proxy, for_s: 0.5, during_handoff: true}
  - {at_s: 6, action: pause, role: full, for_s: 0.5, during_handoff: true}
  - {at_s: 8, action: kill, role: cheap, for_s: 0.5}
  - {at_s: 10, action: partition, role: log}
scripts:
  registers:
    protocol: modbus
    weights: {background: 1, escalating: 1}
    steps:
      - {pdu: '06 0002 1234', risky: true}
      - repeat: 10
        steps: [{pdu: '03 0002 0001', expect: '^03021234$'}]
      - {pdu: '10 0000 0002 04 {{session_id}}', escalate: true}
      - {pdu: '03 0000 0003', expect: '^0306{{session_id}}1234$'}
