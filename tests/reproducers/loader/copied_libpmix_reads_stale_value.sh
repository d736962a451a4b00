#!/bin/bash
# If libpmix.so.2 is a regular file, as after `cp -L` into a bundle, the program silently gets libpmix's client, and
# reads a replaced value after a fence. CONTROL=1 has the same file behind its usual symbolic link.
. "$(dirname "$0")/../support/cross_job.sh"
build_pmix_program pmix_calls
library=$(readlink -f "$(ldd pmix_calls | awk '/libpmix/ { print $3 }')")
mkdir bundle || exit 2
if [ "$CONTROL" = 1 ]; then
  cp "$library" bundle && ln -s "${library##*/}" bundle/libpmix.so.2
else
  cp "$library" bundle/libpmix.so.2
fi || exit 2
"$BANYAN" run --local-nodes 2 -n 2 --time-limit 60 -x LD_LIBRARY_PATH="$PWD/bundle" ./pmix_calls \
  0/commit:key:old fence 1/get:0.0:key fence 0/commit:key:new fence 1/get:0.0:key >output 2>&1 || fail_setup "$(cat output)"
grep get: output
grep -q 'get:0.0:key status=0 new' output
