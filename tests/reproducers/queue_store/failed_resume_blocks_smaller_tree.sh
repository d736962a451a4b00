#!/bin/bash
# A resume on fewer nodes fails for a full disk after it has added its generation. Every later resume is refused, because
# it asks for the addresses of the first tree's nodes, although that tree was stopped. CONTROL=1 omits the failed resume.
. "$(dirname "$0")/../support/namespaces.sh"
mkdir disk && mount -t tmpfs -o size=1m tmpfs disk || exit 2
tree=(--tree disk/a.tree)
resume_tree() { "$BANYAN" start "${tree[@]}" --resume --local-nodes 2 --ppn 1; }
"$BANYAN" start "${tree[@]}" --local-nodes 3 --ppn 1 && "$BANYAN" nodes drain "${tree[@]}" --node-indexes 0-2 || exit 2
job_id=$("$BANYAN" run "${tree[@]}" --detach --no-wait --output none -n 1 true) || exit 2
"$BANYAN" stop "${tree[@]}" --keep-queue || exit 2
if ! is_control; then
  # One free page holds tree-2, but not the tree file.
  cat /dev/zero >disk/filler 2>/dev/null; truncate -s "-$(getconf PAGESIZE)" disk/filler
  resume_tree && exit 2
  rm disk/filler; sleep 2  # its daemons outlive the command briefly
fi
resume_tree && timeout 20 "$BANYAN" wait "${tree[@]}" "$job_id"; exit_status=$?
echo "the resume and the queued job: status $exit_status; expected 0"
[ $exit_status = 0 ]
