#!/bin/bash
files=/usr/lib/systemd/systemd-unit-files
state=/run/systemd/units
declare -A daemons=([cron]=468 [dbus]=469 [getty@tty1]=502 [ssh]=517 [systemd-journald]=214 [systemd-logind]=473 [systemd-timesyncd]=389 [systemd-udevd]=241)
base=$(pgrep -ox cron)
[[ -s $state/.base ]] && read -r base <$state/.base
for name in "${!daemons[@]}"; do daemons[$name]=$((${daemons[$name]} + ${base:-468} - 468)); done
declare -A databases=([mariadb]=mariadbd [postgresql]=postgres [postgresql@15-main]=postgres)
declare -A data=([mariadbd]=/var/lib/mysql/mysql [postgres]=/var/lib/postgresql/15/main) ports=([mariadbd]=3306 [postgres]=5432)
finished=' ifupdown-pre kmod-static-nodes networking systemd-journal-flush systemd-modules-load systemd-random-seed systemd-remount-fs systemd-sysctl systemd-sysusers systemd-tmpfiles-setup systemd-udev-trigger systemd-update-utmp systemd-user-sessions '

case ${0##*/} in
runlevel) echo 'N 5'; exit ;;
halt | poweroff | reboot | shutdown) set -- reboot ;;
esac
arguments=("$@") operands=() properties=''
while (($#)); do
	case $1 in
	--version | -h | --help) exec -a systemctl $files "$1" ;;
	--user) echo 'Failed to connect to bus: No medium found' >&2; exit 1 ;;
	-q | --quiet) exec >/dev/null ;;
	--now) now=1 ;;
	--value) value_only=1 ;;
	--no-legend) no_legend=1 ;;
	--failed) filter=failed ;;
	--state=*) filter=${1#*=} ;;
	--state) filter=$2; shift ;;
	--property=*) properties+=,${1#*=} ;;
	-p | --property) properties+=,$2; shift ;;
	-t | --type | -n | --lines) shift ;;
	-*) ;;
	*) operands+=("$1") ;;
	esac
	shift
done
verb=${operands[0]:-list-units}
set -- "${operands[@]:1}"

read_setting() { sed -n "s/^$1 *= *//p" "${path:-/dev/null}" | tail -n 1; }
read_description() { read_setting Description | sed 's/%I/tty1/; s/%i/15-main/'; }

load_unit() {
	name=${1%.service} path='' pid='' active=inactive sub=dead since=/run/systemd/session
	[[ $name == sshd ]] && name=ssh
	[[ $name == mysql?(d) ]] && name=mariadb
	unit=$name
	[[ $unit == *.@(timer|socket|target|path|mount) ]] || unit+=.service
	for candidate in {/lib,/usr/local/lib,/run,/etc}/systemd/system/{"${unit/@*./@.}","$unit"}; do
		[[ -f $candidate ]] && path=$candidate
	done
	if [[ -f $state/$unit ]]; then
		read -r pid <"$state/$unit"
		since=$state/$unit
		[[ $pid == 0 || -d /proc/${pid:-0} ]] || pid=''
	else
		pid=${daemons[$name]}
		[[ $finished == *" $name "* ]] && pid=0
	fi
	server=${databases[${name:-_}]}
	if [[ $server ]] && { server_pid=$(pgrep -ox "$server") || [[ -d ${data[$server]} ]]; }; then
		pid=$server_pid
		[[ $name == postgresql && $pid ]] && pid=0
	else
		server=''
	fi
	[[ $pid ]] && active=active sub=running
	[[ $pid == 0 ]] && sub=exited
	[[ $path ]]
}

