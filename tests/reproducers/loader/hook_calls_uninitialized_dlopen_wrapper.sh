#!/bin/bash
# The hook calls a tool's dlopen wrapper before that tool's constructor has run, so a program that is linked with
# libpmix crashes before main. CONTROL=1 gives --pmix-client system, which has no hook.
. "$(dirname "$0")/../support/mpi.sh"
cc -shared -fPIC -x c - -o tool.so <<'END' || exit 2
#define _GNU_SOURCE
#include <dlfcn.h>
static void* (*next_dlopen)(const char*, int);
__attribute__((constructor)) static void initialize_tool(void) { next_dlopen = dlsym(RTLD_NEXT, "dlopen"); }
void* dlopen(const char* path, int flags) { return next_dlopen(path, flags); }
END
cc -x c - -x none $(pkg-config --cflags --libs pmix) -o model <<'END' || exit 2
#include <pmix.h>
int main(void) { pmix_proc_t self; return PMIx_Init(&self, NULL, 0) != PMIX_SUCCESS || PMIx_Finalize(NULL, 0) != PMIX_SUCCESS; }
END
ulimit -c 0
run_model() { "$BANYAN" run -n 2 --time-limit 30 -x LD_PRELOAD="$PWD/tool.so" "$@" ./model; }
run_model --pmix-client system || exit 2
[ "$CONTROL" = 1 ] || run_model || exit 1
