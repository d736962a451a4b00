#!/bin/bash
# Another directory takes the name of the tree's. The first root and its successor must both log beside the tree file.
# CONTROL=1 changes no directory.
source "$(dirname "$0")/../support/common.sh"
exec </dev/null
variants="second_tree moved_file copied_directory"; [ -n "$CONTROL" ] && variants=unchanged
for variant in $variants; do
  mkdir -p "$WORK/$variant/current" && cd "$WORK/$variant" && "$BANYAN" start --tree current/tree --local-nodes 3 || exit 2
  tree=current/tree
  case $variant in
    second_tree) tree=previous/tree; mv current previous && mkdir current && "$BANYAN" start --tree current/tree --local-nodes 1 ;;
    moved_file) mv current previous && mkdir current && mv previous/tree current ;;
    copied_directory) mv current previous && cp -a previous current ;;
  esac || exit 2
  first_id=$("$BANYAN" run --tree $tree --detach -n 1 true) && "$BANYAN" wait --tree $tree "$first_id" &&
    root_pid=$("$BANYAN" status --tree $tree --json | grep -oP '"root_pid": *\K[0-9]+') && kill -KILL "$root_pid" &&
    second_id=$("$BANYAN" run --tree $tree --detach -n 1 true) && "$BANYAN" wait --tree $tree "$second_id"; setup_status=$?
  [ $variant != second_tree ] || "$BANYAN" stop --tree current/tree
  "$BANYAN" stop --tree $tree && [ $setup_status = 0 ] || exit 2
  "$BANYAN" wait --tree $tree "$first_id" "$second_id" || { echo "variant $variant has lost a result"; exit 1; }
done
