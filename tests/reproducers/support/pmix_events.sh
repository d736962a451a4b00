# Sourced first.
. "$(dirname "${BASH_SOURCE[0]}")/mpi.sh"

# expect_event_count COUNT STEP...: rank 0's handlers run COUNT times before event 9, which rank 1 sends after its steps.
# Ranks 0 and 1 share a node, as do 2 and 3. A step must kill a rank.
expect_event_count() {
  timeout 60 "$BANYAN" run --on-failure continue --local-nodes 2 --ppn 2 ./pmix_steps 0/register:9 "${@:2}" \
    1/notify:9 0/await_code:9 0/count 0/create_file:done await_file:done >output 2>errors
  local status=$?
  [ $status = 137 ] && rm done || { echo "exit status $status, expected 137 and the file done"; cat errors; exit 2; }
  grep -q "events=$(($1 + 1)) " output || { echo "$library, ${*:2}: $(cat output), expected $(($1 + 1))"; exit 1; }
}
