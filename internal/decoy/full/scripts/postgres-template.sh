# shellcheck disable=SC2154 # postgres-client.sh sets those variables.
# Writes a PostgreSQL data directory at Debian's path. Every slot gets a copy in
# memory, so it has small WAL segments and small buffers.
bin=${PROGRAM%/*}
{
	"$bin/initdb" --pgdata="$data" --auth=trust --locale=C.UTF-8 --wal-segsize=1 --no-sync
	OPENSSL_CONF=/dev/null openssl req -x509 -newkey ed25519 -noenc -subj /CN=localhost -keyout "$data/server.key" -out "$data/server.crt"
	cat >>"$data/postgresql.conf" <<-END
		cluster_name = '${version##*/}/main'
		listen_addresses = '*'
		ssl = on
		shared_buffers = 16MB
		max_wal_size = 32MB
		min_wal_size = 2MB
	END
	echo 'host all all all trust' >>"$data/pg_hba.conf"
	"$PROGRAM" --single -D "$data" -c exit_on_error=on postgres <<<'CREATE DATABASE scratch STRATEGY file_copy'
	# Otherwise autovacuum repeats this work in every slot.
	for database in template1 postgres scratch; do
		"$PROGRAM" --single -D "$data" -c exit_on_error=on $database <<<'VACUUM ANALYZE'
	done
	"$bin/pg_ctl" start --pgdata="$data" --options='-c autovacuum=off'
	LOGIN_USER=postgres run_sql "SELECT format('ALTER ROLE postgres PASSWORD %L', $(select_initial_secret)) \gexec"
	"$bin/psql" --command='SELECT 1' --command='\connect scratch' postgres
	mkdir "$data/../.cache"
	(cd "$data" && cp --parents global/pg_internal.init base/*/pg_internal.init ../.cache)
	"$bin/pg_ctl" stop --pgdata="$data"
	"$bin/pg_resetwal" "$data"
	copy_configuration
} >/dev/null
tar --create --directory=/ var/lib/postgresql
