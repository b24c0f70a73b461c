# shellcheck disable=SC2154 # mariadb-client.sh sets those variables.
find_memory_tables
if ((${#definitions[@]})) && ! has_dump; then
	echo "${definitions[0]}: this MEMORY table has lost its rows" >&2
	exit 1
fi
