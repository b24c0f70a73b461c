# The SSH sequences of seven real sensors, rewritten with harmless commands; NOTICE names the logs.
# A weight is the number of logged sessions, without one source that made two thirds of them.
# 30% of the sessions escalate each minute, which is 100 handoffs a second at scale 1. The rules
# and return_ttl are the shipped ones. Sources are uneven and keep their visits, so every script
# tolerates what another left there. All logins are root's.
#
# Pass criteria: 99% unnoticed handoffs, and no violation.
version: 1
name: real
seed: 5309
warmup_s: 90
duration_s: 1200
sessions: [[0, 0], [60, 20000]]
escalations: {percent_per_min: [[0, 30]]}
bulk: {mbps: [[0, 0]], transfer_mbps: 8}
sources: {count: 50000, zipf: 0.8}
targets: {zipf: 0.7}
decoys:
  cheap: {ssh: 400}
  full: 60
  full_session_limit: 100
think_ms: {lognormal: [200, 0.9], max: 5000}
timeout_ms: 10000
return_ttl_s: 600
shipped_rules: true
# What the shipped rules do with these scripts, including the input that no emulator answers.
rules:
  escalate:
    ssh: ['chmod (\+x|777) ', '\bwget ', '^\./', 'chpasswd', '^apt ']
  risky:
    ssh: ['^ifconfig$', 'dmidecode']
  giveaway: ['(?i)honeypot']
  vote_deadline_ms: 120
