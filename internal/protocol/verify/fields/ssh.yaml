# A line pattern under "fields" must identify its line by itself, because a
# command line can hold several commands. A pattern for a bare number is safe
# only under a "command" pattern that describes the whole command line.
version: 1
protocol: ssh

types:
  # Running, sleeping or waiting for I/O. Stopped and zombie are lasting states.
  process_state: {check: shape, pattern: '[RSD]'}
  # Address space layout randomization moves these.
  memory_address: {check: shape, pattern: '[0-9a-f]{12}', same_length: true}
  transfer_rate: {check: shape, pattern: '[\d.e-]+ s, [\d.]+ [kMGT]?B/s'}
  byte_size: {check: shape, pattern: '\d+\.\d [KMGT]?i?B'}
  inode: {check: identifier, pattern: '\d+', range: [1, 9223372036854775807]}
  # The minor number that the kernel assigns to an overlayfs or tmpfs mount.
  anonymous_device: {check: identifier, pattern: '\d+', range: [1, 1048575]}
  stored_epoch: {check: identifier, pattern: '\d+', range: [1000000000, 9999999999]}
  sftp_handle: {check: identifier, pattern: '(?:[0-9a-f]{2})+'}

definitions:
  # Leading commands that print nothing.
  start: '^\s*(?:(?:(?:cd|mkdir|touch|(?:nohup )?sleep|unset) (?:[^;|&\n]|>&)*|(?:export +)?\w+=(?:\$\([^()]*\)|[^\s;|&]*) *)(?:;|&&?)\s*)*'
  # Arguments, and filters that only select whole lines.
  arguments: '(?: [^;|&`$\n]*)?'
  end: '(?: *\| *(?:head|tail|grep)(?: +(?:-[invE]|-?\d+|-n\d+|["''^]*\w+["'':]*))*)*\s*;?\s*$'
  # Commands that never print a line of digits alone.
  wordy: '(?:(?:whoami|id|pwd|hostname|uname(?: -\w+)?|uptime|date|wait) *(?:;|&&|$)\s*)*'
  pid_variable: '"?\$(?:[$!]|PPID|BASHPID)"?'
  # Literal text with no digit.
  label: '[^\d;|&`$\\<>*?\n]*'
  variable_comparison: '\$\{?[\w$!]+\}?"? +(?:[!=]?=|-eq|-ne) +["'']?'
  awk_gauges: '[ ,]+\$[3-7]'
  mode: '[-dlcbps][-rwxsStT]{9}[.+]?'
  terminal: '\?|pts/\d+|tty\w+'

