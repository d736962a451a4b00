# Sourced before common.sh. Needs root. Runs the calling script again in private namespaces with an
# empty /dev/shm, and defines commands that run as two unprivileged numeric user ids.
if [ -z "$IN_USERS_NAMESPACE" ]; then
  unshare --net --pid --mount --fork true || exit 2
  IN_USERS_NAMESPACE=1 exec unshare --net --pid --mount --fork --mount-proc --kill-child \
    bash -c 'bash "$@"; exit $?' init "$0" "$@"
fi
ip link set lo up && mount -t tmpfs -o mode=1777 tmpfs /dev/shm || exit 2
OWNER_ID=${OWNER_ID:-61290}; OTHER_ID=$((OWNER_ID + 1))
AS_OWNER="setpriv --reuid=$OWNER_ID --regid=$OWNER_ID --clear-groups"
AS_OTHER="setpriv --reuid=$OTHER_ID --regid=$OTHER_ID --clear-groups"
# Call after common.sh.
prepare_work_directory() {
  chown "$OWNER_ID" "$WORK" && chmod 755 "$WORK" && export HOME=$WORK || exit 2
  $AS_OWNER "$BANYAN" --version >/dev/null || { echo "user $OWNER_ID cannot execute $BANYAN"; exit 2; }
}
