#!/bin/bash
# Rank 0, the launcher and the root are on host n0, whose network is down for 2.5 s. Meanwhile rank 0 reads 6 MB of
# stdin, and rank 1 fails elsewhere. The job must fail without a retry, or get all its stdin again. CONTROL=1 has no outage.
HOSTS='n[0-4]'; source "$(dirname "$0")/../support/two_hosts.sh"
cat >model <<'END'
touch started.$BANYAN_RANK; until [ -e release ]; do sleep 0.05; done
[ $BANYAN_RANK = 0 ] && exec wc -c
sleep 1.5; [ $BANYAN_RETRY_COUNT = 1 ]
END
head -c 6000000 /dev/zero >input
timeout 40 "$BANYAN" run --tree a.tree --ppn 1 -n 2 --retries 1 --output 'count.%t' sh model <input & launcher_pid=$!
until [ -e started.0 -a -e started.1 ]; do kill -0 $launcher_pid || exit 2; sleep 0.1; done; sleep 0.3
[ -n "$CONTROL" ] || start_outage 2.5
touch release
wait $launcher_pid; exit_status=$?
head count.0*; echo "banyan run gave $exit_status (124: not finished after 40 s)"
[ $exit_status = 1 ] || [ "$(cat count.0.retry1)" = 6000000 ] || exit 1