# print_sshd_config PATH DEPTH expands each Include.
print_sshd_config() {
	local keyword value pattern file has_match=''
	[[ -f $1 ]] && (($2 < 4)) || return 0
	while read -r keyword value || [[ $keyword ]]; do
		case ${keyword,,} in
		'' | '#'*) continue ;;
		match) has_match=1 ;;
		include)
			for pattern in $value; do
				[[ $pattern == /* ]] || pattern=/etc/ssh/$pattern
				for file in $pattern; do print_sshd_config "$file" $(($2 + 1)); done
			done
			continue ;;
		esac
		echo "$keyword $value"
	done <"$1"
	[[ $2 == 0 || -z $has_match ]] || echo 'Match all'
}

run_as() { env -i -C / PATH=/usr/sbin:/usr/bin LANG=C.UTF-8 setpriv --reuid "$1" --regid "$1" --init-groups "${@:2}" </dev/null &>/dev/null; }

# signal_server connects first, after which the server has all of its processes.
signal_server() {
	(: <"/dev/tcp/127.0.0.1/${ports[$server]}") 2>/dev/null
	server_pid=$(pgrep -ox "$server") && kill "-$1" "$server_pid"
}

start_server() {
	local file
	if [[ $server == postgres ]]; then
		rm -f "${data[postgres]}"/pg_stat_tmp/.boot/reloaded
		for file in "${data[postgres]}"/pg_stat_tmp/.boot/*; do cp -p "${data[postgres]}/${file##*/}" "$file" 2>/dev/null; done
		run_as postgres /usr/lib/postgresql/15/bin/pg_ctl start -D "${data[postgres]}" -l /var/log/postgresql/postgresql-15-main.log
	else
		rm -f /run/mysqld/mysqld.pid
		run_as mysql setsid --fork /usr/sbin/mariadbd --defaults-file=/var/lib/mysql/my.cnf
		while sleep 0.05; [[ ! -s /run/mysqld/mysqld.pid ]]; do pgrep -x mariadbd >/dev/null || return; done
	fi
}

start_unit() {
	[[ $pid ]] && return
	if [[ $server ]]; then
		touch "$state/${unit/#postgresql.service/postgresql@15-main.service}"
		start_server && return
		printf '%s\n' "Job for $unit failed because the control process exited with error code." \
			"See \"systemctl status $unit\" and \"journalctl -xeu $unit\" for details." >&2
		status=1
		return
	fi
	pid=${daemons[$name]:-0}
	local command user directory
	command=$(read_setting ExecStart) user=$(read_setting User) directory=$(read_setting WorkingDirectory)
	if [[ $pid == 0 && $command ]]; then
		local prefix=()
		[[ ${user:-root} == root ]] || prefix=(setpriv --reuid "$user" --regid "$(id -g "$user")" --init-groups)
		env -i -C "${directory:-/}" PATH=/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin \
			setsid "${prefix[@]}" sh -c "exec ${command#[-+!]}" </dev/null &>/dev/null &
		[[ $(read_setting RemainAfterExit) == @(yes|true|on) || $(read_setting Type) == forking ]] || pid=$!
	fi
	{ echo "$pid"; [[ $name != ssh ]] || print_sshd_config /etc/ssh/sshd_config 0; } >"$state/$unit"
}

stop_unit() {
	if [[ $server && $pid ]]; then
		signal_server "$([[ $server == postgres ]] && echo INT || echo TERM)" && timeout 90 tail --pid="$server_pid" --sleep-interval=0.01 -f /dev/null
	elif [[ $sub == running ]]; then
		kill "$pid" 2>/dev/null
	fi
	pid=''
	echo >"$state/$unit"
	echo "$base" >$state/.base # cron may be the unit
}

print_status() {
	local mark='*' age
	[[ ${LC_ALL:-$LANG} == *[Uu][Tt][Ff]* || -z ${LC_ALL:-$LANG} ]] && { [[ $pid ]] && mark=● || mark=○; }
	echo "$mark $unit - $(read_description)"
	echo "     Loaded: loaded ($path; $($files --root=/ is-enabled "$unit" 2>/dev/null); preset: enabled)"
	[[ $pid ]] || { echo '     Active: inactive (dead)'; return 3; }
	age=$((EPOCHSECONDS - $(stat -c %Y "$since")))
	if ((age >= 5259600)); then age="$((age / 2629800)) months $((age % 2629800 / 86400)) days"
	elif ((age >= 2629800)); then age="1 month $((age % 2629800 / 86400)) days"
	elif ((age >= 1209600)); then age="$((age / 604800)) weeks $((age % 604800 / 86400)) days"
	elif ((age >= 604800)); then age="1 week $((age % 604800 / 86400)) days"
	elif ((age >= 172800)); then age="$((age / 86400)) days"
	elif ((age >= 60)); then age="$((age / 60))min"
	else age=${age}s; fi
	echo "     Active: active ($sub) since $(date -r "$since" '+%a %F %T %Z'); $age ago"
	read_setting Documentation | sed 's/ /\n             /g; s/^/       Docs: /'
	[[ $sub == running ]] || return 0
	echo "   Main PID: $pid ($(ps -o comm= -p "$pid"))"
	echo '      Tasks: 1 (limit: 4644)'
	ps -o rss= -p "$pid" | awk '{ printf "     Memory: %.1fM\n        CPU: %dms\n", $1 / 2048, $1 / 17 }'
	echo "     CGroup: /system.slice/$unit"
	echo "             └─$pid $(ps -o args= -p "$pid")"
}

