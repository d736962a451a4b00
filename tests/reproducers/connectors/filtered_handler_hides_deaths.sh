#!/bin/bash
# B19, X3: a PMIx client with a handler for PMIX_ERR_PROC_TERM_WO_SYNC gets every death. Rank 0 first registers a handler with
# PMIX_EVENT_AFFECTED_PROC = rank 2, then one without a filter, and never gets rank 3's death. CONTROL=1 omits the first handler.
# Rank 1, on the same node, sends event 1 once it has the death, so that event follows any notification of the death.
. "$(dirname "$0")/../mpi/mpi_common.sh"
build_pmix_steps "${PMIX_LIBRARY:-system}" pmix/pmix_event_steps.c
timeout 60 "$B" run --on-failure continue --local-nodes 2 --ppn 2 ./pmix_steps $([ "$CONTROL" = 1 ] || echo 0/register:death:2) \
  register:death 0/register:1 fence 3/kill 1/await:1 1/notify:1 0/await_code:1 0/count 0/create_file:done await_file:done >output
[ $? = 137 ] || exit 2
cat output
case $(cat output) in *events=2*) exit 0 ;; *events=1*) exit 1 ;; *) exit 2 ;; esac
