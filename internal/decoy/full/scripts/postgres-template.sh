# shellcheck disable=SC2154 # postgres-client.sh sets those variables.
# Writes a PostgreSQL data directory at Debian's path. Every slot gets a copy in
# memory, so it has small WAL segments and small buffers.
bin=${PROGRAM%/*}
{
	"$bin/initdb" --pgdata="$data" --auth-local=peer --auth-host=scram-sha-256 --locale=C.UTF-8 --wal-segsize=1 --no-sync
	# SCRAM cannot bind a channel to an Ed25519 certificate.
	OPENSSL_CONF=/dev/null openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -subj /CN=localhost -keyout "$data/server.key" -out "$data/server.crt"
	cat >>"$data/postgresql.conf" <<-END
		cluster_name = '${version##*/}/main'
		listen_addresses = '*'
		ssl = on
		shared_buffers = 16MB
		max_wal_size = 32MB
		min_wal_size = 2MB
	END
	# The proxy has authenticated each remote client. On the socket, root may also be the role postgres.
	echo 'host all all all trust' >>"$data/pg_hba.conf"
	sed -i 's/^local  *all .*peer$/& map=local/' "$data/pg_hba.conf"
	printf '%s\n' 'local root postgres' 'local /^(.*)$ \1' >>"$data/pg_ident.conf"
	"$PROGRAM" --single -D "$data" -c exit_on_error=on postgres <<<'CREATE DATABASE scratch STRATEGY file_copy'
	# Otherwise autovacuum repeats this work in every slot.
	for database in template1 postgres scratch; do
		"$PROGRAM" --single -D "$data" -c exit_on_error=on $database <<<'VACUUM ANALYZE'
	done
	"$bin/pg_ctl" start --pgdata="$data" --options='-c autovacuum=off'
	# This is a secret of no known password, as from formatUnknownSecret.
	keys=$(openssl rand -base64 32):$(openssl rand -base64 32)
	run_sql "ALTER ROLE postgres PASSWORD 'SCRAM-SHA-256\$4096:$(printf %s "$keys" | openssl md5 -binary | base64)\$$keys'"
	"$bin/psql" --command='SELECT 1' --command='\connect scratch' postgres
	mkdir "$data/../.cache"
	(cd "$data" && cp --parents global/pg_internal.init base/*/pg_internal.init ../.cache)
	"$bin/pg_ctl" stop --pgdata="$data"
	"$bin/pg_resetwal" "$data"
	copy_configuration
} >/dev/null
tar --create --directory=/ var/lib/postgresql
