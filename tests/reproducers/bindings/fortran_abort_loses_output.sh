#!/bin/bash
# banyan_abort flushes stdout in C, but not in Fortran.
. "$(dirname "$0")/../support/common.sh"
MODULE=$(ls "$PREFIX/include/banyan.f90" "$PREFIX/../bindings/fortran/banyan.f90" 2>/dev/null | head -n 1)
[ "$CONTROL" = 1 ] && FLUSH='flush (6)'
cat >model.f90 <<FORTRAN
program model
  use banyan
  if (banyan_init() /= BANYAN_OK) error stop 2
  print *, "pressure is negative in cell 17"
  $FLUSH
  call banyan_abort(3, "see the log")
end program
FORTRAN
gfortran "$MODULE" model.f90 -L"$PREFIX/lib" -Wl,-rpath,"$PREFIX/lib" -lbanyan -o model || exit 2
timeout 60 "$BANYAN" run -n 1 sh -c 'exec ./model >log.$BANYAN_RANK'
[ $? = 3 ] || exit 2
echo "log.0 has $(wc -l <log.0) of 1 lines"
grep -q pressure log.0
