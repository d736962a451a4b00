#!/bin/bash
# Two members of 3 ranks share a host that cannot be started. Each retry fits on the other two hosts. CONTROL=1 loses that
# host after the launch instead.
source "$(dirname "$0")/../support/common.sh"
exec </dev/null
cat >ssh <<'END'
#!/bin/bash
while [[ $1 == -* ]]; do [ "$1" = -o ] && shift; shift; done
[ "$1" = bad ] && [ -z "$CONTROL" ] && exit 1
exec unshare --uts sh -c "hostname $1; ${*:2}"
END
chmod +x ssh
"$BANYAN" run --ssh-command "$PWD/ssh" --interface lo --hosts a,bad,b --ppn 2 --members 2 --retries 1 \
  sh -c 'sleep 0.2; [ "$(hostname)" = bad ] && kill -KILL "$BANYAN_DAEMON_PID"; sleep 0.3' || exit 1
