#!/bin/bash
# 128 nodes of one machine stream two tables of 8.4 MB, with a store limit of 10 MiB. Between the fences, one rank on a node that
# is no gateway reads 100 scattered values. The second fence must succeed, because each node's copies and read values fit.
# With CONTROL=1 that rank reads 20 values. READER=40 selects a rank of the gateway.
. "$(dirname "$0")/../support/namespaces.sh"
cat >reader.c <<'EOF'
#include <banyan.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { kValueSize = 16384, kSecondValueSize = SECOND_VALUE_SIZE };

int main(int argument_count, char** arguments) {
  static char value[kSecondValueSize];
  const banyan_rank_t reader = atoi(arguments[1]);
  const int read_count = atoi(arguments[2]);
  banyan_job_info_t job;
  if (banyan_init() || banyan_get_job_info(&job)) return 9;
  memcpy(value, &job.rank, sizeof job.rank);
  if (banyan_put("first", value, kValueSize) || banyan_fence(NULL, NULL)) return 9;
  for (int index = 0; job.rank == reader && index < read_count; ++index) {
    const banyan_rank_t owner = rand() % job.rank_count;
    const void* data;
    size_t size;
    if (banyan_get(owner, "first", &data, &size) || memcmp(data, &owner, sizeof owner)) return 8;
  }
  if (banyan_fence(NULL, NULL) || banyan_put("second", value, kSecondValueSize)) return 9;
  const banyan_status_t status = banyan_fence(NULL, NULL);
  if (job.rank == 0) puts(status == BANYAN_OK ? "success" : banyan_strerror(status));
  return banyan_finalize();
}
EOF
cc -O2 -DSECOND_VALUE_SIZE="${SECOND_VALUE_SIZE:-16384}" reader.c -I"$BANYAN_PREFIX/include" -L"$BANYAN_PREFIX/lib" -Wl,-rpath,"$BANYAN_PREFIX/lib" -lbanyan -o reader || exit 2
is_control && read_count=20 || read_count=100
timeout 60 "$BANYAN" run --local-nodes 128 --ppn 4 --fence-data stream --store-limit "${STORE_LIMIT:-10M}" ./reader ${READER:-44} $read_count >output 2>&1 || { cat output; exit 2; }
echo "second fence after $read_count gets: $(cat output)"
grep -qx success output || exit 1
