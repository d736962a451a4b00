#!/bin/bash
# Logins on n5 to n7 stall for 8 s. Their parent returns them to the root, so each host starts two daemons, and the root's
# fails on the only port of --port-range. CONTROL=1 shortens the stall to 3 s.
. "$(dirname "$0")/../support/hosts.sh"
create_hosts 13
cat >login <<END
#!/bin/sh
case \$(hostname) in n[567]) flock -s $WORK/lock true ;; esac
exec sh -c "\$SSH_ORIGINAL_COMMAND"
END
chmod +x login; start_sshd -o "ForceCommand $WORK/login"
[ "$CONTROL" = 1 ] && stall_s=3 || stall_s=8
for _ in 1 2 3; do
  flock lock sleep $stall_s &
  # At this concurrency n4 starts n5 to n7, as a host does by default in a launch of over 64.
  timeout 60 "$BANYAN" run --ssh-command "$SSH" --hosts 'n[1-13]' --spawn-concurrency 8 --ppn 1 --port-range 7000-7000 true 2>errors && continue
  tail -1 errors
  grep -q 'cannot listen' errors && exit 1
  exit 2
done
