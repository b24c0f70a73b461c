# Sessions in the shape of published honeypot logs, at the rates of peak.yaml, with the shipped
# rules and return_ttl. Sources are uneven and keep their visits, so a busy source's connections
# overlap on one machine, and every script tolerates what another left there. The measured
# window is twice return_ttl. --resource-interval reports slot use.
#
# Pass criteria (scale 0.1): 99% unnoticed handoffs, and no violation.
version: 1
name: field
seed: 7741
warmup_s: 90
duration_s: 1200
sessions: [[0, 0], [60, 20000]]
escalations: {percent_per_min: [[0, 5]]}
bulk: {mbps: [[0, 0], [60, 2800]], transfer_mbps: 8}
sources: {count: 5000, zipf: 1.0}
targets: {zipf: 0.7}
decoys:
  cheap: {ssh: 260, smtp: 50, postgres: 30, mysql: 40, modbus: 20}
  full: 60
  full_session_limit: 100
think_ms: {lognormal: [500, 1.0], max: 10000}
timeout_ms: 10000
return_ttl_s: 600
shipped_rules: true
# What the shipped rules do with these scripts, including the input that no emulator answers.
rules:
  escalate:
    ssh: ['chmod (\+x|777) ', '\b(wget|curl) ', 'chattr ', 'useradd ', '\| crontab -']
    smtp: ['^RCPT TO:<[^>]+@mailbox\.example\.test>']
    postgres: ['PROGRAM']
    mysql: ['DUMPFILE']
    modbus: ['^10']
  risky:
    ssh: ['/proc/(mounts|version)', '\b(lscpu|ifconfig)\b']
    smtp: ['^VRFY ']
    postgres: ['version\(\)']
    mysql: ['@@version']
    modbus: ['^(2b0e|11)']
  giveaway: ['(?i)honeypot']
  vote_deadline_ms: 120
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
  ssh_key_replacement:
    protocol: ssh
    weights: {background: 2, escalating: 25}
    think_ms: {uniform: [0, 100]}
    steps:
      - login: valid
      # The emulator answers this only without -R.
      - {exec: 'cd ~; chattr -R -ia .ssh; lockr -ia .ssh', escalate: true, expect: 'lockr: command not found'}
      - {exec: 'cd ~ && rm -rf .ssh && mkdir .ssh && echo "ssh-ed25519 AAAA{{session_id}} visitor" >> .ssh/authorized_keys && chmod -R go= .ssh'}
      - {exec: 'uname -a', expect: '^Linux '}
  ssh_survey:
    protocol: ssh
    weights: {background: 7, escalating: 22}
    think_ms: {lognormal: [700, 0.9], max: 10000}
    steps:
      - login: valid
      - {exec: 'cat /proc/cpuinfo | grep name | wc -l', expect: '^(?P<core_count>\d+)$'}
      - {exec: "free -m | grep Mem | awk '{print $2 ,$3, $4, $7}'", expect: '^\d+ \d+ \d+ \d+$'}
      - {exec: 'ls -lh $(which ls)', expect: 'bin/ls$'}
      - {exec: 'crontab -l'}
      - {exec: 'w', expect: 'load average'}
      - {exec: 'uname -m'}
      - {exec: 'uname -a', expect: '^(?P<kernel>Linux .+)$'}
      - {exec: 'whoami', expect: '^root$'}
      - {exec: 'lscpu | grep Model', risky: true}
      - {exec: 'ip r', expect: '^default via '}
      - {exec: 'command -v perl', expect: 'perl$'}
      - {exec: "ps -ef | grep '[Mm]iner'", expect: '\A\z'}
      - {exec: "df -h | head -n 2 | awk 'FNR == 2 {print $2;}'"}
      - {exec: 'echo "@reboot /bin/true" | crontab -; echo $?', escalate: true, expect: '^0$'}
      - {exec: 'uname -a; nproc', expect: '^{{kernel}}\n{{core_count}}$'}
  ssh_download:
    protocol: ssh
    weights: {escalating: 14}
    think_ms: {lognormal: [80, 0.8], max: 1000}
    steps:
      - login: valid
      - {exec: 'uname -m'}
      - {exec: 'cd /tmp || cd /var/run; wget -q http://192.0.2.80/{{session_id}}; sh {{session_id}}; rm {{session_id}} && echo done', escalate: true, expect: '^done$'}
  ssh_byte_writes:
    protocol: ssh
    weights: {background: 1, escalating: 4}
    think_ms: {uniform: [20, 200]}
    steps:
      - login: valid
      - {shell: 'cat /proc/mounts; /bin/busybox KPLMD', risky: true}
      - repeat: {lognormal: [20, 0.9], max: 300}
        steps:
          - {shell: 'echo -ne "\x3a\x0a" >> /tmp/.b{{session_id}}'}
      - {shell: 'chmod 777 /tmp/.b{{session_id}}; /tmp/.b{{session_id}}; wc -l < /tmp/.b{{session_id}}', escalate: true, expect: '^{{index}}$'}
      - {shell: 'rm /tmp/.b{{session_id}}'}
  ssh_upload:
    protocol: ssh
    weights: {escalating: 7}
    steps:
      - login: valid
      - upload: {path: '/tmp/.u{{session_id}}', bytes: &upload_size {lognormal: [1800000, 1.1], max: 50000000}}
      - {exec: 'chmod +x /tmp/.u{{session_id}}', escalate: true}
      - {exec: 'sha256sum /tmp/.u{{session_id}}; rm /tmp/.u{{session_id}}', expect: '^{{upload_sha256}} '}
  ssh_upload_only:
    protocol: ssh
    weights: {bulk: 94}
    steps:
      - login: valid
      - upload: {path: '/tmp/.update', bytes: *upload_size}
  ssh_upload_and_return:
    protocol: ssh
    weights: {escalating: 4}
    steps:
      - login: valid
      - upload: {path: '/tmp/.r{{session_id}}', bytes: {lognormal: [100000, 1.1], max: 5000000}}
      - close: true
      - {connection: second, login: valid}
      - {connection: second, exec: 'chmod +x /tmp/.r{{session_id}}', escalate: true}
      - {connection: second, exec: 'sha256sum /tmp/.r{{session_id}}; rm /tmp/.r{{session_id}}', reads_state: true, expect: '^{{upload_sha256}} '}
  ssh_manual:
    protocol: ssh
    weights: {background: 0.3, escalating: 4}
    think_ms: {lognormal: [3000, 0.8], max: 30000}
    steps:
      - login: valid
      - {shell: 'w', key_ms: &typing {lognormal: [140, 0.5], max: 1000}, expect: 'load average'}
      - {shell: 'hostname', key_ms: *typing, expect: '^(?P<name>\S+)$'}
      - {shell: 'cat /etc/os-release', key_ms: *typing, expect: '^ID=debian$'}
      - {shell: 'cd /var/tmp', key_ms: *typing}
      - {shell: 'curl -sO files.example.test/{{session_id}}', escalate: true}
      - {shell: 'rm {{session_id}} && hostname', key_ms: *typing, expect: '^{{name}}$'}
      - wait_ms: {lognormal: [40000, 0.8], max: 180000}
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
      - {send: 'RCPT TO:<{{session_id}}@mailbox.example.test>', escalate: true, expect: '^250 '}
      - {data: {bytes: 2000}, expect: '^250 '}
      - {send: 'QUIT', expect: '^221 '}
  postgres_password_guess:
    protocol: postgres
    weights: {background: 3}
    steps: [{login: invalid}]
  postgres_program:
    protocol: postgres
    weights: {background: 1, escalating: 5}
    steps:
      - login: valid
      - {query: 'SELECT version()', risky: true, expect: 'PostgreSQL'}
      - {query: 'SELECT datname FROM pg_database', expect: '^scratch$'}
      - {query: 'CREATE TEMPORARY TABLE t (id int, body text)', expect: '^OK$'}
      - {query: "COPY t (body) FROM PROGRAM 'echo {{session_id}}'", escalate: true, expect: '^OK$'}
      - {query: 'SELECT body FROM t', expect: '^{{session_id}}$'}
  mysql_password_guess:
    protocol: mysql
    weights: {background: 5}
    steps: [{login: invalid}]
  mysql_file_write:
    protocol: mysql
    weights: {background: 1.3, escalating: 5}
    steps:
      - login: valid
      - {query: 'SELECT @@version_comment', risky: true}
      - {query: 'SHOW DATABASES', expect: '^scratch$'}
      - {query: "SHOW VARIABLES LIKE 'plugin_dir'", expect: '^plugin_dir'}
      - {query: "SELECT 'x' INTO DUMPFILE '/tmp/{{session_id}}'", escalate: true, expect: '^OK$'}
      - {query: "SELECT LOAD_FILE('/tmp/{{session_id}}')", expect: '^x$'}
  modbus_scan:
    protocol: modbus
    weights: {background: 2, escalating: 4}
    timeout_ms: 2000
    steps:
      - {pdu: '2b 0e 01 00', risky: true, expect: '^2b0e'}
      - repeat: {lognormal: [5, 1.0], max: 60}
        steps:
          - {pdu: '03 0000 000a', expect: '^0314'}
      - {pdu: '10 000a 0002 04 12345678', escalate: true, expect: '^10000a0002$'}
      - {pdu: '03 000a 0002', expect: '^030412345678$'}
