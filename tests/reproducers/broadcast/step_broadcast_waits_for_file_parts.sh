#!/bin/bash
# In a cold launch, a step broadcasts a 4 MiB program that only its script's host has. The other host's requests for
# the file's parts get no answer, so the step fails at its launch timeout. CONTROL=1 runs the same job without --reserve.
. "$(dirname "$0")/../support/common.sh"
export HOST_DIRECTORIES=$WORK/hosts PRIVATE_PATH=$WORK/model
mkdir -p model hosts/a hosts/b || exit 2
{ cat /bin/true; head -c 4M /dev/urandom; } >model/program && chmod +x model/program && cp model/program hosts/a || exit 2
host_options=(--ssh-command "$SUPPORT/private_shell.sh" --interface lo --hosts a,b --ppn 1)
job=(--broadcast --launch-timeout 8 "$WORK/model/program")
if [ "$CONTROL" = 1 ]; then
  "$BANYAN" run "${host_options[@]}" "${job[@]}"
else
  "$BANYAN" run "${host_options[@]}" --reserve 2 "$BANYAN" run "${job[@]}"
fi
exit_status=$?
echo "status $exit_status; expected 0"
[ "$exit_status" = 0 ]
