#!/bin/bash
# banyan_abort ends the job, also from a function in the output list of a print statement.
# Its `flush (output_unit)` is recursive I/O there, and waits for ever for the unit's lock. Earlier lines must still reach a file of the wrapper.
. "$(dirname "$0")/../support/common.sh"
MODULE=$(ls "$PREFIX/include/banyan.f90" "$PREFIX/../bindings/fortran/banyan.f90" 2>/dev/null | head -n 1)
STATEMENT='print *, "pressure", check_pressure(-1.0)'
[ "${CONTROL:-0}" = 1 ] && STATEMENT='pressure = check_pressure(-1.0)'
cat >model.f90 <<FORTRAN
program model
  use banyan
  real :: pressure
  if (banyan_init() /= BANYAN_OK) error stop 2
  print *, "first line"
  $STATEMENT
contains
  real function check_pressure(value)
    real, intent(in) :: value
    if (value < 0) call banyan_abort(3, "negative pressure")
    check_pressure = value
  end function
end program
FORTRAN
gfortran "$MODULE" model.f90 -L"$PREFIX/lib" -Wl,-rpath,"$PREFIX/lib" -lbanyan -o model || exit 2
timeout 60 "$BANYAN" run -n 2 --time-limit 8 sh -c 'exec ./model >log.$BANYAN_RANK' </dev/null
exit_status=$?
echo "exit status $exit_status, expected 3"
case $exit_status in 3) grep -q 'first line' log.0 && grep -q 'first line' log.1 ;; 124) exit 1 ;; *) exit 2 ;; esac
