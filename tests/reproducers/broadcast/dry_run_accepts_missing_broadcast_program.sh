#!/bin/bash
# `--dry-run --broadcast` must give 127 for a missing program, also with --members. CONTROL=1 omits --members.
source "$(dirname "$0")/../support/common.sh"
options=(--members 2); [ -n "$CONTROL" ] && options=()
"$BANYAN" run --dry-run --broadcast "${options[@]}" -n 2 ./missing; exit_status=$?
echo "status $exit_status (expected 127)"
[ $exit_status = 127 ] || exit 1
