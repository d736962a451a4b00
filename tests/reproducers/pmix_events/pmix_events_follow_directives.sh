#!/bin/bash
# The rules of OpenPMIx for the delivery of events, which banyan-pmix must keep. Ranks 0 and 1 share a node, as do 2 and 3.
. "$(dirname "$0")/../support/mpi.sh"
# expect_counts "COUNT_OF_RANK_0 ..." STEP...
expect_counts() {
  local rank=0 count await_steps=()
  for count in $1; do await_steps+=("$((rank++))/await:$count"); done
  local counts=$("$BANYAN" run --time-limit 60 --on-failure continue --local-nodes 2 --ppn 2 ./pmix_steps "${@:2}" "${await_steps[@]}" \
    fence count 2>errors | sort | sed 's/.*events=\([0-9]*\).*/\1/' | xargs)
  [ "$counts" = "$1" ] || { echo "$library, ${*:2}: counts $counts, expected $1"; cat errors; touch ../failed; }
}
check_library() {
  mkdir $library && cd $library || exit 2
  build_pmix_steps $library pmix_event_steps.c
  expect_counts '1 1 1 1' register:1 fence 0/notify:2 0/notify:1
  expect_counts '2 2 1 1' register:1 fence 0/notify:1:local 0/notify:1
  expect_counts '1 1 1 2' register:1 fence 0/notify:1:3 0/notify:1
  expect_counts '1 1 1 2' register:2 fence 0/notify:1:3 0/notify:2 await:1 register:1
  expect_counts '1 1 2 1' register:2 2/register:1 fence 0/notify:1:uncached 0/notify:2 await:1 1,3/register:1
  expect_counts '1 1 2 1' register:2 1,2,3/register:1 1,3/deregister fence 0/notify:1 0/notify:2
  expect_counts '2 1' 0/register:death 1/register:death:3 fence 2,3/kill
  expect_counts '2 1' 0/register:death fence 2,3/kill 0/await:2 0/create_file:dead await_file:dead 1/register:death:3
  [ $library = openmpi4 ] && return  # with OpenPMIx's delivery too, its second handler gets no earlier event
  expect_counts '2 4' register:death fence 2,3/kill await:2 1/deregister 1/register:death
}
for library in system openmpi4 openmpi5; do check_library & pids+=($!); done
for pid in "${pids[@]}"; do wait $pid || exit 2; done
[ ! -e failed ]
