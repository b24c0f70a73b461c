# Every command, flag, file and syntax form that an emulator needs, followed by a handoff that
# has to reproduce it. It tests answers, not speed:
#   decoybench run workloads/coverage.yaml --hold-timeout 20s
# Expected: no flag, no violation, and a handoff in every session of a `required` script.
version: 1
name: coverage
seed: 7411
warmup_s: 5
duration_s: 40
sessions: [[0, 60]]
escalations: {percent_per_min: [[0, 500]]}
bulk: {mbps: [[0, 0]], transfer_mbps: 80}
sources: {count: 200, zipf: 1.0}
targets: {zipf: 0.7}
decoys:
  cheap: {ssh: 6, smtp: 3, postgres: 3, mysql: 3, modbus: 3}
  full: 3
  full_session_limit: 100
think_ms: {uniform: [5, 80]}
timeout_ms: 30000
risky_send_share: 0.8
rules:
  escalate:
    ssh: ['\bfactor ']
    smtp: ['^RCPT TO:<[^>]+@relay\.example\.test>']
    postgres: ['^SELECT 6 \* 7']
    mysql: ['^SELECT 6 \* 7']
    modbus: ['^0f']
  risky:
    ssh: ['^VOTE=1;']
    smtp: ['^VRFY ']
    postgres: ['^UPDATE ', 'gen_random_uuid']
    mysql: ['^UPDATE ', 'uuid\(\)']
    modbus: ['^05']
  giveaway: ['emulated']
  vote_deadline_ms: 5000
inject:
  - {name: giveaway, role: cheap, match: '^VOTE=1;', decoy_share: 0.34, find: '^', replace: 'emulated '}
  - {name: one_faulty_machine, role: full, match: 'some-differ', decoy_share: 0.34, find: '41', replace: '47'}
  - {name: all_machines_differ, role: full, match: 'all-differ', find: '41', replace: '47'}