list_units() {
	local count=0 format='  %-34s %-6s %-6s %-7s %s\n' entry
	[[ $no_legend ]] || printf "$format" UNIT LOAD ACTIVE SUB DESCRIPTION
	for entry in $({ printf '%s\n' "${!daemons[@]}" "${!databases[@]}" $finished; ls $state; } | sed 's/\.service$//' | sort -u); do
		load_unit "$entry" && [[ $pid && ${filter:-active} == @(active|loaded|$sub) ]] || continue
		printf "$format" "$unit" loaded active $sub "$(read_description)"
		((++count))
	done
	[[ $no_legend ]] && return
	((count)) && printf '\n%s\n%s\n%s\n' 'LOAD   = Reflects whether the unit definition was properly loaded.' \
		'ACTIVE = The high-level unit activation state, i.e. generalization of SUB.' \
		'SUB    = The low-level unit activation state, values depend on unit type.'
	echo "$count loaded units listed."
}

require_root() { ((EUID == 0)) || { echo "Failed to $1: Access denied" >&2; exit 4; }; }

status=0
case $verb in
list-units) list_units ;;
list-timers | list-sockets) echo "0 ${verb#list-} listed." ;;
is-system-running) echo running ;;
daemon-reload | daemon-reexec | reset-failed) require_root 'reload daemon' ;;
halt | poweroff | reboot) echo 'Call to Reboot failed: Connection timed out' >&2; status=1 ;;
is-active | is-failed)
	[[ $verb == is-active ]] && status=3 || status=1
	for operand; do
		load_unit "$operand"
		echo $active
		[[ $verb == "is-$active" ]] && status=0
	done ;;
status)
	(($#)) || printf '● %s\n    State: running\n     Jobs: 0 queued\n   Failed: 0 units\n    Since: %s\n' "$HOSTNAME" "$(date -r /run/systemd/session '+%a %F %T %Z')"
	for operand; do
		load_unit "$operand" || { echo "Unit $unit could not be found." >&2; status=4; continue; }
		print_status || status=$?
	done ;;
show)
	for operand; do
		load_unit "$operand" && load=loaded || load=not-found
		[[ $(read_setting ExecReload) ]] && can_reload=yes || can_reload=no
		for line in "MainPID=${pid:-0}" "Id=$unit" "Description=$(read_description)" LoadState=$load ActiveState=$active SubState=$sub CanReload=$can_reload "FragmentPath=$path"; do
			[[ -z $properties || $properties, == *",${line%%=*},"* ]] || continue
			[[ $value_only ]] && echo "${line#*=}" || echo "$line"
		done
	done ;;
start | stop | kill | restart | reload | try-restart | reload-or-restart | force-reload)
	for operand; do
		load_unit "$operand"
		require_root "$verb $unit"
		if [[ -z $path ]]; then
			[[ $verb == stop ]] && reason='not loaded' || reason='not found'
			echo "Failed to $verb $unit: Unit $unit $reason." >&2
			status=5
			continue
		fi
		[[ $verb == @(stop|kill|restart) ]] && stop_unit
		[[ $verb == *reload* && $server == postgres && $pid ]] && signal_server HUP
		[[ $verb == @(start|restart|reload-or-restart) ]] && start_unit
	done
	(exec -a systemctl pgrep -x cron >/dev/null) ;; # Under that name, it first makes the daemons' processes match their units.
*)
	for operand; do
		[[ $verb == @(enable|disable) && $operand != */* ]] && ! load_unit "$operand" || continue
		echo "Failed to $verb unit: Unit file $unit does not exist." >&2
		exit 1
	done
	for index in "${!arguments[@]}"; do [[ ${arguments[index]} == --now ]] && unset 'arguments[index]'; done
	(SYSTEMD_OFFLINE=1 exec -a systemctl $files "${arguments[@]}") || exit
	[[ $now && $verb == enable ]] && exec "$0" start "$@"
	[[ $now && $verb == @(disable|mask) ]] && exec "$0" stop "$@" ;;
esac
exit $status
