# shellcheck shell=sh
# Runs each line of its standard input, and stops at the first that fails. The lines call these
# functions, which need coreutils. The bytes that write_input takes follow its line.
set -e
# shellcheck disable=SC2034
newline='
'

# PATH OFFSET [OPERAND...]
write_range() {
	target=$1 offset=$2
	shift 2
	dd of="$target" bs=65536 seek="$offset" oflag=seek_bytes conv=notrunc status=none "$@"
}
# PATH OFFSET FORMAT
# shellcheck disable=SC2059
write_text() { if [ "$2" = 0 ]; then printf -- "$3" 1<>"$1"; else printf -- "$3" | write_range "$1" "$2"; fi; }
# PATH OFFSET LENGTH
write_input() { write_range "$1" "$2" count="$3" iflag=count_bytes,fullblock; }
# PATH OFFSET LENGTH SOURCE
copy_range() { write_input "$1" "$2" "$3" <"$4"; }
remove_file() { if [ -d "$1" ]; then rmdir "$1"; else rm -f "$1"; fi; }

# PATH MODE OWNER ACCESS_TIME MOD_TIME. The last three may be empty. The user may not own a parent directory.
set_attributes() {
	[ -z "$3" ] || chown "$3" "$1" || :
	chmod "$2" "$1" || :
	[ -z "$4" ] || touch -a -d "@$4" "$1" || :
	[ -z "$5" ] || touch -m -d "@$5" "$1" || :
} 2>/dev/null

# The checks come newest first. One is obsolete if a newer one names its path, or has removed a directory above it.
checked='' removed=''
is_obsolete() {
	case $checked in *"//$1//"*) return 0 ;; esac
	checked="$checked//$1//"
	while [ -n "$1" ]; do
		case $removed in *"//$1//"*) return 0 ;; esac
		set -- "${1%/*}"
	done
	return 1
}

# PATH
forget_tree() { removed="$removed//$1//"; }
expect_removal() {
	is_obsolete "$1" || [ ! -e "$1" ] || printf '%s exists, but was removed on the emulator\n' "$1"
	forget_tree "$1"
}

# PATH [SIZE [CRC-32 [MODE]]]. An empty one is not compared. The trailer of gzip starts with that checksum.
expect_file() {
	if is_obsolete "$1"; then
		return
	elif [ ! -e "$1" ]; then
		printf '%s is missing\n' "$1"
	elif [ -n "$2" ] && [ "$(stat -c %s "$1")" != "$2" ]; then
		printf '%s has %s bytes, expected %s\n' "$1" "$(stat -c %s "$1")" "$2"
	elif [ -n "$4" ] && [ "$(stat -c %a "$1")" != "$4" ]; then
		printf '%s has mode %s, expected %s\n' "$1" "$(stat -c %a "$1")" "$4"
	elif [ -n "$3" ] && [ -r "$1" ] && [ "$(gzip -1 <"$1" | tail -c 8 | od -An -N4 -tx1 | tr -d ' ')" != "$3" ]; then
		printf '%s has another content\n' "$1"
	fi
}

while IFS= read -r line; do eval "$line"; done
