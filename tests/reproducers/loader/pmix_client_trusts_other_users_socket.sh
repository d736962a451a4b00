#!/bin/bash
# A rank passes its environment to a later job, as sbatch does, and that job runs Open MPI's mpirun.
# Another user now has the abstract socket that the variable names. The program must not talk to it.
# CONTROL=1 lets that user listen on another name.
. "$(dirname "$0")/../support/two_users.sh"
chown $OWNER_ID . && export HOME=$WORK || exit 2
echo '#include <mpi.h>
int main(int argc, char** argv) { MPI_Init(&argc, &argv); return MPI_Finalize(); }' >model.c
mpicc.openmpi model.c -o model || exit 2
export OMPI_MCA_pml=ob1 OMPI_MCA_btl=self OMPI_MCA_oob_tcp_if_include=lo
$AS_OWNER "$BANYAN" run -n 1 sh -c 'export -p >environment; touch started; until [ -e end ]; do sleep 0.05; done' &
wait_until test -e started
socket_names=$($AS_OTHER grep -o '@[0-9a-f]\{5\}$' /proc/net/unix | sort -u)
touch end; wait
[ -z "$CONTROL" ] || socket_names=@unrelated
$AS_OTHER /usr/bin/python3 -u - $socket_names >received <<'END' &
import select, socket, sys
listeners = [socket.socket(socket.AF_UNIX) for _ in sys.argv[1:]]
for listener, name in zip(listeners, sys.argv[1:]):
    listener.bind("\0" + name[1:])
    listener.listen()
print("listening")
connection = select.select(listeners, [], [])[0][0].accept()[0]
if request := connection.recv(4096):
    print("received", request)
    connection.recv(1)
END
wait_until grep -q listening received
$AS_OWNER sh -c '. ./environment; exec timeout 15 mpirun.openmpi -n 1 ./model' </dev/null
echo "mpirun has status $?"
! grep -a received received
