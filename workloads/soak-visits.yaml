# One hour of visits that write, leave, return and read back, with the product's defaults. Run it at scale 1, with
# --proxies 3 --agents 3 --random-faults 240 --resource-interval 30s.
#
# Pass criteria: no violation, and no growth of memory, descriptors, goroutines or slots.
version: 1
name: soak-visits
seed: 3901
warmup_s: 30
duration_s: 3600
sessions: [[0, 0], [20, 120]]
escalations: {percent_per_min: [[0, 12]]}
targets: {zipf: 0.7}
decoys:
  cheap: {ssh: 12, telnet: 12, smtp: 12, postgres: 12, mysql: 12, modbus: 3}
  all_services: true
  variety: true
  full: 3
  full_session_limit: 20
think_ms: {lognormal: [400, 0.8], max: 5000}
timeout_ms: 60000
return_ttl_s: 600
shipped_rules: true
# What the shipped rules do with these scripts. No emulator has `factor` or permanent tables.
rules:
  escalate:
    ssh: ['chmod \+x ', '^factor ']
    smtp: ['^RCPT TO:<[^>]+@relay\.example\.test>']
    postgres: ['^CREATE TABLE ']
    mysql: ['^CREATE TABLE ']
    modbus: ['^10']
  risky: {ssh: ['/proc/version'], smtp: ['^VRFY ']}
  giveaway: ['svr04']
  vote_deadline_ms: 120
inject:
  - {name: giveaway, role: cheap, match: '/proc/version', share: 0.2, find: 'Linux version', replace: 'svr04 Linux version'}
scripts:
  guesser:
    protocol: ssh
    weights: {background: 6}
    steps:
      - {repeat: {uniform: [1, 3]}, steps: [{login: invalid}]}
  returning_writer:
    protocol: ssh
    weights: {background: 6, escalating: 4}
    steps:
      - login: valid
      - {exec: 'cat /proc/version', risky: true, expect: '^Linux version '}
      - {exec: 'echo first-{{session_id}} >> /tmp/note'}
      - close: true
      - wait_ms: &absence {lognormal: [12000, 1.0], max: 200000}
      - login: valid
      - {exec: 'echo second >> /tmp/note; cat /tmp/note', reads_state: true, expect: '\Afirst-{{session_id}}\nsecond\z'}
      - close: true
      - wait_ms: *absence
      - login: valid
      - {exec: 'cat /tmp/note', reads_state: true, expect: '\Afirst-{{session_id}}\nsecond\z'}
      - {exec: 'factor 91', escalate: true, expect: '^91: 7 13$'}
      - {exec: 'echo third >> /tmp/note'}
      - close: true
      - wait_ms: *absence
      - login: valid
      - {exec: 'cat /tmp/note', reads_state: true, expect: '\Afirst-{{session_id}}\nsecond\nthird\z'}
  returning_uploader:
    protocol: ssh
    weights: {background: 3, escalating: 3}
    steps:
      - login: valid
      - upload: {path: /tmp/payload, bytes: {lognormal: [40000, 1.2], max: 2000000}}
      - close: true
      - wait_ms: *absence
      - login: valid
      - {exec: 'sha256sum /tmp/payload', reads_state: true, expect: '^{{upload_sha256}} '}
      - {exec: 'chmod +x /tmp/payload; stat -c %F /tmp/payload', escalate: true, expect: '^regular file$'}
      - close: true
      - wait_ms: *absence
      - login: valid
      - {exec: 'sha256sum /tmp/payload', reads_state: true, expect: '^{{upload_sha256}} '}
  telnet_then_ssh:
    protocol: telnet
    connections: {ssh: ssh}
    weights: {background: 3, escalating: 2}
    steps:
      - login: valid
      - repeat: {uniform: [2, 20]}
        steps: [{shell: 'echo line-{{index}} >> /tmp/lines'}]
      - close: true
      - wait_ms: *absence
      - {connection: ssh, login: valid}
      - {connection: ssh, exec: 'wc -l < /tmp/lines', reads_state: true, expect: '^{{index}}$'}
      - {connection: ssh, exec: 'factor 91', escalate: true, expect: '^91: 7 13$'}
      - login: valid
      - {shell: 'tail -n 1 /tmp/lines', reads_state: true, expect: '^line-{{index}}$'}
  postgres_table:
    protocol: postgres
    weights: {background: 1, escalating: 1}
    steps: &table
      - login: valid
      - {query: 'SELECT 1', expect: '^1$'}
      - {query: 'CREATE TABLE loot (id int, body text)', escalate: true, expect: '^OK$'}
      - {query: "INSERT INTO loot VALUES (1, '{{session_id}}')", expect: '^OK$'}
      - close: true
      - wait_ms: *absence
      - login: valid
      - {query: 'SELECT body FROM loot', reads_state: true, expect: '\A{{session_id}}\z'}
  mysql_table:
    protocol: mysql
    weights: {background: 1, escalating: 1}
    steps: *table
  smtp_relay_probe:
    protocol: smtp
    weights: {background: 1, escalating: 1}
    steps:
      - {send: 'EHLO mail.example.test', expect: '^250 '}
      - {send: 'VRFY postmaster', risky: true, expect: '^25[02] '}
      - {send: 'MAIL FROM:<{{session_id}}@example.test>', expect: '^250 '}
      - {send: 'RCPT TO:<{{session_id}}@relay.example.test>', escalate: true, expect: '^250 '}
      - {data: {bytes: 2000}, expect: '^250 '}
      - {send: 'QUIT', expect: '^221 '}
  modbus_registers:
    protocol: modbus
    weights: {background: 2, escalating: 1}
    steps:
      - {pdu: '06 0009 1234', expect: '^0600091234$'}
      - close: true
      - wait_ms: *absence
      - {pdu: '03 0009 0001', reads_state: true, expect: '^03021234$'}
      - {pdu: '10 000a 0002 04 {{session_id}}', escalate: true, expect: '^10000a0002$'}
      - close: true
      - wait_ms: *absence
      - {pdu: '03 0009 0003', reads_state: true, expect: '^03061234{{session_id}}$'}
