# One hour of the peak mix, without its burst and fault and with less bulk traffic.
# Run it with --scale 0.02 --resource-interval 1m.
#
# Pass criteria: no violation, and no growth of memory, descriptors, goroutines or slots.
version: 1
name: soak
seed: 6103
warmup_s: 150
duration_s: 3600
sessions: [[0, 0], [60, 20000]]
escalations:
  percent_per_min: [[0, 5]]
bulk: {mbps: [[0, 0], [60, 350]], transfer_mbps: 8}
sources: {count: 5000, zipf: 1.0}
targets: {zipf: 0.7}
decoys:
  cheap: {ssh: 260, smtp: 50, postgres: 30, mysql: 40, modbus: 20}
  full: 60
  full_session_limit: 100
think_ms: {lognormal: [500, 1.0], max: 10000}
timeout_ms: 10000
risky_send_share: 0.6
rules:
  escalate:
    ssh: ['chmod \+x ', '\b(wget|curl) ', '\bsh /tmp/']
    smtp: ['^RCPT TO:<[^>]+@relay\.example\.test>']
    postgres: ['^CREATE FUNCTION ']
    mysql: ['^PREPARE ']
    modbus: ['^(0f|10)']
  risky:
    ssh: ['/proc/(mounts|version|1/cgroup)', 'base64 -d', '^lscpu']
    smtp: ['^VRFY ']
    postgres: ['version\(\)']
    mysql: ['@@version_comment']
    modbus: ['^2b0e']
  giveaway: ['(?i)emulated|honeypot']
  vote_deadline_ms: 120
inject:
  - {name: cheap_latency, role: cheap, delay_ms: {lognormal: [2, 0.5], max: 15}}
  - {name: full_latency, role: full, delay_ms: {lognormal: [1, 0.5], max: 10}}
  - {name: straggler, role: cheap, match: '/proc/(mounts|version|1/cgroup)|^lscpu|^VRFY|version', share: 0.03, delay_ms: {uniform: [150, 600]}}
  - {name: giveaway, role: cheap, match: '/proc/(mounts|version)|version\(\)', share: 0.05, find: '^', replace: 'emulated '}
