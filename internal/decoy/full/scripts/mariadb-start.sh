# The log is discarded after the start, because it would name one session's source to the next.
# Parsing the public certificate authorities, which sign no client's certificate, would take a third of the start.
while read -r line; do
	echo "$line"
	[[ $line != *'ready for connections'* ]] || exit 0
done < <(exec env --ignore-environment PATH="$PATH" SSL_CERT_FILE=/dev/null "$PROGRAM" --defaults-file=/var/lib/mysql/my.cnf 2>&1)
exit 1
