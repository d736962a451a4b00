#!/bin/bash
# Nullable pointers of banyan.h that are not optional in Fortran, and constants that are missing.
. "$(dirname "$0")/../support/common.sh"
gfortran -c "$(ls "$PREFIX/include/banyan.f90" "$PREFIX/../bindings/fortran/banyan.f90" 2>/dev/null | head -n 1)" || exit 2
statements=('call banyan_abort(1)' 'status = banyan_get_dead_ranks(epoch=epoch)' 'status = BANYAN_MAX_MESSAGE_SIZE')
[ "$CONTROL" = 1 ] && statements=('call banyan_abort(1, "")' 'status = banyan_flush(0)' 'status = BANYAN_ANY_RANK')
result=0
for statement in "${statements[@]}"; do
  printf 'use banyan\nimplicit none\ninteger status\ninteger(8) epoch\n%s\nend\n' "$statement" >program.f90
  gfortran -c program.f90 2>errors || result=1
  echo "$statement: $(grep Error errors || echo compiles)"
done
exit $result
