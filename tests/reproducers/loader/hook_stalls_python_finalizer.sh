#!/bin/bash
# A finalizer calls sys.stderr.isatty() while Python exits, and then writes its results. With the preloaded hook, Python 3.8 gets
# SIGSEGV, and other releases run hundreds of times slower. PYTHON names the interpreter. CONTROL=1 asks sys.stdout instead.
. "$(dirname "$0")/../support/common.sh"
cat >rank.py <<'PYTHON'
import sys
class Writer:
    def __init__(self):
        self.stream = getattr(sys, sys.argv[1])
        self.file = open("results", "w")
    def __del__(self):
        if self.stream.isatty():
            self.stream.write("saving\n")
        for index in range(500000):
            self.file.write("%d\n" % index)
        self.file.close()
writer = Writer()
PYTHON
[ "$CONTROL" = 1 ] && stream=stdout || stream=stderr
"$BANYAN" run -n 1 --time-limit 10 "${PYTHON:-python3}" rank.py $stream </dev/null
exit_status=$?
echo "status $exit_status, $(wc -l <results) of 500000 lines"
[ $exit_status = 0 ] && [ "$(wc -l <results)" = 500000 ]
