#!/bin/bash
# A rank of a --framework torch job launches another job. All of its ranks get that rank's RANK, WORLD_SIZE and MASTER_PORT.
# CONTROL=1 omits --framework.
. "$(dirname "$0")/../support/site.sh"
create_hosts 0; unset RANK WORLD_SIZE
[ "$CONTROL" = 1 ] || framework="--framework torch"
cat >evaluate <<'END'
#!/bin/sh
echo "rank $BANYAN_RANK of $BANYAN_SIZE: RANK=$RANK WORLD_SIZE=$WORLD_SIZE MASTER_PORT=$MASTER_PORT"
[ "${RANK-$BANYAN_RANK} ${WORLD_SIZE-$BANYAN_SIZE}" = "$BANYAN_RANK $BANYAN_SIZE" ] || touch has_stale_values
END
chmod +x evaluate
timeout 60 "$BANYAN" run -n 4 $framework sh -c '[ "$BANYAN_RANK" != 0 ] || banyan run -n 2 ./evaluate' || exit 2
[ ! -e has_stale_values ] || exit 1
