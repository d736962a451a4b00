#!/bin/bash
# An event reaches its targets. PMIx_Notify_event with PMIX_EVENT_CUSTOM_RANGE = {group name, PMIX_RANK_WILDCARD} succeeds,
# but no member gets event 1. Event 2 goes to all ranks after it. CONTROL=1 names the target by its rank in the job.
. "$(dirname "$0")/../support/mpi.sh"
target=group; [ "$CONTROL" = 1 ] && target=1
for library in system openmpi5; do
  build_pmix_steps $library pmix_event_steps.c
  timeout 60 "$BANYAN" run --local-nodes 2 --ppn 1 ./pmix_steps register:1,2 construct_group "0/notify:1:$target" 0/notify:2 \
    1/await_code:2 1/count fence >output || exit 2
  cat output
  case $(cat output) in *events=2*) ;; *events=1*) exit 1 ;; *) exit 2 ;; esac
done
