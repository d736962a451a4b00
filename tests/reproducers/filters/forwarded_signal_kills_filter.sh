#!/bin/bash
# A rank that handles SIGUSR1 writes through `> >(gzip > log.gz)`, and the launcher gets SIGUSR1.
# Expected: with status 0, log.gz is complete.
. "$(dirname "$0")/../support/common.sh"
exec </dev/null
cat > model.py <<'EOF'
import signal, time
signal.signal(signal.SIGUSR1, lambda *arguments: None)
print("\n".join(map(str, range(1000))))
open("ready", "w").close()
time.sleep(2)
EOF
"$BANYAN" run -n 1 bash -c 'exec python3 model.py > >(gzip > log.gz)' &
launcher_pid=$!
for _ in $(seq 100); do [ -e ready ] || sleep 0.1; done
[ "${CONTROL:-0}" = 1 ] || kill -USR1 $launcher_pid
wait $launcher_pid; exit_status=$?
line_count=$(gzip -dc log.gz | wc -l)
echo "status $exit_status; log.gz has $line_count of 1000 lines"
[ "$exit_status" != 0 ] || [ "$line_count" = 1000 ] || exit 1
