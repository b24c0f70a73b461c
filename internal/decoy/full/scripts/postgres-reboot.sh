# shellcheck disable=SC2154 # postgres-client.sh sets those variables.
# A recovery replaces each unlogged table with its initialization fork.
if ! $HAS_UNLOGGED_DUMP && has_unlogged_table && [[ $("${PROGRAM%/*}/pg_controldata" "$data") != *$' shut down\n'* ]]; then
	echo 'the server was killed, and an unlogged table has lost its rows' >&2
	exit 1
fi
copy_configuration
