#!/bin/bash
# A script of a --broadcast job passes its environment to a later job, as sbatch does. Another user, who has seen the
# script's path, puts a library into each directory of that path. The later job must not load it. CONTROL=1 plants nothing.
. "$(dirname "$0")/../support/two_users.sh"
mkdir owner && chown $OWNER_ID owner && cd owner && export HOME=$PWD || exit 2
echo '#include <unistd.h>
__attribute__((constructor)) static void print_message(void) { write(1, "foreign library\n", 16); }' >foreign.c
echo 'int main(void) {}' >model.c
cc -shared -fPIC foreign.c -o foreign.so && cc model.c -Wl,--no-as-needed -lm -o model || exit 2
printf '#!/bin/sh\nexport -p >environment; echo "$0"\n' >script && chmod 755 script || exit 2
path=$($AS_OWNER "$BANYAN" run -n 1 --broadcast ./script) && grep -q "LD_LIBRARY_PATH=./" environment || exit 2
while [ -z "$CONTROL" ] && path=${path%/*} && [[ $path = */banyan-* ]]; do
  for directory in "$path" "$path/lib"; do $AS_OTHER install -D foreign.so "$directory/libm.so.6" || exit 2; done
done
! $AS_OWNER sh -c '. ./environment; ./model' | grep foreign
