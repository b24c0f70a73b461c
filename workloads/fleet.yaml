# Addresses that are one machine each, under faults and with the product's defaults: Telnet bots, visits that enter
# through one service and return through another, hardware that is read before a handoff, and downloads from high ports.
version: 1
name: fleet
seed: 1
warmup_s: 0
duration_s: 70
sessions: [[0, 40]]
escalations: {percent_per_min: [[0, 300]]}
targets: {zipf: 0.7}
decoys: {cheap: {ssh: 12, telnet: 12, postgres: 12, mysql: 12}, all_services: true, variety: true, full: 2, full_session_limit: 150}
think_ms: {uniform: [50, 400]}
timeout_ms: 30000
return_ttl_s: 600
shipped_rules: true
# What the shipped rules do with these scripts. No emulator has `factor` or permanent tables.
rules:
  escalate: {ssh: ['chmod \+x ', 'wget ', '^factor '], postgres: ['^CREATE TABLE '], mysql: ['INTO DUMPFILE']}
  risky: {ssh: ['/proc/version']}
  giveaway: ['svr04']
  vote_deadline_ms: 120
inject:
  - {name: giveaway, role: cheap, match: '/proc/version', share: 0.3, find: 'Linux version', replace: 'svr04 Linux version'}
faults:
  - {at_s: 8, action: kill, role: proxy, for_s: 3, during_handoff: true}
  - {at_s: 17, action: kill, role: cheap, for_s: 3}
  - {at_s: 24, action: partition, role: proxy, for_s: 4}
  - {at_s: 33, action: kill, role: log, for_s: 3}
  - {at_s: 40, action: pause, role: full, for_s: 3, during_handoff: true}
  - {at_s: 48, action: pause, role: proxy, for_s: 4}
  - {at_s: 58, action: kill, role: full, for_s: 2}
scripts:
  telnet_guesser:
    protocol: telnet
    weights: {background: 3}
    steps:
      - {repeat: {uniform: [1, 4]}, steps: [{login: invalid}]}
  telnet_survey:
    protocol: telnet
    weights: {background: 2}
    steps:
      - login: valid
      - {shell: 'cat /proc/version', risky: true, expect: '^Linux version '}
      - {shell: 'uname -m', key_ms: {uniform: [20, 80]}, expect: '^\w+$'}
      - {shell: 'echo {{session_id}} > /tmp/.x'}
      - wait_ms: {uniform: [2000, 8000]}
      - {shell: 'cat /tmp/.x', reads_state: true, expect: '^{{session_id}}$'}
  telnet_dropper:
    protocol: telnet
    weights: {escalating: 3}
    steps:
      - login: invalid
      - login: valid
      - {shell: 'date', expect: ' UTC '}
      - {shell: 'echo $$', expect: '^(?P<pid>\d+)$'}
      - {shell: 'cd /tmp; echo "factor 91" > run'}
      - {shell: 'chmod +x run; ./run', escalate: true, expect: '^91: 7 13$'}
      - wait_ms: {uniform: [1000, 5000]}
      - {shell: 'echo $$ $PWD', reads_state: true, expect: '^{{pid}} /tmp$'}
  telnet_then_ssh:
    protocol: telnet
    connections: {ssh: ssh}
    weights: {escalating: 2}
    steps:
      - login: valid
      - {shell: 'echo {{session_id}} > /tmp/note'}
      - {connection: ssh, login: valid}
      - {connection: ssh, exec: 'cat /tmp/note', reads_state: true, expect: '^{{session_id}}$'}
      - {connection: ssh, close: true}
      - {shell: 'wget -q -O /tmp/x http://192.0.2.80:38211/{{session_id}}; echo status $?', escalate: true, expect: '^status 0$'}
      - {shell: 'cat /tmp/note', reads_state: true, expect: '^{{session_id}}$'}
  hardware:
    protocol: ssh
    weights: {escalating: 2}
    steps:
      - login: valid
      - {exec: 'nproc', expect: '^(?P<cpus>\d+)$'}
      - {exec: 'grep MemTotal /proc/meminfo', expect: '^(?P<memory>MemTotal: +\d+ kB)$'}
      - {exec: 'tail -n 1 /etc/passwd', expect: '^(?P<account>.+)$'}
      - {exec: 'ls /home', expect: '\A(?P<homes>(?s:.*))\z'}
      - {exec: 'factor 91', escalate: true, expect: '^91: 7 13$'}
      - {exec: 'nproc; grep MemTotal /proc/meminfo; tail -n 1 /etc/passwd', reads_state: true, expect: '\A{{cpus}}\n{{memory}}\n{{account}}\z'}
      - {exec: 'ls /home', reads_state: true, expect: '\A{{homes}}\z'}
  postgres_then_ssh:
    protocol: postgres
    connections: {shell: ssh}
    weights: {escalating: 1}
    steps:
      - login: valid
      - {query: "CREATE TABLE loot AS SELECT '{{session_id}}' AS body", escalate: true, expect: '^OK$'}
      - {query: "COPY loot TO '/tmp/pg.txt'", expect: '^OK$'}
      - close: true
      - wait_ms: {uniform: [500, 4000]}
      - {connection: shell, login: valid}
      - {connection: shell, exec: 'cat /tmp/pg.txt', reads_state: true, expect: '^{{session_id}}$'}
      - {connection: shell, exec: "psql -At -U postgres -c 'TABLE loot' scratch", reads_state: true, expect: '^{{session_id}}$'}
  mysql_beside_telnet:
    protocol: mysql
    connections: {shell: telnet}
    weights: {escalating: 1}
    steps:
      - login: valid
      - {query: "SELECT '{{session_id}}\\n' INTO DUMPFILE '/tmp/my.txt'", escalate: true, expect: '^OK$'}
      - {connection: shell, login: valid}
      - {connection: shell, shell: 'cat /tmp/my.txt; echo back > /tmp/reply', reads_state: true, expect: '^{{session_id}}$'}
      - wait_ms: {uniform: [500, 4000]}
      - {query: "SELECT LOAD_FILE('/tmp/reply')", reads_state: true, expect: '^back$'}
