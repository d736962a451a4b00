#!/bin/bash
# With --reserve, a model that needs 8 s to write its checkpoint gets SIGKILL after 5 s, despite --kill-timeout 60.
# CONTROL=1 runs the same model behind the same script, without --reserve.
. "$(dirname "$0")/../support/site.sh"
create_hosts 0
printf '%s\n' '#!/bin/sh' 'trap : TERM' '"$@"' >member.sh; chmod +x member.sh
if [ "$CONTROL" = 1 ]; then command=(-n 2 ./member.sh); else command=(--reserve 2 ./member.sh mpiexec.banyan); fi
timeout 100 "$BANYAN" run --time-limit 4 --kill-timeout 60 "${command[@]}" python3 "$SUPPORT/checkpointing_model.py" TERM 8
[ $? = 124 ] && [ -e ready.0 ] && [ -e ready.1 ] || exit 2
ls checkpoint.0 checkpoint.1 || exit 1
