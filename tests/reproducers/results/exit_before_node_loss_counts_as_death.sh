#!/bin/bash
# Known issue: see docs/known-issues.md.
# Rank 2 exits with 0, and its daemon is killed at once. The report must not list that rank as dead.
# CONTROL=1 kills the daemon 1 s later.
source "$(dirname "$0")/../support/common.sh"
"$BANYAN" run --local-nodes 2 --ppn 2 --on-failure continue --report report.json bash -c '
  case $BANYAN_RANK in
    2) echo $$ >pid.new && mv pid.new pid; sleep 1 ;;
    3) until [ -e pid ]; do sleep 0.05; done
       read -r pid <pid
       while [ -e "/proc/$pid" ]; do :; done
       [ "$CONTROL" != 1 ] || sleep 1
       kill -KILL "$BANYAN_DAEMON_PID"; sleep 10 ;;
  esac' </dev/null
python3 -c 'import json; print(json.load(open("report.json"))["dead_ranks"])' >dead_ranks || exit 2
cat dead_ranks
! grep -q 2 dead_ranks
