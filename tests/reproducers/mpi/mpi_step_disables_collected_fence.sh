#!/bin/bash
# Each rank runs an MPI program to its end, and then a libbanyan program, which survives deaths. 11 s after its default
# fence, every fourth of 64 daemons crashes. Every survivor must read every key. CONTROL=1 omits the MPI program.
. "$(dirname "$0")/../support/mpi.sh"
build_mpi_steps mpich5
compile_program value_reader
first_program='./mpi_steps init finalize'; [ "$CONTROL" = 1 ] && first_program=true
"$BANYAN" run --time-limit 120 --local-nodes 64 --ppn 1 sh -c "$first_program && exec ./value_reader" >output 2>errors &
timeout 90 sh -c 'until [ "$(cat pid.* 2>/dev/null | wc -l)" = 64 ]; do sleep 0.1; done' || { kill $!; wait; cat errors; exit 2; }
sleep 11
kill -KILL $(cat $(seq -f pid.%g 1 4 63))
wait $!
echo "status $?: $(cat errors)"
complete_count=$(grep -c complete output)
echo "$complete_count of 48 survivors read every key"
[ "$complete_count" = 48 ]