scripts:
  ssh_banner_scan:
    protocol: ssh
    weights: {background: 17}
    steps:
      - wait_ms: {lognormal: [2000, 1.5], max: 120000}
  ssh_password_guess:
    protocol: ssh
    weights: {background: 36}
    steps:
      - repeat: {lognormal: [1.5, 0.6], max: 5}
        steps: [{login: invalid}]
      - wait_ms: {lognormal: [3000, 1.5], max: 120000}
  ssh_idle_login:
    protocol: ssh
    weights: {background: 6}
    steps:
      - login: valid
      - wait_ms: {uniform: [60000, 180000]}
  ssh_single_command:
    protocol: ssh
    weights: {background: 12}
    think_ms: {lognormal: [80, 0.8], max: 1000}
    steps:
      - login: valid
      - {exec: 'uname -s -v -n -r -m', expect: '^Linux '}
  ssh_first_command_escalates:
    protocol: ssh
    weights: {background: 2, escalating: 25}
    think_ms: {uniform: [0, 100]}
    steps:
      - login: valid
      - {exec: 'echo "seq -s, 3 5" > /tmp/.a{{session_id}}; sh /tmp/.a{{session_id}}', escalate: true, expect: '^3,4,5$'}
      - {exec: 'wget -q -T 1 -t 1 -O /tmp/.a{{session_id}} http://192.0.2.80/a; rm -f /tmp/.a{{session_id}}; echo done', expect: '^done$'}
  ssh_exec_reconnaissance:
    protocol: ssh
    weights: {background: 8, escalating: 30}
    think_ms: {lognormal: [700, 0.9], max: 10000}
    steps:
      - login: valid
      - {exec: 'uname -a', expect: '^(?P<kernel>Linux .+)$'}
      - {exec: 'whoami', expect: '^(?P<user>\w+)$'}
      - {exec: 'grep -c ^processor /proc/cpuinfo', expect: '^(?P<core_count>\d+)$'}
      - {exec: "free -m | grep Mem | awk '{print $2, $3}'", expect: '^\d+ \d+$'}
      - {exec: 'lscpu | grep -i model', risky: true}
      - {exec: 'ls -lh $(which ls)', expect: 'bin/ls$'}
      - {exec: 'crontab -l'}
      - {exec: 'w', expect: 'load average'}
      - {exec: 'df -h | head -n 2', expect: '^Filesystem'}
      - {exec: 'cat /proc/mounts | head -n 3', risky: true}
      - {exec: 'echo Y2hlY2s= | base64 -d', risky: true, expect: '^check$'}
      - repeat: {lognormal: [2, 0.8], max: 30}
        steps:
          - {exec: 'uptime', expect: 'load average'}
          - {exec: 'echo {{session_id}}-$((6*7))', expect: '^{{session_id}}-42$'}
      - {exec: 'mktemp -d', expect: '^(?P<directory>/tmp/tmp\.\w+)$'}
      - {exec: 'echo "seq -s+ 1 4" > {{directory}}/{{session_id}}'}
      - {exec: 'chmod +x {{directory}}/{{session_id}} && {{directory}}/{{session_id}}', escalate: true, expect: '^1\+2\+3\+4$'}
      - {exec: 'uname -a', expect: '^{{kernel}}$'}
      - {exec: 'grep -c ^processor /proc/cpuinfo; whoami', expect: '^{{core_count}}\n{{user}}$'}
      - repeat: {lognormal: [8, 0.9], max: 100}
        steps:
          - {exec: 'stat -c %n {{directory}}', think_ms: {lognormal: [2000, 0.8], max: 20000}, expect: '^{{directory}}$'}
      - {exec: 'rm -rf {{directory}}'}
  ssh_upload:
    protocol: ssh
    weights: {escalating: 14, bulk: 92}
    steps:
      - login: valid
      - upload: {path: '/tmp/.u{{session_id}}', bytes: {lognormal: [1800000, 1.1], max: 50000000}}
      - {exec: 'chmod +x /tmp/.u{{session_id}}; stat -c %F /tmp/.u{{session_id}}', escalate: true, expect: '^regular file$'}
      - {exec: 'sha256sum /tmp/.u{{session_id}}', expect: '^{{upload_sha256}} '}
      - wait_ms: {lognormal: [20000, 1.0], max: 180000}
      - {exec: 'rm -f /tmp/.u{{session_id}}'}
  ssh_upload_50mb:
    protocol: ssh
    weights: {escalating: 2, bulk: 2}
    steps:
      - login: valid
      - upload: {path: '/tmp/.b{{session_id}}', bytes: 50000000}
      - {exec: 'chmod +x /tmp/.b{{session_id}}; stat -c %s /tmp/.b{{session_id}}', escalate: true, expect: '^50000000$'}
      - {exec: 'sha256sum /tmp/.b{{session_id}}; rm -f /tmp/.b{{session_id}}', expect: '^{{upload_sha256}} '}
  ssh_interactive_shell:
    protocol: ssh
    weights: {background: 0.3, escalating: 6}
    think_ms: {lognormal: [3000, 0.8], max: 30000}
    steps:
      - login: valid
      - {shell: 'id', key_ms: &typing {lognormal: [140, 0.5], max: 1000}, expect: '^uid='}
      - {shell: 'ps aux | head -n 5', key_ms: *typing, expect: '^USER '}
      - {shell: 'cat /proc/version', key_ms: *typing, risky: true}
      - {shell: 'mkdir -p /tmp/.w{{session_id}} && cd /tmp/.w{{session_id}}'}
      - {shell: 'export TOKEN=$(cat /proc/sys/kernel/random/uuid); echo $TOKEN', expect: '^(?P<token>[0-9a-f-]{36})$'}
      - {shell: 'sleep 400 & echo pid=$!', expect: '^pid=(?P<pid>\d+)$'}
      - {shell: 'echo "seq -s: 7 9" > run'}
      - {shell: 'chmod +x run; ./run # {{session_id}}', key_ms: *typing, escalate: true, expect: '^7:8:9$'}
      - {shell: 'pwd; echo $TOKEN', expect: '^/tmp/\.w{{session_id}}\n{{token}}$'}
      - {shell: 'ps -p {{pid}} -o comm=', expect: '^sleep$'}
      - wait_ms: {lognormal: [40000, 0.8], max: 180000}
      - {shell: 'kill {{pid}}; cd /tmp; rm -rf /tmp/.w{{session_id}}'}
  ssh_long_transcript:
    protocol: ssh
    weights: {background: 0.1, escalating: 3}
    think_ms: {uniform: [10, 50]}
    steps:
      - login: valid
      - repeat: {lognormal: [900, 0.9], max: 2000}
        steps:
          - {shell: 'echo line-{{index}} >> /tmp/.l{{session_id}}'}
      - {shell: 'chmod +x /tmp/.l{{session_id}}; sed -n ''$='' /tmp/.l{{session_id}}', escalate: true, expect: '^{{index}}$'}
      - {shell: 'tail -n 1 /tmp/.l{{session_id}}; rm -f /tmp/.l{{session_id}}', expect: '^line-{{index}}$'}
  smtp_password_guess:
    protocol: smtp
    weights: {background: 6}
    steps:
      - {send: 'EHLO client.example.test', expect: '^250 '}
      - {send: 'AUTH LOGIN', expect: '^334 '}
      - {send: 'dGVzdA==', expect: '^334 '}
      - {send: 'aW52YWxpZA==', expect: '^535 '}
      - {send: 'QUIT', expect: '^221 '}
  smtp_relay_probe:
    protocol: smtp
    weights: {background: 0.3, escalating: 6, bulk: 6}
    steps:
      - {send: 'EHLO mail.example.test', expect: '^250 '}
      - {send: 'VRFY postmaster', risky: true, expect: '^25[02] '}
      - {send: 'MAIL FROM:<{{session_id}}@example.test>', expect: '^250 '}
      - {send: 'RCPT TO:<postmaster@example.test>', expect: '^250 '}
      - {data: {bytes: {lognormal: [200000, 1.2], max: 8000000}}, expect: '^250 '}
      - {send: 'MAIL FROM:<{{session_id}}@example.test>', expect: '^250 '}
      - {send: 'RCPT TO:<{{session_id}}@relay.example.test>', escalate: true, expect: '^250 '}
      - {data: {bytes: 2000}, expect: '^250 '}
      - {send: 'QUIT', expect: '^221 '}
  postgres_password_guess:
    protocol: postgres
    weights: {background: 3}
    steps: [{login: invalid}]
  postgres_reconnaissance:
    protocol: postgres
    weights: {background: 1, escalating: 5}
    steps:
      - login: valid
      - {query: 'SELECT version()', risky: true, expect: 'PostgreSQL'}
      - {query: 'SELECT datname FROM pg_database', expect: '^scratch$'}
      - {query: 'SELECT pg_backend_pid()', expect: '^(?P<pid>\d+)$'}
      - {query: 'CREATE TEMPORARY TABLE t{{session_id}} (id int, body text)', expect: '^OK$'}
      - repeat: {lognormal: [6, 1.0], max: 80}
        steps:
          - {query: "INSERT INTO t{{session_id}} VALUES ({{index}}, 'row')", expect: '^OK$'}
      - {query: "CREATE FUNCTION pg_temp.count_rows() RETURNS bigint AS 'SELECT count(*) FROM t{{session_id}}' LANGUAGE sql", escalate: true, expect: '^OK$'}
      - {query: 'SELECT pg_temp.count_rows(), pg_backend_pid()', expect: '^{{index}}\t{{pid}}$'}
  mysql_password_guess:
    protocol: mysql
    weights: {background: 5}
    steps: [{login: invalid}]
  mysql_reconnaissance:
    protocol: mysql
    weights: {background: 1.3, escalating: 5}
    steps:
      - login: valid
      - {query: 'SET NAMES utf8mb4', expect: '^OK$'}
      - {query: 'SELECT @@version_comment', risky: true}
      - {query: 'SHOW DATABASES', expect: '^scratch$'}
      - {query: 'SELECT now()', expect: '^\d{4}-'}
      - {query: "SET @label = '{{session_id}}'", expect: '^OK$'}
      - {query: "PREPARE s{{session_id}} FROM 'SELECT upper(''ok''), @label'", escalate: true, expect: '^OK$'}
      - {query: 'EXECUTE s{{session_id}}', expect: '^OK\t{{session_id}}$'}
  modbus_scan:
    protocol: modbus
    weights: {background: 2, escalating: 4}
    timeout_ms: 2000
    steps:
      - {pdu: '11', expect: '^11'}
      - {pdu: '2b 0e 01 00', risky: true, expect: '^2b0e'}
      - {pdu: '06 0009 1234', expect: '^0600091234$'}
      - repeat: {lognormal: [5, 1.0], max: 60}
        steps:
          - {pdu: '03 0000 000a', expect: '^0314'}
      - {pdu: '10 000a 0002 04 {{session_id}}', escalate: true, expect: '^10000a0002$'}
      - {pdu: '03 0009 0003', expect: '^03061234{{session_id}}$'}
