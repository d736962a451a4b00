#!/bin/bash
# Rank 1's wrapper is killed while its PMIx 5 program is still connected. The node's banyan-pmix then deadlocks or
# crashes in about half of the jobs, and the survivors' fences never return. CONTROL=1 lets the wrapper exec the program.
. "$(dirname "$0")/../support/mpi.sh"
build_pmix_steps openmpi5
[ "$CONTROL" = 1 ] && command_prefix=exec
JOB_COUNT=16
cat >wrapper <<END
#!/bin/sh
[ \$BANYAN_RANK = 1 ] && (until [ -e "\$1" ]; do sleep 0.1; done; kill -KILL \$\$) &
$command_prefix ./pmix_steps init fence:0,1,2,3:first sleep:3 fence:0,1,2,3:second 0,2,3/fence:0,2,3:third finalize
true
END
chmod +x wrapper
for job in $(seq $JOB_COUNT); do
  "$BANYAN" run --time-limit 16 --on-failure continue --local-nodes 2 --ppn 2 ./wrapper "trigger$job" >"output$job" 2>&1 &
  for _ in $(seq 200); do [ "$(grep -c 'first status=0' "output$job")" = 4 ] && break; sleep 0.02; done
  touch "trigger$job"
done
wait
[ "$(cat output* | grep -c 'first status=0')" = $((4 * JOB_COUNT)) ] || exit 2
failure_count=0
for output in output*; do
  [ "$(grep -c 'third status=0' "$output")" = 3 ] || { ((failure_count++ == 0)) && sort "$output"; }
done
echo "in $failure_count of $JOB_COUNT jobs the survivors' fences did not return within 12 s of the death"
[ $failure_count = 0 ]
