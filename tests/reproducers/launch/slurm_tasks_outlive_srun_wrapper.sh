#!/bin/bash
# As slurm_tasks_outlive_killed_root.sh, where `srun` is a site's script that does not use exec.
# CONTROL=1 omits the wrapper.
wrapper_directory=$(mktemp -d); trap 'rm -rf "$wrapper_directory"' EXIT
printf '#!/bin/sh\n/usr/bin/srun "$@"\nexit $?\n' >"$wrapper_directory/srun"
[ "$CONTROL" = 1 ] || chmod +x "$wrapper_directory/srun"
PATH=$wrapper_directory:$PATH "$(dirname "$0")/slurm_tasks_outlive_killed_root.sh"
