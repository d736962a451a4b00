#!/bin/bash
# A parent connects to 40 children in turn. Each has 256 KiB of values and then crashes. With a limit of 4 MiB, all rounds
# must succeed. CONTROL=1 lets each child disconnect instead.
. "$(dirname "$0")/../support/namespaces.sh"
compile_pmix_program dying_children
end=crash; is_control && end=disconnect
"$BANYAN" run --local-nodes 2 --ppn 1 -n 1 --store-limit 4M --on-failure tolerate --time-limit 120 ./dying_children 40 $end >output 2>errors
echo "status $?; $(tail -n 1 output); $(tail -n 1 errors)"
grep -q '^round 2: .*SUCCESS' output || exit 2
grep -q '^round 40: .*SUCCESS' output || exit 1
