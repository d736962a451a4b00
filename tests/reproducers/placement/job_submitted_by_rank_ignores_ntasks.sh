#!/bin/bash
# A rank submits a Slurm job, whose own options must apply, and not the rank's SLURM_NTASKS.
# CONTROL=1 submits the jobs from the batch script instead.
. "$(dirname "$0")/../support/hosts.sh"
create_hosts 3; start_slurm
printf '#!/bin/sh\necho $SLURM_PROCID:$SLURMD_NODENAME\n' > rank; chmod +x rank
printf '#!/bin/sh\n%s run ./rank > actual.$1\ntouch finished.$1\n' "$BANYAN" > forecast
cat > submit <<END
sbatch --quiet --nodelist=n[1-2] --nodes=2 --ntasks=3 --ntasks-per-node=2 forecast 0
sbatch --quiet --nodelist=n[1-2] --nodes=2 forecast 1
sbatch --quiet --nodelist=n[1-2] --nodes=2 --ntasks-per-node=2 --distribution=cyclic forecast 2
END
expected_layouts=("0:n1 1:n1 2:n2" "0:n1 1:n2" "0:n1 1:n2 2:n1 3:n2")
launcher="$BANYAN run"; [ "$CONTROL" = 1 ] && launcher=
sbatch --quiet --nodelist=n3 --wrap "$launcher sh submit" || exit 2
exit_status=0
for index in 0 1 2; do
  wait_until test -e finished.$index
  actual=$(sort -n actual.$index | xargs)
  echo "job $index: $actual (expected ${expected_layouts[index]})"
  [ "$actual" = "${expected_layouts[index]}" ] || exit_status=1
done
cat slurm-*.out
exit $exit_status
