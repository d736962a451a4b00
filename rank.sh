./fill_store 4 >"fence.$1.$BANYAN_RANK"
[ "$1" = 0 ] || exec grep -q success "fence.$1.$BANYAN_RANK"
[ "$BANYAN_RANK" = 1 ] && echo $PPID >daemon_pid
exec sleep 60
