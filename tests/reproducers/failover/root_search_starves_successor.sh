#!/bin/bash
# Replacing the root must end no job. 400 launchers wait in the queue of 16 local nodes when the root crashes, and their jobs
# must have run 20 s later. The launchers and the tree share 4 CPUs. CONTROL=1 omits the crash.
source "$(dirname "$0")/../support/common.sh"
exec </dev/null
launcher_count=400
"$BANYAN" start --tree a.tree --local-nodes 16 --ppn 2 && mkfifo release && touch runs.txt || exit 2
root_pid=$("$BANYAN" status --tree a.tree --json | grep -oP '"root_pid": *\K[0-9]+') || exit 2
"$BANYAN" run --tree a.tree --detach --output none sh -c '[ $BANYAN_RANK != 0 ] || cat release' >/dev/null || exit 2
for _ in $(seq "$launcher_count"); do "$BANYAN" run --tree a.tree -n 1 sh -c 'echo >>runs.txt' 2>/dev/null & done
until [ "$("$BANYAN" jobs --tree a.tree | grep -c ' queued ')" = "$launcher_count" ]; do ((SECONDS < 60)) || exit 2; sleep 0.2; done
exec 3>release
deadline_s=$((SECONDS + 20))
[ -n "$CONTROL" ] || kill -KILL "$root_pid" || exit 2
exec 3>&-
until run_count=$(wc -l <runs.txt); ((run_count == launcher_count || SECONDS >= deadline_s)); do sleep 0.2; done
echo "$run_count of $launcher_count jobs have run after $((SECONDS + 20 - deadline_s)) s"
exec 2>/dev/null
for launcher_pid in $(jobs -pr); do kill -KILL "$launcher_pid"; done
wait
((run_count == launcher_count)) || exit 1
