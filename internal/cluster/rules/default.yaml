# The shipped rules. docs/rules.md describes the format.
version: 1
hold_timeout_ms: 250
vote_deadline_ms: 120
escalate_unsupported: true

escalate:
  ssh:
    # A download is expected to take time, so it may wait longer for the replay.
    - name: download
      pattern: '\b(wget|curl|tftp|ftpget)\s'
      # A search for these programs that names no host.
      except: '\A[^.:]*\b(which|type|command -v|for \w+ in) [^.:]*\z'
      hold_timeout_ms: 2000
    - {name: make executable, pattern: '\bchmod\s+(-\w+\s+)*([ugoa]*[+=][rw]*x|[0-7]?[1357][0-7]{2}\b)'}
    - {name: run a file, pattern: '(^|[;&|(]\s*|\bnohup\s+|\b(ba|da)?sh\s+)(\./|/tmp/|/var/tmp/|/dev/shm/)\S'}
  smtp:
    # Any qualified domain, address literal or route. List the persona's own domains under except.
    - name: relay attempt
      pattern: '(?i)^\s*RCPT\s+TO:[^>]*(@[^>\s]*[.\[]|[%!])'
      except: '(?i)^\s*RCPT\s+TO:\s*<?[\w.+=-]+@(example\.test|localhost\.localdomain)(>|\s|$)'
  postgres:
    - {name: run a program, pattern: '(?is)\bCOPY\b.*\bPROGRAM\b'}
    - {name: load code, pattern: '(?i)\bCREATE\s+(OR\s+REPLACE\s+)?(FUNCTION|PROCEDURE|EXTENSION|LANGUAGE)\b'}
    - {name: access files, pattern: '(?i)\b(lo_import|lo_export|pg_read_(binary_)?file|pg_ls_dir)\s*\('}
  mysql:
    - {name: access files, pattern: '(?i)\bINTO\s+(OUT|DUMP)FILE\b|\bLOAD_FILE\s*\(|\bLOAD\s+DATA\b'}
    - {name: load code, pattern: '(?i)\bCREATE\s+(FUNCTION|PROCEDURE)\b|\bINSTALL\s+(PLUGIN|SONAME)\b|^\s*PREPARE\s'}
  modbus:
    - {name: write multiple, pattern: '^(0f|10|16|17)'}
  s7comm:
    - {name: write or control, pattern: '^(05|1a|28|29)'}

risky:
  ssh:
    - {name: kernel files, pattern: '/proc/(mounts|version|1/cgroup)'}
    - {name: hardware, pattern: '\b(lscpu|dmidecode|dmesg|ifconfig|systemd-detect-virt)\b'}
    - {name: encoded command, pattern: '\bbase64\s+(-d|--decode)\b'}
  smtp:
    - {name: user enumeration, pattern: '(?i)^(VRFY|EXPN)\s'}
  postgres:
    - {name: version, pattern: '(?i)\bversion\s*\(\)'}
  mysql:
    - {name: version, pattern: '(?i)@@version|\bversion\s*\(\)'}
  modbus:
    - {name: device identification, pattern: '^(2b0e|11)'}

# Only text that a real host does not produce. An indicator that real hosts share,
# such as an old version string, would make every reply lose its vote.
giveaway:
  - {name: honeypot name, pattern: '(?i)\b(honeypot|cowrie|kippo|conpot|dionaea|opencanary)\b', escalate: true}
  - {name: Cowrie or Kippo host name, pattern: 'svr0[34]\b'}
  - {name: Cowrie disk table, pattern: 'rootfs\s+4\.7G\s+731M\s+3\.8G'}
  - {name: Kippo MAC address, pattern: '00:4c:a8:ab:32:f4'}
  - {name: Kippo output, pattern: 'O RLY\?'}
  - {name: T-Pot kernel, pattern: '5\.15\.0-23-generic-amd64'}
  - {name: T-Pot SSH version, pattern: 'OpenSSH_8\.9p1 Ubuntu-2ubuntu0\.10'}
  - {name: Kojoney SSH version, pattern: 'SSH-2\.0-Twisted'}
  - {name: Mailoney greeting, pattern: 'mail(\.example\.com ESMTP Service Ready|relay\.local ESMTP Exim 4\.69)'}
  - {name: Mailoney spelling, pattern: 'implementedd'}
  - {name: Mailoney login reply, pattern: '235 .*Authentication failed'}
  - {name: Dionaea SQL error, pattern: 'Learn SQL!'}
  - {name: Dionaea server name, pattern: 'HOMEUSER-3AF6FE'}
  - {name: Dionaea certificate, pattern: 'Nepenthes Development Team'}
  - {name: Dionaea FTP greeting, pattern: '220 Welcome to the ftp service'}
  - {name: Conpot system name, pattern: 'Technodrome'}
  - {name: Conpot facility, pattern: 'Mouser Factory'}
  - {name: Conpot serial number, pattern: '88111222\b'}
  - {name: Conpot station name, pattern: 'STATOIL STATION'}
