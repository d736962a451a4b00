# Sourced first. Requires root. Executes the script again as process 1 of private namespaces, and changes to a private tmpfs, which ends with them.
# Exit status of a script: 1 if the bug exists, 0 if it is gone, 2 if the setup has failed.
if [ -z "$IN_PRIVATE_NAMESPACES" ]; then
  [ -x "$BANYAN_PREFIX/bin/banyan" ] || { echo "BANYAN_PREFIX has no bin/banyan"; exit 2; }
  WORK=$(mktemp -d) || exit 2
  MPI_DIRECTORY=${BANYAN_MPI_DIRECTORY:-$PWD/build-mpi} IN_PRIVATE_NAMESPACES=1 WORK=$WORK timeout -s KILL 400 \
    unshare --net --pid --mount --uts --fork --mount-proc --kill-child bash "$(realpath "$0")" "$@" </dev/null
  exit_status=$?
  rmdir "$WORK"
  [ "$exit_status" -le 1 ] && exit "$exit_status"
  exit 2
fi
BANYAN=$BANYAN_PREFIX/bin/banyan
SUPPORT=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd); PROGRAMS=$SUPPORT/../programs
PATH=$PATH:/usr/sbin:/sbin
mount -t tmpfs -o mode=755 tmpfs "$WORK" && mount -t tmpfs tmpfs /dev/shm && ip link set lo up && cd "$WORK" && mkdir -m 1777 tmp || exit 2
export TMPDIR=$WORK/tmp
export OMPI_MCA_pml=ob1 OMPI_MCA_btl=self,tcp OMPI_MCA_osc=^ucx OMPI_MCA_btl_tcp_if_include=lo
declare -A HOST_PIDS  # the placeholder process of each host of resident_tree.sh

is_control() { [ "$CONTROL" = 1 ]; }
fail_setup() { echo "setup failed: $*"; exit 2; }
# Returns 0 as soon as COMMAND succeeds, and 1 after about TIMEOUT_S.
poll_command() { local deadline=$((SECONDS + $1)); until "${@:2}"; do [ $SECONDS -le $deadline ] || return 1; sleep 0.1; done; }
wait_until() { poll_command 60 "$@" || fail_setup "timeout of $*"; }
has_line_count() { [ "$(cat "$1" 2>/dev/null | wc -l)" -ge "$2" ]; }  # FILE COUNT
has_exited() { ! kill -0 "$1" 2>/dev/null; }
signal_processes() { [ -n "$2" ] && kill "-$1" "${@:2}" || fail_setup "cannot send SIG$1 to '${*:2}'"; }  # SIGNAL PID...
get_status_field() { "$BANYAN" status --tree "$1" --json | python3 -c "import json, sys; print(json.load(sys.stdin)['trees'][0]['$2'])"; }
# The PID namespace is private, so its only backup is that of the script's launcher.
find_backup_pid() { grep -lx banyan-backup /proc/[0-9]*/comm 2>/dev/null | cut -d/ -f3; }

compile_program() {  # NAME [COMPILER_OPTION...]
  cc -O2 "$PROGRAMS"/*/"$1.c" -I"$BANYAN_PREFIX/include" -L"$BANYAN_PREFIX/lib" -Wl,-rpath,"$BANYAN_PREFIX/lib" -lbanyan "${@:2}" -o "$1" || exit 2
}
compile_pmix_program() { cc -O2 -w "$PROGRAMS"/*/"$1.c" $(pkg-config --cflags --libs pmix) -lpthread -o "$1" || exit 2; }

# Sends SIGKILL to every process of this PID namespace but the script and the hosts' placeholders.
simulate_power_loss() {
  local pid pids=()
  for pid in $(ls /proc | grep -x '[0-9]*'); do
    case " 1 ${HOST_PIDS[*]} " in *" $pid "*) ;; *) pids+=("$pid") ;; esac
  done
  kill -STOP "${pids[@]}" 2>/dev/null
  kill -KILL "${pids[@]}" 2>/dev/null
  sleep 0.5
}
