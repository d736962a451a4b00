#!/bin/bash
# Idle connections of another user fill the PMIx port's request queue. The port then closes
# the connections of the job's own ranks, whose PMIx_Init fails. CONTROL=1: no idle connections.
. "$(dirname "$0")/../support/users.sh"; . "$(dirname "$0")/../support/common.sh"; prepare_work_directory
cc -x c - $(pkg-config --cflags --libs pmix) -o client <<'END' || exit 2
#include <pmix.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
  while (access("ready", F_OK) != 0) usleep(100000);
  pmix_proc_t self;
  pmix_status_t status = PMIx_Init(&self, NULL, 0);
  if (status != PMIX_SUCCESS) return printf("PMIx_Init: %s\n", PMIx_Error_string(status)), 3;
  return PMIx_Finalize(NULL, 0) != PMIX_SUCCESS;
}
END
connection_count=$(($(cat /proc/sys/net/core/somaxconn) + 100)); [ -n "$CONTROL" ] && connection_count=0
ulimit -Sn $((connection_count + 1024)) || exit 2
find_port() { port=$(ss -Hltn | awk '{ sub(/.*:/, "", $4); print $4 }'); [ -n "$port" ]; }
for index in $(seq 40); do
  rm -f ready
  $AS_OWNER "$BANYAN" run --pmix-client system -n 64 --time-limit 20 ./client & launcher_pid=$!
  sleep 0.3; wait_until find_port
  coproc $AS_OTHER env PATH="$(getconf PATH)" python3 -c "
import socket, time
sockets = [socket.create_connection(('127.0.0.1', $port), 5) for _ in range($connection_count)]
print(flush=True)
time.sleep(30)"
  holder_pid=$COPROC_PID; read -r -u "${COPROC[0]}" || exit 2; touch ready
  wait $launcher_pid; status=$?
  kill $holder_pid; wait $holder_pid 2>/dev/null
  [ $status = 0 ] || break
done
echo "launch $index with $connection_count idle connections: status $status (expected 0)"
[ $status = 0 ]
