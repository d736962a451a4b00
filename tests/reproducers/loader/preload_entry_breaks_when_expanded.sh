#!/bin/bash
# The entry in LD_PRELOAD contains "$PLATFORM". A wrapper that extends the variable through make or eval expands that,
# and then fails or gets a loader error for each program. CONTROL=1 gives --pmix-client system, which has no entry.
. "$(dirname "$0")/../support/common.sh"
[ "$CONTROL" = 1 ] && options="--pmix-client system"
printf 'export LD_PRELOAD += libm.so.6\nall:\n\t@/bin/true\n' >Makefile
status=0
check_wrapper() {
  [ -z "$("$@" 2>&1 || echo failed)" ] || exit 2
  "$BANYAN" run -n 1 --time-limit 30 $options "$@" >output 2>&1 && [ ! -s output ] || { cat output; status=1; }
}
unset MAKEFLAGS MAKELEVEL
check_wrapper make -s
check_wrapper bash -uc 'eval "LD_PRELOAD=libm.so.6:${LD_PRELOAD-} /bin/true"'
exit $status
