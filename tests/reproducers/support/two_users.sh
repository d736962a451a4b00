# Sourced first. Adds two unprivileged users to namespaces.sh.
. "$(dirname "${BASH_SOURCE[0]}")/namespaces.sh"
unset TMPDIR ${!OMPI_MCA_*}
OWNER_ID=61290; OTHER_ID=61291
AS_OWNER="setpriv --reuid=$OWNER_ID --regid=$OWNER_ID --clear-groups"
AS_OTHER="setpriv --reuid=$OTHER_ID --regid=$OTHER_ID --clear-groups"
