#!/bin/bash
# `python3 -I` ignores PYTHONUNBUFFERED, and abort does not flush sys.stdout.
. "$(dirname "$0")/../support/common.sh"
cat >rank.py <<'PYTHON'
import os, sys
sys.path.append(sys.argv[1])
import banyan

banyan.init()
print("pressure is negative in cell 17", flush=os.environ.get("CONTROL") == "1")
banyan.abort(3)
PYTHON
timeout 60 "$BANYAN" run -n 1 python3 -B -I rank.py "$PREFIX/lib/python3/dist-packages" >output
[ $? = 3 ] || exit 2
grep pressure output