scripts:
  # 85% of the connections never log in. Their waits give the logs' mean duration of 8.4 s.
  banner_scan:
    protocol: ssh
    weights: {background: 3000}
    steps:
      - wait_ms: &idle {lognormal: [3400, 1.4], max: 120000}
  password_guess:
    protocol: ssh
    weights: {background: 8734}
    steps:
      - repeat: {lognormal: [1.3, 0.5], max: 5}
        steps: [{login: invalid}]
      - wait_ms: *idle
  login_only:
    protocol: ssh
    weights: {background: 348}
    steps:
      - login: valid
      - wait_ms: *idle
  forward_mail:
    protocol: ssh
    weights: {background: 401}
    steps:
      - login: valid
      - {forward: {to: 'mx{{session_id}}.example.test:25'}, expect: '^220 '}
  forward_web:
    protocol: ssh
    weights: {background: 140}
    steps:
      - login: valid
      - forward: {to: 'www.example.test:80', send: "GET /{{session_id}} HTTP/1.0\r\nHost: www.example.test\r\n\r\n"}
        expect: '^HTTP/1\.1 200 '
  forward_other:
    protocol: ssh
    weights: {background: 23}
    steps:
      - login: valid
      - {forward: {to: '192.0.2.43:443', send: 'sample {{session_id}}'}, expect: '^HTTP/1\.1 400 '}
  uname:
    protocol: ssh
    weights: {background: 375}
    steps:
      - login: valid
      - {exec: 'uname -s -v -n -r -m', expect: '^Linux '}
  echo_word:
    protocol: ssh
    weights: {background: 242}
    steps:
      - login: valid
      - {exec: 'echo {{session_id}}', expect: '^{{session_id}}$'}
  echo_hex:
    protocol: ssh
    weights: {background: 94}
    steps:
      - login: valid
      - {exec: 'echo -e "\x68\x69"', expect: '^hi$'}
  replace_key_file:
    protocol: ssh
    weights: {background: 220}
    steps:
      - login: valid
      - &unlock {exec: 'cd; chattr -ia .ssh; absent-tool .ssh', expect: 'absent-tool: command not found'}
      - &replace {exec: 'cd && rm -rf .ssh && mkdir .ssh && echo "# {{session_id}}">>.ssh/authorized_keys && chmod -R go= ~/.ssh && cd'}
  device_survey:
    protocol: ssh
    weights: {background: 33}
    steps:
      - login: valid
      - {exec: '/absent print', expect: 'No such file'}
      - {exec: 'ifconfig', risky: true, expect: '^eth0: '}
      - {exec: 'uname -a', expect: '^Linux '}
      - {exec: 'cat /proc/cpuinfo', expect: '^processor'}
      - {exec: "ps | grep '[Mm]iner'"}
      - {exec: "ps -ef | grep '[Mm]iner'"}
      - {exec: 'ls -la /dev/ttyGSM* /var/spool/{{session_id}}/* /etc/{{session_id}}.conf* /dev/modem*', expect: 'No such file'}
      - {exec: 'echo Hi | cat -n', expect: '1\tHi$'}
  profile_with_help_text:
    protocol: ssh
    weights: {background: 13}
    steps:
      - login: valid
      - exec: >-
          export PATH=/usr/sbin:/usr/bin:/sbin:/bin:$PATH; a=$(uname -s -v -n -m 2>/dev/null); b=$(cat /proc/uptime 2>/dev/null | cut -d. -f1);
          c=$( (grep -m1 -E "model name|Hardware" /proc/cpuinfo | cut -d: -f2- ; lscpu 2>/dev/null | awk -F: '/Model name/ {gsub(/^ +| +$/,"",$2); print $2; exit}';
          dmidecode -s processor-version 2>/dev/null | head -n1; uname -p) | awk 'NF{print; exit}'); d=$(lspci 2>/dev/null | grep -i vga);
          e=$(cat --help 2>&1 | tr '\n' ' '); f=$(ls --help 2>&1 | tr '\n' ' '); g=$(last 2>/dev/null | head -n 10);
          echo "A:$a"; echo "B:$b"; echo "C:$c"; echo "D:$d"; echo "G:$g"; echo "E:$e"; echo "F:$f"
        risky: true
        expect: '^F:Usage: ls '
  short_survey:
    protocol: ssh
    weights: {background: 20}
    steps:
      - login: valid
      - {exec: 'hostname; ls -la /; mount | head -5', expect: ' etc$'}
  terminal_browse:
    protocol: ssh
    weights: {background: 3}
    think_ms: {lognormal: [2000, 0.8], max: 20000}
    steps:
      - login: valid
      - {shell: 'whoami', key_ms: &typing {lognormal: [140, 0.5], max: 1000}, expect: '^root$'}
      - {shell: 'cd /home', key_ms: *typing}
      - {shell: 'ls -la', key_ms: *typing, expect: '^total '}
  upload_only:
    protocol: ssh
    weights: {background: 21}
    steps:
      - login: valid
      - upload: {path: '/tmp/.update', bytes: &program_size {lognormal: [300000, 1.2], max: 10000000}}
  read_elf_header:
    protocol: ssh
    weights: {escalating: 37}
    steps:
      - login: valid
      - {exec: './{{session_id}}; dd if=/proc/self/exe bs=22 count=1 || cat /proc/self/exe', escalate: true, expect: '^1\+0 records out$'}
  profile_with_script_test:
    protocol: ssh
    weights: {escalating: 20}
    steps:
      - login: valid
      - exec: |-
          export PATH=/usr/sbin:/usr/bin:/sbin:/bin:$PATH
          a=$(uname -s -v -n -m 2>/dev/null || echo "")
          b=$(cat /proc/uptime 2>/dev/null)
          c=$(nproc 2>/dev/null)
          d=$( { lscpu 2>/dev/null | awk -F: '/Model name/ {print $2}'; grep -m1 -E "^model name" /proc/cpuinfo | cut -d: -f2-; } | sed '/^$/d; s/^[[:space:]]*//' | head -1 )
          e=$( (lspci 2>/dev/null | grep -i vga) 2>/dev/null )
          f=$(last 2>/dev/null)
          g=$( ( ./absent 2>&1 || true; absent 2>&1 || true ) | head -c 250 | tr -d '\n')
          h=$(bash -c 'printf "#!/bin/bash\necho {{session_id}}\n" > t{{session_id}} && chmod +x t{{session_id}} && ./t{{session_id}} && rm -rf t{{session_id}}' 2>&1)
          echo "A:$a"; echo "B:$b"; echo "C:$c"; echo "D:$d"; echo "E:$e"; echo "F:$f"; echo "G:$g"; echo "H:$h"
        escalate: true
        expect: '^H:{{session_id}}$'
  upload_and_install:
    protocol: ssh
    weights: {escalating: 13}
    steps:
      - login: valid
      - {exec: 'echo "echo {{session_id}}" > a{{session_id}}.sh'}
      - upload: {path: 'b{{session_id}}.one', bytes: *program_size}
      - upload: {path: 'b{{session_id}}.two', bytes: *program_size}
      - exec: >-
          chmod +x a{{session_id}}.sh; sh a{{session_id}}.sh; rm -rf a{{session_id}}.sh; mkdir -p ~/.ssh; chattr -ia ~/.ssh/authorized_keys;
          echo "# {{session_id}}" > ~/.ssh/authorized_keys; chattr +ai ~/.ssh/authorized_keys; uname -a; echo -e "\x68\x69"
        escalate: true
        expect: '^{{session_id}}$'
  upload_and_start:
    protocol: ssh
    weights: {escalating: 12}
    steps:
      - login: valid
      - {exec: 'mkdir .{{session_id}} && echo "echo {{session_id}}" > .{{session_id}}/start'}
      - upload: {path: '.{{session_id}}/payload', bytes: *program_size}
      - {exec: 'chmod +x ./.{{session_id}}/start;nohup ./.{{session_id}}/start 192.0.2.7 &', escalate: true, expect: '^{{session_id}}$'}
      - {exec: 'sha256sum .{{session_id}}/payload', expect: '^{{upload_sha256}} '}
  download_and_copy:
    protocol: ssh
    weights: {escalating: 5}
    steps:
      - login: valid
      - exec: 'cat /etc/issue; cd /tmp || cd /; wget -q http://192.0.2.8/{{session_id}}; cat {{session_id}} > c{{session_id}}; chmod +x c{{session_id}}; ./c{{session_id}}; rm {{session_id}} c{{session_id}} && echo done'
        escalate: true
        expect: '^done$'
  download_from_high_port:
    protocol: ssh
    weights: {escalating: 4}
    steps:
      - login: valid
      - {exec: 'cd /var/run || cd /; wget http://192.0.2.8:8088/{{session_id}} && chmod 777 {{session_id}} && sh {{session_id}} && echo done', escalate: true, expect: '^done$'}
  replace_key_file_and_survey:
    protocol: ssh
    weights: {escalating: 4}
    steps:
      - login: valid
      - *unlock
      - *replace
      - {exec: 'cat /proc/cpuinfo | grep name | wc -l', expect: '^\d+$'}
      # Another user than root, whose password later logins need.
      - {exec: 'echo "games:{{session_id}}"|chpasswd|bash', escalate: true}
      - {exec: 'rm -rf /tmp/{{session_id}}.sh; pkill -9 {{session_id}}.sh; echo > /etc/hosts.deny'}
      - {exec: "cat /proc/cpuinfo | grep name | head -n 1 | awk '{print $4,$5,$6;}'"}
      - {exec: "free -m | grep Mem | awk '{print $2, $3, $4}'", expect: '^\d+ \d+ \d+$'}
      - {exec: 'ls -lh $(which ls)', expect: 'bin/ls$'}
      - {exec: 'which ls', expect: 'bin/ls$'}
      - {exec: 'crontab -l'}
      - {exec: 'w', expect: 'load average'}
      - {exec: 'uname -m'}
      - {exec: 'top'}
      - {exec: 'uname -a', expect: '^Linux '}
      - {exec: 'whoami', expect: '^root$'}
      - {exec: 'lscpu | grep Model', expect: '^Model'}
      - {exec: "df -h | head -n 2 | awk 'FNR == 2 {print $2;}'"}
  install_packages:
    protocol: ssh
    weights: {escalating: 2}
    steps:
      - login: valid
      - {exec: 'apt update && apt install sudo curl -y && sudo useradd -m u{{session_id}}', escalate: true}
