#!/bin/bash
# The ranks of every member's steps have BANYAN_MEMBER_INDEX=0, and no BANYAN_RETRY_COUNT.
# CONTROL=1 runs the same model without --reserve.
. "$(dirname "$0")/../support/site.sh"
create_hosts 0
cat >model <<'END'
#!/bin/sh
echo "member=$BANYAN_MEMBER_INDEX retry=$BANYAN_RETRY_COUNT" >>"result.$1"
END
chmod +x model
if [ "$CONTROL" = 1 ]; then command=(-n 6 ./model); else command=(--reserve 2 mpiexec.banyan ./model); fi
timeout 60 "$BANYAN" run --local-nodes 3 --ppn 2 --members 3 --retries 1 "${command[@]}" '{member}' || exit 2
grep . result.?
for member_index in 0 1 2; do
  [ "$(grep -c "^member=$member_index " "result.$member_index")" = 2 ] || exit 1
done
