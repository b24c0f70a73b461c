# Byte 3 of a definition is the table's engine, and byte 61 that of its partitions. 6 is MEMORY, and 20 partitioning.
read_byte() { od --address-radix=n --format=u1 --skip-bytes="$1" --read-bytes=1 "$2"; }
while IFS= read -r -d '' file; do
	engine=$(read_byte 3 "$file")
	((engine != 20)) || engine=$(read_byte 61 "$file")
	if ((engine == 6)); then
		echo "the MEMORY table $file has lost its rows" >&2
		exit 1
	fi
done < <(grep --files-with-matches --null --recursive --include='*.frm' -e MEMORY -e partition /var/lib/mysql)