rules:
  # SFTP.
  - {value: sftp_handle, type: sftp_handle}
  - {value: sftp_time, type: file_epoch}
  # Any program's read can change an access time. The link count of /proc counts processes.
  - {value: sftp_access_time, type: gauge}
  - {value: sftp_long_name, fields: ['^{mode} .*? \d+ {file_time} ', '^dr-xr-xr-x +{gauge} .* proc$']}

  # The login message has no command. The working directory shows in the prompt.
  - fields: ['^Last login: {date} from ']
    references: ['^(?:\S+@\S+: ?)?/proc/{pid}\b']

  # Lines that are typed into these commands are file contents.
  - keywords: [cat, tee, dd]
    command: '(?:^|;|&&) *(?:sudo +)?(?:cat *(?:- *)?>>? *|tee +(?:-a +)?|dd +of=)[^\s;&|<]+(?: *> */dev/null)? *(?:$|;|&&)'
    stores_stdin: true

  # Clocks.
  - keywords: [date]
    except: '\bdate\b[^;|&]* (?:-[uR]*[drf]|--date|--reference|--file)'
    fields:
      - '\b{date}'
      - '\b{timestamp}(?:,{second_fraction})?'
      - '\b{compact_timestamp}\b'
      - '\b{epoch}{second_fraction}?\b'
      - '(?:^|[\s=\[]){time_of_day}(?:\.{second_fraction})?(?:$|[\s\]])'
  - keywords: [date]
    command: '[\w=./-]"?(?:\$\(|`)date\b|\bdate\b[^;&]*>'
    stores: {epoch: stored_epoch}
  # A time in these commands comes from a variable, a file or a file name.
  - keywords: [echo, printenv, cat, head, tail, ls, pwd]
    except: '\bdate\b|EPOCH|\./|\b(?:ba)?sh\b'
    stores: {epoch: stored_epoch}
    input: ['{stored_epoch}']
  - keywords: [/]
    input: ['/[A-Za-z._-]*{stored_epoch}']
  - keywords: ['%N']
    command: '{start}date +\+%N{end}'
    fields: ['^{second_fraction}$']
  - keywords: [python3, perl]
    command: '\btime\b'
    fields: ['^{epoch}$']
  - keywords: [$EPOCHSECONDS, $EPOCHREALTIME]
    fields: ['^{epoch}$']
  - keywords: [uptime, w, top]
    fields: ['^(?:top -)? ?{time_of_day} up +{uptime}, +\d+ users?, +load average: {gauge...}$', '^up {uptime}$']
  - keywords: [/proc/uptime]
    fields: ['^(?:\D+ )?{seconds} {duration}$']
  - keywords: [/proc/uptime]
    command: '{start}(?:cat /proc/uptime *\| *)?(?:cut -d\S*(?: [''"])? -f ?1|awk ''\{ *print \$1 *\}'')(?: /proc/uptime)?{end}'
    fields: ['^{seconds}$']
  - keywords: [uptime]
    command: '{start}uptime *\|[^;&]*$'
    fields: ['^ ?{time_of_day}(?: up +{uptime})?$', '^(?: *load average:)? ?{gauge}, {gauge}, {gauge}$']
  - keywords: [dd]
    fields: ['^\d+ bytes .*copied, {transfer_rate}$']
  - keywords: [times]
    fields: ['^0m{gauge}s 0m{gauge}s$']
  - keywords: [time]
    fields: ['^(?:real|user|sys)[\t ]{duration}$']

  # Logins.
  - keywords: [w]
    fields: ['^\S+ +{terminal} +\S+ +(?:{time_of_day}|\w+) +{duration} +{duration} +{duration} ']
  - keywords: [who]
    fields: ['^\S+ +[-+]? *{terminal} +{file_time}']
  - keywords: [last]
    fields:
      - '^\S+ +{terminal} +\S+ +[A-Z][a-z]{2} {file_time}(?: - {time_of_day})? '
      - '^wtmp begins {date}$'
  - keywords: [env, printenv, set, export]
    fields: ['^(?:declare -x )?SSH_(?:CLIENT|CONNECTION)=\S+ {client_port} ']
  - keywords: [SSH_CLIENT, SSH_CONNECTION]
    fields: ['^\d+(?:\.\d+){3} {client_port} (?:\S+ )?\d+$']

  # Memory, load and disk. Totals are fixed.
  - keywords: [free]
    fields: ['^(?:Mem|Swap|Total): +\S+ +{gauge...}$']
  - keywords: [free]
    command: '{start}free(?: +-\w+)*(?: *\| *grep +\S+)? *\| *awk +''(?:/\S+/|NR *== *\d)? *\{ *print +\$2{awk_gauges}+ *\}''{end}'
    fields: ['^\d\S* {gauge...}$']
  - keywords: [free]
    command: '{start}free(?: +-\w+)*(?: *\| *grep +\S+)? *\| *awk +''(?:/\S+/|NR *== *\d)? *\{ *print{awk_gauges}+ *\}''{end}'
    fields: ['^{gauge...}$']
  - keywords: [/proc/meminfo]
    fields:
      - '^(?:Mem(?:Free|Available)|Buffers|(?:Swap)?Cached|(?:Active|Inactive)(?:\(\w+\))?|Unevictable|Mlocked|SwapFree|Zswap(?:ped)?): +{gauge} kB$'
      - '^(?:Dirty|Writeback(?:Tmp)?|Anon(?:Huge)?Pages|Mapped|Shmem\w*|[KS]Reclaimable|Slab|SUnreclaim|KernelStack|(?:Sec)?PageTables): +{gauge} kB$'
      - '^(?:Committed_AS|VmallocUsed|Percpu|File(?:HugePages|PmdMapped)|CmaFree|DirectMap\w+): +{gauge} kB$'
  - keywords: [/proc/meminfo]
    command: '{start}(?:grep Mem(?:Free|Available) /proc/meminfo|cat /proc/meminfo *\| *grep Mem(?:Free|Available)) *\| *awk +''\{ *print +\$2 *\}''{end}'
    fields: ['^{gauge}$']
  - keywords: [/proc/loadavg]
    fields: ['^{gauge} {gauge} {gauge} {gauge}/{gauge} {gauge}$']
  - keywords: [/proc/cpuinfo, lscpu]
    fields: ['^(?:cpu MHz\s*|CPU MHz| *CPU\(s\) scaling MHz): +{gauge}$']
  - keywords: [/proc/stat]
    fields: ['^(?:cpu\d*|intr|ctxt|processes|procs_running|procs_blocked|softirq) +{gauge...}$']
  - keywords: [vmstat]
    command: '{start}vmstat(?: +(?:\d+|-[aw]))*{end}'
    fields: ['^ *{gauge...}$']
  - keywords: [vmstat]
    fields: ['^ *{gauge} (?:K (?:used|active|inactive|free|buffer|swap) \w+|.* cpu ticks|pages \w+ (?:in|out)|interrupts|CPU context switches|forks)$']
  - keywords: [/proc/meminfo]
    command: '{start}awk +''/\^?Mem(?:Free|Available):?/ *\{ *print +\$2 *\}'' /proc/meminfo{end}'
    fields: ['^{gauge}$']
  - keywords: [/proc/loadavg]
    command: '{start}(?:cat /proc/loadavg *\| *(?:cut|awk) [^;|&/]*|(?:cut|awk) [^;|&/]*/proc/loadavg){end}'
    fields: ['^{gauge...}$']
  # Kernel counters.
  - keywords: [/proc/vmstat, /proc/interrupts, /proc/softirqs, /proc/diskstats, /io]
    command: '{start}(?:cat|head|tail)(?: +-?n? ?\d+)? /proc/(?:vmstat|interrupts|softirqs|diskstats|self/io){end}'
    fields: ['^ *\d+ +\d+ [a-z][\w-]* {gauge...}$', '^[a-z]\w* {gauge}$', '^ *\w+: +{gauge...}(?:  |$)']
  - keywords: [file-nr]
    fields: ['^{gauge}\t0\t\d+$']
  - keywords: [/proc/pressure/]
    fields: ['^(?:some|full) avg10={gauge} avg60={gauge} avg300={gauge} total={gauge}$']
  - keywords: [df]
    fields: ['^\S+ +(?:[a-z]\S* +)?\d\S* +{gauge} +{gauge} +{gauge} /']
    auto_width: true

  # Processes. PID columns are right-aligned.
  - keywords: [ps]
    fields:
      - '^\S+ +{pid} +{gauge} +{gauge} +{gauge} +{gauge} {terminal} +(?:{process_state}|[A-Zt])\S* +(?:{time_of_day}|\w+) +{duration} '
      - '^\S+ +{pid} +{pid} +{gauge} (?:{time_of_day}|\w+) {terminal} +{duration} '
      # The formats -F, -l and j.
      - '^\S+ +{pid} +{pid} +{gauge} +{gauge} +{gauge} +{gauge} (?:{time_of_day}|\w+) {terminal} +{duration} '
      - '^\d (?:{process_state}|[A-Zt]) +\d+ +{pid} +{pid} +{gauge} +\d+ +-?\d+ - *{gauge} \S+ +{terminal} +{duration} '
      - '^ *{pid} +{pid} +{pid} +{pid} {terminal} +(?:-1|{pid}) (?:{process_state}|[A-Zt])\S* +\d+ +{duration} '
      - '^ *{pid} {terminal} +(?:(?:{process_state}|[A-Zt])\S* +)?{duration} '
    right_aligned: true
  - keywords: [ps]
    command: '{start}ps(?: +-[eA]| +-?ax?| +-p *[\w$!,]+)* +-?[eAax]*o *p?pid=?(?:,[\w%=,]+)?(?: +-p *[\w$!,]+)?{end}'
    fields: ['^ *{pid}(?: |$)']
    right_aligned: true
  - keywords: [ps]
    command: '{start}ps(?: +-[eA]| +-?ax?| +-p *[\w$!,]+)* +-?[eAax]*o *p?pid=?,p?pid=?(?:,[\w%=,]+)?(?: +-p *[\w$!,]+)?{end}'
    fields: ['^ *\d+ +{pid}(?: |$)']
    right_aligned: true
  - keywords: [ps]
    command: '{start}ps +-?[eAax]*o *user,pid(?:,ppid)?,(?:comm|cmd|args|command){end}'
    fields: ['^\S+ +{pid...} ']
    right_aligned: true
  - keywords: [ps]
    command: '{start}ps +-?[eAax]*o *pid(?:,(?:rss|vsz|[p%]cpu|[p%]mem))+,(?:comm|cmd|args|command){end}'
    fields: ['^ *\d+ +{gauge...} ']
  - keywords: [ps, jobs]
    command: '{start}(?:jobs -p|ps +(?:aux|-ef)(?: *\| *grep{arguments})* *\| *awk +''\{ *print +\$2 *\}''){end}'
    fields: ['^{pid}$']
  - keywords: [$$, $!, $PPID, $BASHPID]
    command: '{start}{wordy}(?:(?:ba)?sh -c '')?(?:echo|printf [''"]%[ds]\\n[''"])(?: +{pid_variable})+''? *(?:;|&&|$)\s*{wordy}$'
    fields: ['^{pid...}$']
  - keywords: [ldd, /maps]
    fields: ['^\t.* \(0x0000{memory_address}\)$', '^{memory_address}-{memory_address} [-r][-w][-x][ps] ']
  - keywords: [top]
    fields:
      - '^Tasks: +\d+ total, +{gauge} running, +{gauge} sleeping,'
      - '^%Cpu\S* *: *{gauge} us, *{gauge} sy, *{gauge} ni, *{gauge} id, *{gauge} wa, *{gauge} hi, *{gauge} si, *{gauge} st'
      - '^[KMG]iB Mem : *\S+.total, *{gauge} free, *{gauge} used, *{gauge} buff/cache'
      - '^[KMG]iB Swap: *\S+.total, *{gauge} free, *{gauge} used\. *{gauge} avail Mem'
      - '^ *{pid} \S+ +\S+ +-?\d+ +{gauge} +{gauge} +{gauge} (?:{process_state}|[A-Zt]) +{gauge} +{gauge} +{duration} '
    unordered_rows: '^ *\d+ \S+ +\S+ +-?\d+(?: +\S+){3} [A-Zt](?: +[\d.]+){2} +\d+:\d\d'
    right_aligned: true
  - keywords: [$$, $!, $PPID, $BASHPID]
    command: '{start}echo {label}(?:\$(?:[$!]|PPID\b|BASHPID\b){label})+{end}'
    fields: ['^\D*{pid}(?:\D+{pid})?(?:\D*[^\d ])?$']
  - keywords: [pgrep, pidof]
    command: '{start}(?:pgrep(?: +-[aflnox]+)*|pidof(?: +-[sx])*)(?: +[\w"''./][\w"''./-]*)+{end}'
    fields: ['^{pid...}$', '^{pid} \D']
  - keywords: [readlink]
    command: '{start}readlink /proc/self{end}'
    fields: ['^{pid}$']
  - keywords: ['&']
    fields: ['^\[\d+\] {pid}$']
  - keywords: [jobs]
    fields: ['^\[\d+\][-+ ] +{pid} [A-Z]']
  - keywords: [/proc/]
    fields:
      - '^(?:Tgid|Pid|PPid|NS(?:tgid|pid|pgid|sid)):\t{pid}$'
      - '^(?:Vm(?:Peak|Size|HWM|RSS|Data|PTE)|Rss\w+):\t *{gauge} kB$'
      - '^SigQ:\t{gauge}/'
      - '^(?:non)?voluntary_ctxt_switches:\t{gauge}$'
      - '^{mode} .*(?: /proc/| /proc/self -> ){pid}(?:/|$)'
      - '^{mode} .* -> ''?(?:pipe|socket):\[{inode}\]''?$'
    input: ['/proc/{pid}\b']
    references: ['^{pid} \(.*\) [A-Zt] {pid} {pid} {pid} ']
  - keywords: [/proc]
    command: '\bls(?: +-\w+)* +/proc/?(?:$|[ ;|&])'
    references: ['^\s*{pid...}(?:\s+[a-z]|$)', '^dr-xr-xr-x .* {pid}$']
  - keywords: [/proc]
    command: '{start}ls +/proc/?{end}'
    fields: ['^{pid}$']
  - keywords: [/statm]
    command: '{start}cat /proc/\S+/statm{end}'
    fields: ['^{gauge...}$']
  - keywords: [$, pgrep, pidof, pstree, jobs, lsof, fuser]
    command: '\b(?:echo|printf)\b[^;|&]*\$\{?(?:[$!]|PPID|BASHPID)|\b(?:pgrep|pidof|pstree|jobs|lsof|fuser)\b'
    references: ['\b{pid}\b']
  # A variable can hold a PID or a random number, unless the line also counts.
  - keywords: [$]
    command: '\b(?:echo|printf)\b[^;|&]*\$\{?[A-Za-z_]'
    except: '\b(?:seq|shuf)\b|\{\d+\.\.\d+\}|\bfor *\(\('
    except_variables: '^"?\$\(\(|^"?\$\{#|\b(?:wc|expr|stat|du|nproc|p?grep -c)\b[^|]*$'
    references: ['\b{pid}\b', '{random}\b']
  - keywords: [$$, $!]
    references: ['/[\w./-]*?{pid}\b']
  - keywords: [env, printenv, set, export]
    references: ['^(?:declare -x )?\w+="?{pid}"?$', '^(?:declare -x )?\w+="?{random}"?$']
  - keywords: [printenv]
    command: '{start}printenv{arguments}{end}'
    references: ['^{pid}$', '^{random}$']
  - keywords: [test, '[']
    input: ['{variable_comparison}{pid}\b', '{variable_comparison}{random}\b']
  - keywords: [kill, wait, disown, renice]
    input:
      - '\bkill(?: +-[sn] +\w+| +-[\w-]+)* +["'']?{pid...}\b'
      - '\bkill(?: +-[\w-]+)+ +-{pid}\b'
      - '(?:^|[;&|({!"''`]|\b(?:if|then|else|do|while|until|time|builtin|command) )\s*(?:wait|disown)(?: +-[a-z])* +{pid...}\b'
      - '\brenice +(?:-n +)?[-+]?\d+ +(?:-p +)?{pid...}\b'
    references: ['kill: \(-?{pid}\)', 'wait: pid {pid} ', '^{pid} \(process ID\)', ': line \d+: +{pid} [A-Z]']
  - keywords: [ps]
    input: ['\bps(?: +-?[a-tv-zA-FH-T]+)* +{pid...}\b', '\bps\b[^;&]*\| *e?grep(?: +-[iwvE]+)* +["'']?{pid}\b']
  - keywords: [ps]
    command: '\bps\b[^;|&]*(?:\b(?:p?pid|pgid|sid)\b| -?[aefx]*[lj]\b)'
    references: ['(?:^| ){pid...}(?: |$)']
  - keywords: [ps, top, lsof, strace, ltrace, gdb, pgrep, pkill, pstree, ionice, taskset, prlimit, tail]
    input: ['\b(?:ps|top|lsof|[sl]trace|gdb|pgrep|pkill|pstree|ionice|taskset|prlimit|tail)\b[^;|&]* (?:-[a-zA-Z]*[pPq]|--p?pid)[ =]*{pid...}\b']
  - keywords: [pstree, pmap, pwdx]
    input: ['\b(?:pstree|pmap|pwdx)(?: +-\w+)* +{pid...}\b']
  - keywords: [kill, wait, ps, /proc/, pid]
    input: ['(?:^|[;&]|\bexport) *\w+=["'']?{pid}["'']? *(?:;|&&|$)']

  # Files.
  - keywords: [ls, ll, dir, find]
    fields:
      - '(?:^| ){mode} +\d+ .*?\d[KMGT]? {file_time} '
      # The link count of /proc follows the number of processes.
      - '^dr-xr-xr-x +{gauge} \S+ +\S+ +0 .* /?proc/?$'
    auto_width: true
  - keywords: [ls]
    command: '\bls\b[^;|&]* -[a-zA-Z]*i'
    fields: ['^ *{inode} {mode} ']
    references: ['^ *{inode} \S']
  - keywords: [stat]
    fields:
      - '^(?:Access|Modify|Change| Birth): {file_time} [+-]\d{4}$'
      - '^Device: (?:0,{anonymous_device}|\S+)\tInode: {inode} +Links:'
  - keywords: [stat]
    command: '{start}stat +(?:-c *|--format=)["'']?%[WXYZ]["'']?{arguments}{end}'
    fields: ['^{file_epoch}$']
  - keywords: ['%i']
    references: ['\b{inode}\b']
  - keywords: [-inum]
    input: ['-inum +{inode}\b']

  # Random values.
  - keywords: [mktemp]
    fields: ['/tmp\.{temp_name}\b']
  - keywords: [mktemp]
    command: '{start}mktemp{arguments}[ ./_-]X{6,}{end}'
    fields: ['^(?:\S*[./_-])?{temp_name}$']
  - keywords: [mktemp]
    command: '{start}mktemp{arguments}[ ./_-]X{6,}\.\w{1,5}{end}'
    fields: ['^(?:\S*[./_-])?{temp_name}\.\w{1,5}$']
  - keywords: [/dev/urandom, openssl]
    command: '^\s*(?:head -c ?\d+ /dev/urandom *\| *(?:base64|md5sum|sha\d+sum|xxd -p|od -An -tx1)|openssl rand -(?:hex|base64) \d+){end}'
    fields: ['^ ?{random_text}(?:=*|  -)$']
  - keywords: [$RANDOM]
    command: '^\s*(?:echo \$RANDOM *(?:;|&&|$)\s*)+$'
    fields: ['^{random}$']
    transient: true
  - keywords: [random/uuid, uuidgen]
    except: 'boot_id|machine-id|product_uuid|blkid|lsblk|findmnt|by-uuid|fstab|random/\*'
    fields: ['^(?:\w+[=:] ?)?{uuid}$']
  - keywords: [$RANDOM]
    command: '^\s*echo {label}(?:\$RANDOM\b{label})+{end}'
    fields: ['^\D*{random...}(?:\D*[^\d ])?$']
    transient: true
  # A file name that was built from $RANDOM.
  - keywords: [/tmp/, /dev/shm/]
    input: ['/(?:tmp|shm)/[A-Za-z._/-]*{random}\b']
  - keywords: [ls, cd, cat, rm, cp, mv, chmod, stat, sh, bash, ./]
    command: '[A-Za-z._-]\d'
    input: ['(?:^| )[./]*[A-Za-z_][A-Za-z._/-]*{random}(?:\.\w+)?(?:$|[ ;/])']
  - keywords: [ls, find, pwd, cd]
    references: ['/(?:tmp|shm)/[A-Za-z._/-]*{random}\b', '(?:^| )[A-Za-z._-]+{random}(?:\.\w+)?(?:  |$)']

  # Network. The order of sockets follows a kernel hash table.
  - keywords: [netstat]
    fields:
      - '^tcp6? +{gauge} +{gauge} \S+:(?:{client_port}|\w+) +\S+:(?:{client_port}|\w+) +[A-Z_12]+(?: +{pid}/)?'
      - '^(?:tcp|udp)6? .* {pid}/'
      - '^unix +\d+ +\[.*\] +[A-Z]+ +(?:[A-Z]+ +)?{inode}(?: +{pid}/)?'
    unordered_rows: '^(?:tcp6?|udp6?|unix) '
  - keywords: [ss]
    fields:
      - '^(?:tcp +)?(?:ESTAB|TIME-WAIT|CLOSE-WAIT|FIN-WAIT-\d) +{gauge} +{gauge} +\S+:(?:{client_port}|\w+) +\S+:(?:{client_port}|\w+)'
      - '^u_\w+ +[A-Z]+ +\d+ +\d+ +\S+ {inode} +\S+ {inode}'
      - '",pid={pid},fd='
    unordered_rows: '^(?:\w+ +)?(?:LISTEN|UNCONN|ESTAB|[A-Z]+-WAIT\S*) '
    auto_width: true
  - keywords: [ss, sockstat]
    fields:
      - '^(?:Total:|sockets: used) {gauge}$'
      - '^TCP: +{gauge} \(estab \d+, closed {gauge}, orphaned {gauge}, timewait {gauge}\)$'
      - '^(?:TCP|UDP): inuse \d+ (?:orphan {gauge} tw {gauge} alloc {gauge} )?mem {gauge}$'
  - keywords: [ping]
    fields: [' ttl=\d+ time={gauge} ms$', ' packet loss, time {gauge}ms$', '^rtt \S+ = {gauge}/{gauge}/{gauge}/{gauge} ms$']
  - keywords: [ifconfig]
    fields: ['^ +[RT]X packets {gauge}  bytes {gauge} \({byte_size}\)$']
  - keywords: [/proc/net/dev]
    command: '{start}cat /proc/net/dev{end}'
    fields: ['^ *[\w.-]+: *{gauge...}$']
  - keywords: [ip]
    fields: ['^ +valid_lft {gauge}sec preferred_lft {gauge}sec$']
  - keywords: [ip]
    command: '{start}ip -s{arguments}{end}'
    fields: ['^ +{gauge...} *$']
