# shellcheck disable=SC2154 # postgres-client.sh sets those variables.
# A recovery would empty an unlogged table, which has an initialization fork.
[[ -z $(find -L "$data"/{base,pg_tblspc} -name '*_init' -print -quit) ]] || echo stop
