# shellcheck disable=SC2154 # postgres-client.sh sets those variables.
rm -f "$data"/pg_stat_tmp/.rows.*
