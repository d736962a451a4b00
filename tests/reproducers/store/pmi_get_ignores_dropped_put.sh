#!/bin/bash
# A libbanyan fence exceeds the store limit, and drops a PMI-1 put too. After the next PMI-1 barrier, which succeeds, a get returns
# the older value. CONTROL=1 stays within the limit.
. "$(dirname "$0")/../support/namespaces.sh"
compile_program dropped_pmi_put -L"$BANYAN_PREFIX/lib/banyan" -Wl,-rpath,"$BANYAN_PREFIX/lib/banyan" -lpmi
key_count=2500; is_control && key_count=100
"$BANYAN" run --local-nodes 3 --ppn 1 --store-limit 4M --time-limit 30 ./dropped_pmi_put $key_count >output 2>&1
echo "status $?"; cat output
grep -q 'replaced=old' output && exit 1
grep -q 'replaced=new' output || exit 2
