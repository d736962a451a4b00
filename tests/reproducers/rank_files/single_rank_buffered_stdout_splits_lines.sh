#!/bin/bash
# One rank of a C program prints whole lines to stdout, which stdio buffers, and to stderr.
# Its --output file must have whole lines, as it has with two ranks.
. "$(dirname "$0")/../support/common.sh"
cat >model.c <<'C'
#include <stdio.h>
int main(void) {
  for (int index = 0; index < 20000; ++index) {
    printf("stdout %d\n", index);
    if (index % 100 == 0) fprintf(stderr, "stderr %d\n", index);
  }
}
C
cc model.c -o model || exit 2
[ "${CONTROL:-0}" = 1 ] && rank_count=2 || rank_count=1
timeout 60 "$BANYAN" run -n $rank_count --output output.txt ./model </dev/null || exit 2
split_count=$(grep -cvE '^std(out|err) [0-9]+$' output.txt)
echo "$split_count of $(wc -l <output.txt) lines are split"
[ "$split_count" = 0 ] || exit 1
