# Sourced after two_users.sh. The other user puts a library at each path that a rank gives its loader.
LOADER_VARIABLES="LD_PRELOAD LD_AUDIT I_MPI_PMI_LIBRARY"
cc -shared -fPIC -x c - -o "$WORK/foreign.so" <<'END' || exit 2
#include <stdio.h>
__attribute__((constructor)) static void print_message(void) { dprintf(1, "foreign library runs\n"); }
unsigned la_version(unsigned version) { return 0; }
END

# plant_library FILE NAME...: FILE has a rank's values of LOADER_VARIABLES, and each NAME was in /dev/shm.
plant_library() {
  grep -q lib/banyan "$1" || { echo "the rank's variables name no library of banyan"; exit 2; }
  local name path platform
  for name in "${@:2}"; do $AS_OTHER mkdir "/dev/shm/$name"; done
  for path in $(tr : ' ' <"$1"); do
    for platform in x86_64 haswell xeon_phi aarch64; do
      $AS_OTHER install -D "$WORK/foreign.so" "${path/\$PLATFORM/$platform}" 2>/dev/null
    done
  done
}
