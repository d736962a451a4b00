#!/bin/bash
# An output file is readable by its owner and by one named user, but not by its group. After a rerun
# the group must still be refused. CONTROL=1 leaves the file at mode 0600, without an ACL.
. "$(dirname "$0")/../support/two_users.sh"
NAMED_ID=61292
AS_GROUP_MEMBER="setpriv --reuid=$OTHER_ID --regid=$OWNER_ID --clear-groups"
AS_NAMED_USER="setpriv --reuid=$NAMED_ID --regid=$NAMED_ID --clear-groups"
chown "$OWNER_ID:$OWNER_ID" . && umask 077 && export HOME=$WORK || exit 2
run_model() { $AS_OWNER "$BANYAN" run -n 1 --output 'log.%t' echo "$1" || exit 2; }
run_model "first forecast"
# As setfacl -m u:NAMED_ID:r log.0
[ -n "$CONTROL" ] || $AS_OWNER /usr/bin/python3 - "$NAMED_ID" <<'END' || exit 2
import os, struct, sys
OWNER, NAMED_USER, GROUP, MASK, OTHER, NO_ID = 1, 2, 4, 16, 32, 0xFFFFFFFF
entries = [(OWNER, 6, NO_ID), (NAMED_USER, 4, int(sys.argv[1])), (GROUP, 0, NO_ID), (MASK, 4, NO_ID), (OTHER, 0, NO_ID)]
os.setxattr("log.0", "system.posix_acl_access", struct.pack("<I", 2) + b"".join(struct.pack("<HHI", *entry) for entry in entries))
END
$AS_GROUP_MEMBER cat log.0 2>/dev/null && exit 2
[ -n "$CONTROL" ] || $AS_NAMED_USER cat log.0 >/dev/null || exit 2
run_model "second forecast"
status=0
if text=$($AS_GROUP_MEMBER cat log.0 2>/dev/null); then echo "a member of the group reads: $text"; status=1; fi
[ -n "$CONTROL" ] || $AS_NAMED_USER cat log.0 >/dev/null 2>&1 || echo "the named user is refused"
exit $status
