#!/bin/bash
# A second login host rejects its own connections to the tree. With a copy of the tree file and no access to the original,
# `status` there says that the tree is not running. CONTROL=1 omits the firewall.
. "$(dirname "$0")/../support/resident_tree.sh"
create_hosts 1
mkdir disk && mount -t tmpfs tmpfs disk || exit 2  # only on the launch host
"$BANYAN" start --tree disk/a.tree --local-nodes 2 --ppn 1 --interface br0 && cp -p disk/a.tree copy || exit 2
is_control || run_on_host n1 nft "add table ip filter; add chain ip filter output { type filter hook output priority 0; };
  add rule ip filter output oifname eth0 tcp flags & (syn | ack) == syn reject with tcp reset" || exit 2
run_on_host n1 timeout 60 "$BANYAN" status --tree copy 2>&1 | tee output
"$BANYAN" run --tree disk/a.tree -n 1 true || exit 2
! grep -q 'not running' output
