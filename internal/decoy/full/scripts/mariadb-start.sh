# shellcheck disable=SC2154 # mariadb-client.sh sets that variable.
# The log is discarded after the start, because it would name one session's source to the next.
# Parsing the public certificate authorities, which sign no client's certificate, would take a third of the start.
# The visit may have removed any program or directory that a running server does not need.
options=(--defaults-file=/var/lib/mysql/my.cnf)
[[ -w /run/mysqld ]] || options+=("${socket_options[@]}" --pid-file=/var/lib/mysql/mysqld.pid)
[[ -w /tmp ]] || options+=(--tmpdir=/dev/shm)
export -n PROGRAM PORT AUTHORIZED_KEY HOME USER PWD SHLVL
while read -r line; do
	echo "$line"
	[[ $line != *'ready for connections'* ]] || exit 0
done < <(SSL_CERT_FILE=/dev/null exec "$PROGRAM" "${options[@]}" 2>&1)
exit 1
