#!/bin/bash
# A job description above the frame limit of 17 MiB must be a usage error, and one just below must run.
. "$(dirname "$0")/../support/common.sh"
run_job() {  # PROGRAM_COUNT OPTION...; each program takes about 100 KB
  local line="-n 1 true $(seq -s ' ' -f '%0100g' 900)"
  for _ in $(seq "$1"); do echo "$line"; done >config
  timeout 60 "$BANYAN" run "${@:2}" --configfile config
}
"$BANYAN" start --tree a.tree --local-nodes 2 || exit 2
for option in --local-nodes=2 --tree=a.tree; do
  run_job 180 $option; exit_status=$?
  [ $exit_status = 2 ] || { echo "$option: status $exit_status; expected 2"; exit 1; }
  run_job 175 $option || exit 1
done
