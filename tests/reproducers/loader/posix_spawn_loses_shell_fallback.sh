#!/bin/bash
# A program that was linked against glibc 2.14 or older, as with conda's CentOS 6 sysroot, uses the posix_spawn that runs
# a script without "#!" through sh. The hook calls the newer version, which fails. CONTROL=1 gives --pmix-client system.
. "$(dirname "$0")/../support/common.sh"
[ "$(uname -m)" = x86_64 ] || exit 0  # other architectures have one version
cc -x c - -o model <<'END' || exit 2
#include <spawn.h>
#include <stdio.h>
#include <string.h>
#include <sys/wait.h>
__asm__(".symver posix_spawn, posix_spawn@GLIBC_2.2.5");
int main(int argc, char** argv, char** environment) {
  int status = posix_spawn(NULL, argv[1], NULL, NULL, argv + 1, environment);
  if (status != 0) printf("posix_spawn: %s\n", strerror(status)); else wait(&status);
  return status != 0;
}
END
echo 'exit 0' >script && chmod +x script && ./model ./script || exit 2
[ "$CONTROL" = 1 ] && options="--pmix-client system"
"$BANYAN" run -n 1 --time-limit 30 $options ./model ./script || exit 1
