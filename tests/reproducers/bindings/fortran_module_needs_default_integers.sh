#!/bin/bash
# Users compile banyan.f90 with their model's options. Expected: it compiles with
# -fdefault-integer-8, as in release 0.2.0.
. "$(dirname "$0")/../support/common.sh"
MODULE=$(ls "$PREFIX/include/banyan.f90" "$PREFIX/../bindings/fortran/banyan.f90" 2>/dev/null | head -n 1)
gfortran -c "$MODULE" || exit 2
[ "${CONTROL:-0}" = 1 ] || OPTION=-fdefault-integer-8
gfortran $OPTION -c "$MODULE" || exit 1
