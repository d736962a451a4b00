#!/bin/bash
# A job without MPI has no preloaded hook, so a wrapper that sets PYTHONPATH leaves its Python unbuffered without
# sitecustomize. A signal then drops the rest of a write, with status 0. CONTROL=1 sets another variable.
# Known issue: see docs/known-issues.md.
. "$(dirname "$0")/../support/common.sh"
unset PYTHONUNBUFFERED
[ "$CONTROL" = 1 ] && name=OTHER_PATH || name=PYTHONPATH
"$BANYAN" run -n 1 --time-limit 60 --mpi none env "$name=$WORK" python3 -c '
import signal, sys
signal.signal(signal.SIGALRM, lambda *_: None)
signal.setitimer(signal.ITIMER_REAL, 0.001, 0.001)
sys.stdout.write("line\n" * 4_000_000)
signal.setitimer(signal.ITIMER_REAL, 0)' >output </dev/null || exit 2
[ "$(wc -l <output)" = 4000000 ] || exit 1
