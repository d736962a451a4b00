#!/bin/bash
# A task prolog prepends the model's directory to LD_LIBRARY_PATH, as `module load` does. With --broadcast, the node
# then silently runs its own, outdated library. CONTROL=1 omits the prolog.
. "$(dirname "$0")/../support/common.sh"
export HOST_DIRECTORIES=$WORK/hosts PRIVATE_PATH=$WORK/model LD_LIBRARY_PATH=$WORK/model
mkdir -p model hosts/a || exit 2
echo 'int get_version(void) { return VERSION; }' >library.c
echo '#include <stdio.h>
int get_version(void); int main(void) { printf("version %d\n", get_version()); }' >main.c
cc -shared -DVERSION=2 library.c -o model/libphysics.so && cc -shared -DVERSION=1 library.c -o hosts/a/libphysics.so &&
  cc main.c -Lmodel -lphysics -o program || exit 2
printf '#!/bin/sh\necho "export LD_LIBRARY_PATH=%s:$LD_LIBRARY_PATH"\n' "$WORK/model" >prolog && chmod +x prolog
[ "$CONTROL" = 1 ] || options=(--task-prolog "$WORK/prolog")
output=$("$BANYAN" run --broadcast "${options[@]}" --ssh-command "$SUPPORT/private_shell.sh" --interface lo --hosts a ./program 2>&1)
echo "$output; expected version 2, or an error of --broadcast"
grep -q -e version -e --broadcast <<<"$output" || exit 2
[ "$output" != "version 1" ]
