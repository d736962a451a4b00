#!/bin/bash
# A member's script exports HOSTNAME, as /etc/profile of RHEL does, and the launcher had none. Every rank of its step gets
# the script's host. CONTROL=1 exports HOSTNAME to the launcher too.
. "$(dirname "$0")/../support/site.sh"
create_hosts 2; start_agents
export -n HOSTNAME
[ "$CONTROL" = 1 ] && export HOSTNAME=login
timeout 30 banyan run $AGENT --hosts n1,n2 --ppn 1 --reserve 2 \
  sh -c 'export HOSTNAME=$(hostname); banyan run printenv HOSTNAME' >names </dev/null || exit 2
echo "HOSTNAME of the ranks:" $(sort names) "(expected n1 n2)"
[ "$(sort names | xargs)" = "n1 n2" ] || exit 1
# A value that an option of the member has set stays, although it names the script's host.
timeout 30 banyan run $AGENT --hosts n1,n2 --ppn 1 --reserve 2 -x HOST=n1 banyan run printenv HOST >names </dev/null || exit 2
echo "HOST of the ranks:" $(sort names) "(expected n1 n1)"
[ "$(xargs <names)" = "n1 n1" ] || exit 1
