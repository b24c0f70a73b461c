if ! has_dump && list_memory_tables | grep --null-data --max-count=1 . >&2; then
	echo ': this MEMORY table has lost its rows' >&2
	exit 1
fi
