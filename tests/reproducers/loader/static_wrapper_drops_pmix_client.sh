#!/bin/bash
# Known issue: see docs/known-issues.md.
# A statically linked wrapper replaces LD_PRELOAD, so its program silently gets libpmix's client, which starts a thread.
# CONTROL=1 links the wrapper dynamically.
. "$(dirname "$0")/../support/namespaces.sh"
echo '#include <stdlib.h>
#include <unistd.h>
int main(int argc, char** argv) { setenv("LD_PRELOAD", "libm.so.6", 1); return execv(argv[1], argv + 1); }' >wrapper.c
echo '#include <stdio.h>
#include <sys/stat.h>
int PMIx_Init(void*, void*, long), PMIx_Finalize(void*, long);
int main(void) {
  struct stat threads;
  if (PMIx_Init(0, 0, 0) != 0 || stat("/proc/self/task", &threads) != 0) return 1;
  puts(threads.st_nlink == 3 ? "own" : "system");
  return PMIx_Finalize(0, 0);
}' >model.c
cc wrapper.c $([ -n "$CONTROL" ] || echo -static) -o wrapper && cc model.c $(pkg-config --libs pmix) -o model || exit 2
client=$("$BANYAN" run -n 1 --time-limit 60 ./wrapper ./model) || exit 2
echo "the client is: $client"
[ "$client" = own ]
