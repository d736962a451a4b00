#!/bin/bash
# With --with-ft ulfm, one of a child's two ranks is killed before MPI_Init. The parent gets the error, spawns again and
# finishes. The job must have status 0, so that --retries does not repeat it. CONTROL=1 kills both ranks.
. "$(dirname "$0")/../support/mpi.sh"
directory=$MPI_DIRECTORY/openmpi5
cc -w "$PROGRAMS/../../system/programs/mpi/spawn.c" -I"$directory/include" "$directory/lib/libmpi.so" \
  -Wl,-rpath,"$directory/lib" -o spawn || exit 2
mkdir bin
cat >bin/true <<END  # the scenario's first child
#!/bin/sh
[ "\$BANYAN_RANK" = 0 ] && [ "$CONTROL" != 1 ] && exec $PWD/spawn quiet
sleep 1; kill -KILL \$\$
END
chmod +x bin/true
PATH=$PWD/bin:$PATH "$BANYAN" run --time-limit 60 --with-ft ulfm --retries 1 -n 2 ./spawn without-mpi 2 >run.log 2>&1 </dev/null
status=$?
cat run.log; echo "status $status"
grep -q 'sums=-1,1' run.log || exit 2
[ $status = 0 ] && [ "$(grep -c 'sums=-1,1' run.log)" = 2 ]
