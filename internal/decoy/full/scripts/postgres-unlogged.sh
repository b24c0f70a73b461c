# A recovery would empty an unlogged table.
! has_unlogged_table || echo stop
