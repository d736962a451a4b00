#!/bin/bash
# A job that ends while a daemon writes the copies of --broadcast leaves them in /dev/shm.
# CONTROL=1: SIGINT arrives after the ranks have started.
. "$(dirname "$0")/../support/users.sh"; . "$(dirname "$0")/../support/common.sh"; prepare_work_directory
echo 'char data[2000000] = {1};' | cc -shared -fPIC -x c - -o template.so || exit 2
for index in $(seq 40); do cp template.so "libpart$index.so"; libraries+=" -lpart$index"; done
echo 'int pause(); int main() { pause(); }' |
  cc -x c - -L. -Wl,--no-as-needed,-rpath,"$WORK" $libraries -o model || exit 2
set -m  # keeps SIGINT enabled in background commands
launch_count=150; [ -n "$CONTROL" ] && launch_count=30
for index in $(seq $launch_count); do
  $AS_OWNER "$BANYAN" run --local-nodes 2 --broadcast ./model </dev/null 2>/dev/null &
  deadline=$((SECONDS + 60))
  until compgen -G '/dev/shm/*' >/dev/null; do
    [ $SECONDS -lt $deadline ] || { echo "launch $index has written no file"; exit 2; }
  done
  [ -n "$CONTROL" ] && sleep 1
  kill -INT $!; wait $!
  while ps -u "$OWNER_ID" -o stat= | grep -qv Z; do sleep 0.1; done
  if compgen -G '/dev/shm/*' >/dev/null; then
    du -sh /dev/shm/*; echo "launch $index has ended, and left these files (expected none)"; exit 1
  fi
done
echo "$launch_count interrupted launches left no file"