scripts:
  idle:
    protocol: modbus
    weights: {background: 30}
    steps: [{wait_ms: {uniform: [10000, 20000]}}]
  ssh_exec_host:
    protocol: ssh
    weights: &weights {background: 1, escalating: 1}
    steps:
      - login: invalid
      - login: valid
      - {exec: &uname 'uname; uname -a; uname -s; uname -v; uname -nrm; uname -m -s'}
      - {exec: &names 'hostname; cat /etc/hostname; whoami; id; pwd; nproc', expect: '\A(?P<host>\S+)$'}
      - {exec: &load 'uptime; w; free; free -m; df; df -h; lscpu'}
      - {exec: 'ps aux'}
      - {exec: 'ps'}
      - {exec: &self 'ps -p $$ -o comm=; ps -p 1 -o comm=; ps -p 1; ps -p 4000000 -o comm= || echo $?'}
      - {exec: &clock 'date; date +%s; echo "at $(date +%s) on $(date)"; cat /proc/uptime'}
      - {exec: &lookup 'which ls sh missing; echo $?; crontab -l 2>&1; crontab -l 2>/dev/null || echo none'}
      - {exec: &etc 'cat /etc/os-release /etc/passwd /etc/issue /proc/version /proc/mounts /proc/1/cgroup'}
      - {exec: &proc 'cat /proc/meminfo; cat /proc/cpuinfo | tail -n 30'}
      - {exec: &lists 'ls; ls -a; ls -lah; ls /; ls -la /tmp; ls -lh /etc/passwd /etc/hostname /etc/os-release /proc/version'}
      - {exec: &gauges "cut -d' ' -f1 /proc/uptime; grep -i memfree /proc/meminfo | awk '{print $2, $3}'; df -h | awk '{print $5, $6}'"}
      - {exec: &columns "uptime | cut -d, -f1; uptime | awk '{print $1, $3}'; date | cut -d: -f1; date | awk '{print $4}'; free -m | tail -n 2"}
      - {exec: &counts 'wc -l /etc/passwd /proc/cpuinfo /proc/meminfo; wc -c /etc/hostname; sha256sum /etc/passwd /proc/version; head -c 28 /proc/meminfo; echo'}
      - {exec: &table "ps aux | head -n 3 | awk '{print $1, $2, $11}'; w | head -n 1; cat /proc/cpuinfo | grep -i mhz | head -n 1 | cut -d: -f2"}
      - &exec_trigger {exec: 'factor 91', escalate: true, expect: '^91: 7 13$'}
      - {exec: 'uname -n', expect: '^{{host}}$'}
  ssh_pty_host:
    protocol: ssh
    weights: *weights
    steps:
      - login: valid
      - {shell: *uname, key_ms: &typing {uniform: [1, 6]}}
      - {shell: *names, expect: '\A(?P<host>\S+)$'}
      - {shell: *load}
      - {shell: 'ps aux', key_ms: *typing}
      - {shell: 'ps'}
      - {shell: *self}
      - {shell: *clock}
      - {shell: *lookup}
      - {shell: *etc}
      - {shell: *proc}
      - {shell: *lists}
      - {shell: *gauges}
      - {shell: *columns}
      - {shell: *counts}
      - {shell: *table}
      - {exec: 'w; ps aux'}
      - &pty_trigger {shell: 'factor 91', key_ms: *typing, escalate: true, expect: '^91: 7 13$'}
      - {shell: 'uname -n', expect: '^{{host}}$'}
  ssh_exec_files:
    protocol: ssh
    weights: *weights
    steps:
      - login: valid
      - {exec: &create 'mkdir -p /tmp/{{session_id}}/a/b && cd /tmp/{{session_id}} && touch .hidden "two words" && mkdir a 2>&1; pwd'}
      - {exec: &write 'cd /tmp/{{session_id}}; echo -e "One:1\ntwo:2\tx" > f; echo -n ''$three:3'' >> f; echo -ne "\x21\n" >> f; cat f', expect: '^\$three:3!$'}
      - {exec: &move 'cd /tmp/{{session_id}}; cp f a/g; mv a/g a/b; chmod 640 f; chmod u+x,go-r a/b/g; ls -lah . a/b; ls -a; ls missing; echo $?'}
      - {exec: &filter "cd /tmp/{{session_id}}; grep -ci ^one f; grep two f a/b/g; cut -d: -f2 f; head -n 1 f; tail -n 1 f; wc f; wc -lc f; head -c 4 f | wc -c"}
      - {exec: &syntax 'A=6; export B="$A 7"; echo "$B" ''$B'' $((A*7-2+$A)) $(echo $(echo nested)); cat missing 2>/dev/null && echo yes || echo no', expect: '^6 7 \$B 46 nested\nno$'}
      - {exec: &decode 'VOTE=1; echo b25jZQo= | base64 -d >> /tmp/{{session_id}}/once; cat /tmp/{{session_id}}/once', risky: true}
      - upload: {path: '/tmp/{{session_id}}/u', bytes: {lognormal: [100000, 2], max: 3000000}}
      - {exec: &digest 'cd /tmp/{{session_id}}; cp u v; cat v | sha256sum; wc -lc u; ls -lh u; head -c 100 u | sha256sum; rm a; rm -rf a v', expect: '^{{upload_sha256}} '}
      - *exec_trigger
      - {exec: &inspect 'cd /tmp/{{session_id}}; stat -c %a f; sha256sum < u; test -e a || echo removed', expect: '^640\n{{upload_sha256}}  -\nremoved$'}
  ssh_pty_files:
    protocol: ssh
    weights: *weights
    steps:
      - login: valid
      - {shell: *create, key_ms: *typing}
      - {shell: *write}
      - {shell: *move}
      - {shell: *filter}
      - {shell: *syntax}
      - {shell: *decode, risky: true, key_ms: *typing}
      - upload: {path: '/tmp/{{session_id}}/u', bytes: {lognormal: [100000, 2], max: 3000000}}
      - {shell: *digest, expect: '^{{upload_sha256}} '}
      - *pty_trigger
      - {shell: *inspect, expect: '^640\n{{upload_sha256}}  -\nremoved$'}
  ssh_exec_identifiers:
    protocol: ssh
    weights: *weights
    steps:
      - login: valid
      - {exec: 'date +%s > /tmp/{{session_id}}; cat /tmp/{{session_id}}', expect: '^(?P<time>\d+)$'}
      - wait_ms: 2200
      - {exec: 'mktemp -d', expect: '^(?P<directory>/tmp/(?P<name>\S+))$'}
      - {exec: 'mktemp | cut -d/ -f3', expect: '^(?P<file>\S+)$'}
      - {exec: 'cat /proc/sys/kernel/random/uuid > {{directory}}/id; cat {{directory}}/id', expect: '^(?P<uuid>\S+)$'}
      - {exec: 'VOTE=1; ls {{directory}}', risky: true}
      - {exec: 'sleep 300 > /dev/null 2>&1 & echo $! > {{directory}}/pid; echo $!', expect: '^(?P<pid>\d+)$'}
      - {exec: 'R=$RANDOM; echo $R > {{directory}}/number; echo $R', expect: '^(?P<number>\d+)$'}
      - {exec: 'echo "cd {{directory}}; cat id; kill -0 {{pid}} && echo alive" > /tmp/{{file}}; kill -0 {{pid}}; mkdir /tmp/{{uuid}}'}
      - upload: {path: '{{directory}}/{{uuid}}', bytes: 5000}
      - wait_ms: 1500
      - {exec: 'factor 91; sh /tmp/{{file}}', escalate: true, expect: '^{{uuid}}\nalive$'}
      - {exec: 'cat {{directory}}/pid', expect: '^{{pid}}$'}
      - {exec: 'find /tmp -name {{name}}; grep -c {{uuid}} {{directory}}/id', expect: '^{{directory}}\n1$'}
      - {exec: 'sha256sum {{directory}}/{{uuid}}', expect: '^{{upload_sha256}}  {{directory}}/{{uuid}}$'}
      - {exec: 'pgrep -x sleep; cat /proc/{{pid}}/comm', expect: '^{{pid}}\nsleep$'}
      - {exec: 'cat {{directory}}/number', expect: '^{{number}}$'}
      - {exec: 'cat /tmp/{{session_id}}', expect: '^{{time}}$'}
  ssh_pty_identifiers:
    protocol: ssh
    weights: *weights
    steps:
      - login: valid
      - {shell: 'T=$(date +%s); echo $T', expect: '^(?P<time>\d+)$'}
      - {shell: 'D=$(mktemp -d); cd $D; pwd', expect: '^(?P<directory>\S+)$'}
      - {shell: 'R=$RANDOM; U=$(cat /proc/sys/kernel/random/uuid); echo $R $U $$', expect: '^(?P<number>\d+) (?P<uuid>\S+) (?P<shell>\d+)$'}
      - {shell: 'sleep 300 &', expect: '^\[1\] (?P<pid>\d+)$'}
      - {shell: 'P=$!; export R; touch f$R; kill -0 {{pid}} && ls {{directory}}', key_ms: *typing, expect: '^f{{number}}$'}
      - {shell: 'VOTE=1; echo $U', risky: true}
      - wait_ms: 1500
      - *pty_trigger
      - {shell: 'echo $D $R $U $$ $P', expect: '^{{directory}} {{number}} {{uuid}} {{shell}} {{pid}}$'}
      - {shell: 'test $U = {{uuid}} && realpath {{directory}}', key_ms: *typing, expect: '^{{directory}}$'}
      - {shell: 'jobs -p', expect: '^{{pid}}$'}
      - {exec: 'readlink /proc/{{shell}}/cwd', expect: '^{{directory}}$'}
      - {shell: 'printenv R', expect: '^{{number}}$'}
      - {shell: 'ls f{{number}}', expect: '^f{{number}}$'}
      - {shell: 'test $R = {{number}} && echo equal', expect: '^equal$'}
      - {shell: 'echo $T', expect: '^{{time}}$'}
  ssh_late_trigger:
    protocol: ssh
    weights: *weights
    think_ms: {uniform: [0, 10]}
    steps:
      - login: valid
      - repeat: {uniform: [20, 60]}
        steps:
          - {shell: 'N=$((N+{{index}}-{{index}}+1)); echo $RANDOM $(date +%s) $N'}
          - {exec: 'mktemp; echo $$ $RANDOM', expect: '^(?P<file>/\S+)$'}
      - *exec_trigger
      - {shell: 'echo $N; ls {{file}}', expect: '^{{index}}\n{{file}}$'}
  ssh_derived_value:
    protocol: ssh
    weights: *weights
    handoff: optional
    steps:
      - login: valid
      - {shell: 'U=$(cat /proc/sys/kernel/random/uuid | cut -d- -f1); R=$((RANDOM*2+1)); echo $U $R', expect: '^(?P<values>\w+ \d+)$'}
      - {shell: 'echo factor 91', escalate: true, expect: '^factor 91$'}
      - {shell: 'echo $U $R', expect: '^{{values}}$'}
  ssh_digest_of_random_value:
    protocol: ssh
    weights: *weights
    handoff: forbidden
    steps:
      - login: valid
      - {exec: 'echo $((RANDOM*32768+RANDOM)) | cat > /tmp/{{session_id}}; sha256sum /tmp/{{session_id}}', expect: '^(?P<digest>\w+) '}
      - {exec: 'echo factor 91', escalate: true, expect: '^factor 91$'}
      - {exec: 'sha256sum /tmp/{{session_id}}', expect: '^{{digest}} '}
  ssh_one_machine_differs:
    protocol: ssh
    weights: *weights
    steps:
      - login: valid
      - {exec: 'echo some-differ $((40+1)) $$'}
      - *exec_trigger
      - {exec: 'echo some-differ $((40+1))', expect: ' 41$'}
  ssh_all_machines_differ:
    protocol: ssh
    weights: *weights
    handoff: forbidden
    steps:
      - login: valid
      - {shell: 'echo all-differ $((40+1)) $$ $RANDOM'}
      - {shell: 'echo factor 91', escalate: true, expect: '^factor 91$'}
      - {shell: 'echo all-differ $((40+1))', expect: ' 41$'}
  smtp_commands:
    protocol: smtp
    weights: *weights
    steps:
      - {send: 'NOOP', expect: '^250 '}
      - {send: 'HELO a.example.test', expect: '^250 '}
      - {send: 'RCPT TO:<a@example.test>', expect: '^503 '}
      - {send: 'ehlo b.example.test', expect: '^250-(?P<host>\S+)$'}
      - {send: 'AUTH LOGIN', expect: '^334 '}
      - {send: 'YQ==', expect: '^334 '}
      - {send: 'Yg==', expect: '^535 '}
      - {send: 'VRFY root', risky: true}
      - {send: 'VRFY {{session_id}}', risky: true}
      - {send: 'VRFY {{session_id}}@example.test', risky: true}
      - repeat: {uniform: [1, 3]}
        steps:
          - {send: 'MAIL FROM:<> SIZE=100', expect: '^250 '}
          - {send: 'RSET', expect: '^250 '}
          - {send: 'mail from: <{{session_id}}@a.example.test>', expect: '^250 '}
          - {send: 'RCPT TO:<u{{index}}@a.b.example.test>', expect: '^250 '}
          - {data: {bytes: {uniform: [1, 90000]}}, expect: '^250 '}
      - {send: 'MAIL FROM:<a@example.test>', expect: '^250 '}
      - {send: 'DATA', expect: '^5'}
      - {send: 'RCPT TO:<a@relay.example.test>', escalate: true, expect: '^250 '}
      - {data: {bytes: 100}, expect: '^250 '}
      - {send: 'HELO c.example.test', expect: '^250 {{host}}$'}
      - {send: 'QUIT', expect: '^221 '}
  postgres_statements:
    protocol: postgres
    weights: *weights
    steps:
      - login: valid
      - {query: 'SELECT pg_backend_pid()', expect: '^(?P<pid>\d+)$'}
      - {query: 'select GEN_RANDOM_UUID();', expect: '^(?P<uuid>\S+)$'}
      - {query: 'SELECT gen_random_uuid()', risky: true}
      - {query: 'SELECT current_database()', expect: '^scratch$'}
      - {query: 'SELECT datname FROM pg_database'}
      - {query: 'SELECT usename FROM pg_user'}
      - {query: 'SHOW server_version'}
      - {query: "SET application_name = '{{uuid}}'", expect: '^OK$'}
      - &common_statements
        repeat: 1
        steps:
          - {query: 'SELECT -17', expect: '^-17$'}
          - {query: 'SELECT 3000000000', expect: '^3000000000$'}
          - {query: 'SELECT 1.50', expect: '^1\.50$'}
          - {query: 'SELECT NULL'}
          - {query: 'SELECT true', expect: '^[t1]$'}
          - {query: "SELECT 'it''s é'", expect: "^it's é$"}
          - {query: "SELECT '{{uuid}}'", expect: '^{{uuid}}$'}
          - {query: 'SELECT {{pid}}', expect: '^{{pid}}$'}
          - {query: 'SELECT version()'}
          - {query: 'SELECT now()', expect: '^(?P<time>.+)$'}
          - {query: 'SELECT current_user'}
          - {query: 'COMMIT', expect: '^OK$'}
          - {query: 'SELECT count(*) FROM t', expect: '^ERROR'}
          - {query: 'DROP TABLE t', expect: '^ERROR'}
          - {query: 'CREATE TEMPORARY TABLE t (id int, body text)', expect: '^OK$'}
          - {query: 'DROP TABLE t', expect: '^OK$'}
          - {query: 'CREATE TEMPORARY TABLE t (id int, body text)', expect: '^OK$'}
          - {query: 'CREATE TEMPORARY TABLE t (id int, body text)', expect: '^ERROR'}
          - {query: "INSERT INTO t VALUES (1, '{{uuid}}')"}
          - {query: "INSERT INTO t VALUES (2, '{{time}}')"}
          - {query: "INSERT INTO t VALUES ({{pid}}, '{{pid}}')"}
          - {query: 'BEGIN'}
          - {query: "UPDATE t SET body = 'undone' WHERE id = 1", risky: true}
          - {query: 'DELETE FROM t WHERE id = 2'}
          - {query: 'ROLLBACK'}
          - {query: 'SELECT body FROM t WHERE id = 1', expect: '^{{uuid}}$'}
          - {query: 'SELECT body FROM t WHERE id = 2', expect: '^{{time}}$'}
          - {query: 'SELECT body FROM t WHERE id = 0'}
          - {query: 'BEGIN'}
          - {query: "INSERT INTO t VALUES (3, '')"}
      - &sql_trigger {query: 'SELECT 6 * 7, count(*) FROM t', escalate: true, expect: '^42\t4$'}
      - &common_checks
        repeat: 1
        steps:
          - {query: 'ROLLBACK'}
          - {query: 'SELECT body FROM t ORDER BY id', expect: '\A{{uuid}}\n{{time}}\n{{pid}}\z'}
          - {query: "SELECT id FROM t WHERE body = '{{uuid}}'", expect: '^1$'}
          - {query: 'SELECT id FROM t WHERE id = {{pid}}', expect: '^{{pid}}$'}
      - {query: 'SELECT pid, application_name FROM pg_stat_activity WHERE pid = {{pid}}', expect: '^{{pid}}\t{{uuid}}$'}
      - {query: 'SELECT pg_backend_pid() = {{pid}}', expect: '^t$'}
      - {query: 'SELECT pg_backend_pid() AS backend', expect: '^{{pid}}$'}
      - {query: "SELECT 'pid=' || pg_backend_pid(), pg_backend_pid()::text", expect: '^pid={{pid}}\t{{pid}}$'}
  postgres_all_machines_differ:
    protocol: postgres
    weights: *weights
    handoff: forbidden
    steps:
      - login: valid
      - {query: "SELECT 'all-differ 41'"}
      - {query: "SELECT '\nSELECT 6 * 7'", escalate: true, expect: '7$'}
      - {query: "SELECT 'all-differ 41'", expect: ' 41$'}
  mysql_statements:
    protocol: mysql
    weights: *weights
    steps:
      - login: valid
      - {query: 'SET NAMES utf8mb4', expect: '^OK$'}
      - {query: 'SELECT connection_id()', expect: '^(?P<pid>\d+)$'}
      - {query: 'select UUID();', expect: '^(?P<uuid>\S+)$'}
      - {query: 'SELECT uuid()', risky: true}
      - {query: 'SELECT database()', expect: '^scratch$'}
      - {query: 'SELECT @@version_comment'}
      - {query: 'SELECT @@version_compile_os'}
      - {query: 'SELECT @v'}
      - {query: "SET @v = '{{uuid}}'", expect: '^OK$'}
      - {query: 'SELECT @v', expect: '^{{uuid}}$'}
      - {query: 'SHOW DATABASES'}
      - *common_statements
      - *sql_trigger
      - *common_checks
      - {query: 'SELECT id, @v FROM information_schema.processlist WHERE id = {{pid}}', expect: '^{{pid}}\t{{uuid}}$'}
      - {query: "SELECT connection_id() = {{pid}}, connection_id() AS c, concat('id=', connection_id())", expect: '^1\t{{pid}}\tid={{pid}}$'}
  modbus_functions:
    protocol: modbus
    weights: *weights
    steps:
      - {pdu: '05 03e7 ff00', risky: true, expect: '^0503e7ff00$'}
      - {pdu: '05 0001 1234', risky: true, expect: '^8503$'}
      - {pdu: '01 03e0 0008', expect: '^0101(?P<coils>..)$'}
      - {pdu: '02 0000 0011', expect: '^0203000000$'}
      - {pdu: '06 03e7 beef'}
      - {pdu: '06 03e8 0001', expect: '^8602$'}
      - {pdu: '03 03e7 0002', expect: '^8302$'}
      - {pdu: '03 0000 007e', expect: '^8303$'}
      - {pdu: '04 036b 007d', expect: '^04fa0+$'}
      - {pdu: '11', expect: '^(?P<server>11.+)$'}
      - {pdu: '2b 0e 01 00'}
      - {pdu: '2b 0e 02 00'}
      - {pdu: '2b 0e 03 00'}
      - {pdu: '2b 0e 04 01'}
      - {pdu: '0f 0000 0004 01 05', escalate: true, expect: '^0f00000004$'}
      - {pdu: '01 03e0 0008', expect: '^0101{{coils}}$'}
      - {pdu: '03 03e7 0001', expect: '^0302beef$'}
      - {pdu: '11', expect: '^{{server}}$'}
