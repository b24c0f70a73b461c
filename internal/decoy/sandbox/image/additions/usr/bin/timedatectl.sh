#!/bin/bash
case $1 in
'' | status | -*)
	date '+               Local time: %a %F %T %Z'
	date -u '+           Universal time: %a %F %T %Z%n                 RTC time: %a %F %T'
	date "+                Time zone: $(readlink /etc/localtime | sed 's|.*/zoneinfo/||') (%Z, %z)"
	printf '%s\n' 'System clock synchronized: yes' '              NTP service: active' '          RTC in local TZ: no' ;;
list-timezones) awk '/^Z/ { print $2 } /^L/ { print $3 }' /usr/share/zoneinfo/tzdata.zi | sort ;;
set-timezone)
	[[ -f /usr/share/zoneinfo/$2 ]] || { echo "Failed to set time zone: Invalid or not installed time zone '$2'" >&2; exit 1; }
	ln -sf "../usr/share/zoneinfo/$2" /etc/localtime ;;
set-*) echo 'Failed to set time: Automatic time synchronization is enabled' >&2; exit 1 ;;
*) echo "Unknown command verb $1." >&2; exit 1 ;;
esac
