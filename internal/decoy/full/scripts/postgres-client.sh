# These override the defaults that the visit has given a role or a database.
export PGOPTIONS='--role=none --search_path=pg_catalog --statement_timeout=0 --idle_session_timeout=0
	--default_transaction_read_only=off --session_preload_libraries= --local_preload_libraries='
# The visit may have removed a database.
run_sql() {
	for database in postgres template1 scratch; do
		"${PROGRAM%/*}/psql" --no-psqlrc --no-align --tuples-only --set=ON_ERROR_STOP=1 --username=postgres --dbname=$database <<<"$1" && return
	done
	return 1
}
version=${PROGRAM%/bin/postgres}
data=/var/lib/postgresql/${version##*/}/main
# shellcheck disable=SC2034 # The other scripts use it.
log=/var/log/postgresql/postgresql-${version##*/}-main.log
# boot_copies has the configuration_files as of the machine's boot. A slot of release 8d213c5 lacks it.
configuration_files=(postgresql.conf postgresql.auto.conf pg_hba.conf pg_ident.conf server.key server.crt PG_VERSION)
boot_copies=$data/pg_stat_tmp/.boot
copy_configuration() {
	local name
	rm -rf "$boot_copies"
	mkdir -p "$boot_copies"
	for name in "${configuration_files[@]}"; do
		[[ ! -f $data/$name ]] || cp -p "$data/$name" "$boot_copies"
	done
}
# has_unlogged_table finds an initialization fork. It runs no program, since one that the visit has removed would find none.
has_unlogged_table() { compgen -G "$data/base/*/*_init" >/dev/null || compgen -G "$data/pg_tblspc/*/*/*/*_init" >/dev/null; }
# The visit may have removed the directory of the socket. The machine's scripts then use an abstract one.
[[ -w /var/run/postgresql ]] || export PGHOST=@postgresql
# exec_server runs no other program, since the visit may have removed it.
exec_server() {
	export -n PGOPTIONS PGHOST PROGRAM PORT AUTHORIZED_KEY HOME USER PWD SHLVL
	LANG=C.UTF-8 exec "$PROGRAM" -D "$data" ${PGHOST:+-k "$PGHOST"}
}
