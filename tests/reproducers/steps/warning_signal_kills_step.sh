#!/bin/bash
# With --reserve, --signal XCPU kills the step's launcher, so the ranks are killed without their warning.
# CONTROL=1 runs the same model behind the same script, without --reserve.
. "$(dirname "$0")/../support/site.sh"
create_hosts 0; ulimit -c 0
printf '%s\n' '#!/bin/sh' 'trap : XCPU' '"$@"' >member.sh; chmod +x member.sh
if [ "$CONTROL" = 1 ]; then command=(-n 2 ./member.sh); else command=(--reserve 2 ./member.sh mpiexec.banyan); fi
timeout 100 "$BANYAN" run --time-limit 60 --signal XCPU@56 "${command[@]}" python3 "$SUPPORT/checkpointing_model.py" XCPU 1
echo "status $?"
[ -e ready.0 ] && [ -e ready.1 ] || exit 2
ls checkpoint.0 checkpoint.1 || exit 1
