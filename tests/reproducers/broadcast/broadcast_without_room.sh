#!/bin/bash
# X9, docs/broadcast.md: the copies go to the first of /dev/shm, /tmp and /var/tmp that has room.
# Members on one node all select a /dev/shm that has room for one copy. CONTROL=1: it has room for none.
. "$(dirname "$0")/../support/users.sh"; . "$(dirname "$0")/../support/common.sh"; prepare_work_directory
size=64m; [ -n "$CONTROL" ] && size=1m
mount -o remount,size=$size /dev/shm || exit 2
cp /bin/sleep model && head -c 40000000 /dev/urandom >> model
for _ in $(seq 8); do
  $AS_OWNER "$BANYAN" run --members 4 -n 4 --broadcast ./model 1; status=$?
  [ $status = 0 ] || break
done
echo "status $status (expected 0); /tmp has $(df -h --output=avail /tmp | tail -n 1) free"
[ $status = 0 ]
