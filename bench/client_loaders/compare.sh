#!/bin/bash
# Usage, as root in the project's directory: compare.sh PREFIX_OF_0.4.0 PREFIX RHEL9_LIB64
# Prints which PMIx client each kind of program gets under each way of loading it, and the times.
[ -n "$IS_ISOLATED" ] || IS_ISOLATED=1 exec unshare --net --pid --mount --fork --mount-proc --kill-child bash "$0" "$@"
ip link set lo up; mount -t tmpfs tmpfs /dev/shm
OLD=$1 NEW=$2 RHEL9=$3 SOURCE=$(realpath "$(dirname "$0")") MPI5=$(realpath build-mpi/openmpi5)
WORK=$(mktemp -d); chmod 755 "$WORK"; trap 'rm -rf "$WORK"' EXIT; cd "$WORK" || exit
LIBPMIX=$(realpath "$(cc -print-file-name=libpmix.so.2)")

mkdir search_path stubs && cp -a "$NEW/bin" "$NEW/lib" stubs
ln -s "$OLD/lib/banyan/libpmix-client.so" search_path/libpmix.so.2
ln -s "$LIBPMIX" search_path/libpmix-original.so
cc -O2 -shared -fPIC "$SOURCE/exported_stubs.c" -o stubs/lib/banyan/preload/pmix-hook.so \
  -DCLIENT_PATH="\"$NEW/lib/banyan/libpmix-client.so\"" \
  -DFUNCTIONS="$(nm -D "$NEW/lib/banyan/libpmix-client.so" | awk '/ T PMIx_/ { printf "DEFINE_STUB(%s)", $3 }')"
run_design() {
  case $1 in
    audit) "$OLD/bin/banyan" run --time-limit 20 "${@:2}" ;;
    path) "$OLD/bin/banyan" run --time-limit 20 -x LD_LIBRARY_PATH="$WORK/search_path" "${@:2:2}" env -u LD_AUDIT "${@:4}" ;;
    stubs) stubs/bin/banyan run --time-limit 20 "${@:2}" ;;
    hook) "$NEW/bin/banyan" run --time-limit 20 "${@:2}" ;;
  esac
}

cat >pmix.c <<'END'
#include <stdio.h>
#include <sys/stat.h>
int PMIx_Init(void*, void*, long), PMIx_Finalize(void*, long);
int main(void) {
  struct stat threads;
  if (PMIx_Init(0, 0, 0) != 0 || stat("/proc/self/task", &threads) != 0) return 1;
  puts(threads.st_nlink == 3 ? "own" : "libpmix");
  return PMIx_Finalize(0, 0);
}
END
build() { cc -w "$2" -o "$1" "${@:3}"; }
echo '__thread char cache[2632] __attribute__((tls_model("initial-exec"))); char* get_cache() { return cache; }' >tls.c
echo '#include <dlfcn.h>
int main(int c, char** v) { return ((int (*)())dlsym(dlopen(v[1], atoi(v[2])), "main"))(); }' >host.c
echo '#include <dlfcn.h>
int main() { puts(dlsym(0, "PMIx_Init") ? "visible" : "ok"); }' >probe.c
echo '#include <mpi.h>
int main() { MPI_Init(0, 0); return MPI_Finalize(); }' >mpi.c
echo '#include <unistd.h>
int main(int c, char** v) { return execv(v[1], v + 1); }' >wrapper.c
build libtls.so tls.c -shared -fPIC; build plugin.so pmix.c -shared -fPIC "$LIBPMIX"; build host host.c; build probe probe.c
build plain pmix.c "$LIBPMIX"; build gprof pmix.c "$LIBPMIX" -pg; build gprof_host host.c -pg
build asan pmix.c "$LIBPMIX" -fsanitize=address; build tsan pmix.c "$LIBPMIX" -fsanitize=thread
build tls pmix.c "$LIBPMIX" -Wl,--no-as-needed "$WORK/libtls.so"; build static wrapper.c -static
build rpath pmix.c "$MPI5/lib/libpmix.so" -Wl,--disable-new-dtags,-rpath,"$MPI5/lib"
mkdir bundle; cp "$LIBPMIX" bundle/libpmix.so.2; cp /bin/echo set_id; chown 61290 set_id; chmod u+s set_id
mpicc.openmpi mpi.c -o mpi4; build mpi5 mpi.c -I"$MPI5/include" "$MPI5/lib/libmpi.so" -Wl,-rpath,"$MPI5/lib"
cat >dlsym.py <<'END'
import ctypes, os
pmix = ctypes.CDLL("libpmix.so.2")
assert pmix.PMIx_Init(None, None, None) == 0
print("own" if len(os.listdir("/proc/self/task")) == 1 else "libpmix")
pmix.PMIx_Finalize(None, None)
END
cat >hide.sh <<END
mount -t tmpfs tmpfs $OLD/lib; mount -t tmpfs tmpfs $NEW/lib; mount -t tmpfs tmpfs stubs/lib; exec /bin/echo ok
END
export ASAN_OPTIONS=detect_leaks=0
while IFS='|' read -r name command; do
  printf '| %s |' "$name"
  for design in audit path stubs hook; do
    output=$(run_design $design -n 1 sh -c "exec $command" 2>errors </dev/null | grep -x 'own\|libpmix\|ok\|visible'; exit "${PIPESTATUS[0]}") || output=fails
    grep -q 'ERROR: ld.so' errors && output+=", message"
    printf ' %s |' "$output"
  done
  echo
done <<END
Plain|./plain
DT_RPATH|./rpath
Copied libpmix|env LD_LIBRARY_PATH=$WORK/bundle ./plain
Wrapper replaces LD_PRELOAD|env LD_PRELOAD=libm.so.6 ./plain
Plugin|./host ./plugin.so 2
Plugin with RTLD_DEEPBIND|./host ./plugin.so 10
dlsym|/usr/bin/python3 dlsym.py
PMIx_Init without libpmix|./probe
gprof|./gprof
gprof and a plugin|./gprof_host ./plugin.so 2
memusage|memusage ./plain
heaptrack|heaptrack -o heap ./plain
perf stat|perf stat -o /dev/null ./plain
Valgrind|valgrind -q ./plain
ASan|setarch -R ./asan
TSan|setarch -R ./tsan
Allocator with static TLS|./tls
The same through ld.so|/lib64/ld-linux-x86-64.so.2 ./tls
glibc of RHEL 9|$RHEL9/ld-linux-x86-64.so.2 --library-path $RHEL9 ./rpath
Set-ID program|./set_id ok
Static wrapper|./static ./plain
unshare|unshare --mount ./plain
Container hides the files|unshare --mount sh hide.sh
END

TIMEFORMAT='%R/%U+%S'
for job in "-n 64 ./mpi4" "-n 32 ./mpi5" "-n 256 ./plain" "-n 1 sh loop.sh"; do
  echo 'for i in $(seq 3000); do /bin/true; done' >loop.sh
  for design in $(for _ in 1 2 3 4 5; do echo audit stubs hook; done); do
    echo "$job: $design $({ time run_design $design $job >/dev/null 2>&1 || echo failed; } 2>&1)"
  done | awk -F'[ /+]' '{ key = $(NF-3); wall[key] = wall[key] " " $(NF-2); cpu[key] = cpu[key] " " $(NF-1) + $NF }
    END { for (key in wall) print key, "elapsed:" wall[key], "CPU:" cpu[key] }' | sed "s|^|$job: |"
done
