#!/bin/bash
# Only n1 has the I/O server of a coupled job, and the compute host nx does not exist. The spare has all that nx would have run,
# so it must replace nx. CONTROL=1 gives every host the server.
. "$(dirname "$0")/../support/hosts.sh"
create_hosts 4; start_sshd
mkdir io; cp /bin/hostname io/server
[ "$CONTROL" = 1 ] || for host in n2 n3 n4; do run_on_host $host mount -t tmpfs tmpfs "$WORK/io" || exit 2; done
"$BANYAN" run --ssh-command "$SSH" --hosts n1,nx,n2,n3,n4 --ppn 1 --spare-nodes 1 -n 1 io/server : -n 3 hostname > output
echo "status $?, $(wc -l < output) ranks ran (expected 4)"
[ "$(wc -l < output)" = 4 ] || exit 1
