#!/bin/bash
# A --reserve script submits the next cycle with sbatch. That job's launcher takes itself for a step of the old member.
# CONTROL=1 submits it from a rank, without --reserve.
. "$(dirname "$0")/../support/site.sh"
create_hosts 2; run_on_host n2 mount -t tmpfs tmpfs /dev/shm || exit 2; start_slurm
cat >next_cycle.sh <<'END'
#!/bin/sh
banyan run sh -c 'touch started.'"$1"'; sleep 3; echo "finished $BANYAN_RANK of $BANYAN_SIZE"'
echo "status $?"; touch "started.$1" "ended.$1"
END
cat >member.sh <<'END'
#!/bin/sh -e
sbatch --quiet --output=other_host.out --nodelist=n2 --ntasks=1 next_cycle.sh other_host
sbatch --quiet --output=same_host.out --nodelist=n1 --ntasks=1 next_cycle.sh same_host
until [ -e started.same_host ]; do sleep 0.1; done
END
chmod +x next_cycle.sh member.sh
if [ "$CONTROL" = 1 ]; then size="-n 1"; else size="--reserve 2"; fi
timeout 60 sbatch --wait --quiet --nodelist=n1 --ntasks=2 --wrap "banyan run $size ./member.sh" || exit 2
wait_until test -e ended.same_host -a -e ended.other_host
grep . other_host.out same_host.out
for name in other_host same_host; do
  [ "$(grep '^finished\|^status' "$name.out" | xargs)" = "finished 0 of 1 status 0" ] || exit 1
done
