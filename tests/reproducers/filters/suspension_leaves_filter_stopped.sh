#!/bin/bash
# SIGTSTP arrives while a rank with a filter is exiting, and SIGCONT follows 1 s later.
# Expected: the filter continues, log.gz is complete, and the status is 0.
. "$(dirname "$0")/../support/common.sh"
exec </dev/null
mkfifo exit.fifo && exec 3<>exit.fifo || exit 2
cat > model.py <<'EOF'
import mmap, os
memory = mmap.mmap(-1, 1 << 30, mmap.MAP_SHARED | mmap.MAP_POPULATE)  # releasing it takes about 0.1 s
print("\n".join(map(str, range(1000))))
os.write(os.open("exit.fifo", os.O_WRONLY), b"\n")
os._exit(0)
EOF
set -m
"$BANYAN" run -n 1 --filter-timeout 10 bash -c 'exec python3 model.py > >(gzip > log.gz)' 3>&- &
launcher_pid=$!
set +m
read -r -t 30 -u 3 || exit 2
[ "${CONTROL:-0}" = 1 ] || { sleep 0.02; kill -TSTP $launcher_pid; sleep 1; kill -CONT $launcher_pid; }
wait $launcher_pid; exit_status=$?
line_count=$(gzip -dc log.gz | wc -l)
echo "status $exit_status; log.gz has $line_count of 1000 lines"
[ "$exit_status" = 0 ] && [ "$line_count" = 1000 ] || exit 1
