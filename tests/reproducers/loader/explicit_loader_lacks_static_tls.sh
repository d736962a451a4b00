#!/bin/bash
# A program with a library that has large static thread-local storage (jemalloc, TSan's runtime) does not
# start under banyan if a wrapper runs it through the dynamic loader, or from a memfd. It needs no MPI.
# CONTROL=1 executes the same program directly.
. "$(dirname "$0")/../support/cross_job.sh"
echo '__thread char cache[2632] __attribute__((tls_model("initial-exec"))); int read_cache(void) { return cache[0]; }' >library.c
echo 'int read_cache(void); int main(void) { return read_cache(); }' >forecast.c
mkdir lib && cc -shared -fPIC library.c -o lib/libcache.so && cc forecast.c -Llib -lcache -Wl,-rpath,"$PWD/lib" -o forecast || fail_setup "cannot compile"
loader=$(ldd forecast | awk '/ld-linux/ { print $1 }')
command=("$loader" --library-path lib ./forecast)
[ "$CONTROL" = 1 ] && command=(./forecast)
"${command[@]}" || fail_setup "the program fails without banyan"
"$BANYAN" run -n 2 --time-limit 60 "${command[@]}"
status=$?
echo "exit status $status"
[ $status = 0 ]
