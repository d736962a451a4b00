#!/bin/bash
# With --broadcast, ranks must not silently load a node's outdated library through DT_RPATH.
# CONTROL=1 links with DT_RUNPATH.
. "$(dirname "$0")/../support/common.sh"
export HOST_DIRECTORIES=$WORK/hosts PRIVATE_PATH=$WORK/model
tag_option=--disable-new-dtags; [ "$CONTROL" = 1 ] && tag_option=--enable-new-dtags
mkdir -p model hosts/a hosts/b
echo 'int get_version(void) { return VERSION; }' >library.c
printf '%s\n' '#include <stdio.h>' 'int get_version(void);' 'int main(void) { printf("version %d\n", get_version()); }' >main.c
cc -shared -DVERSION=2 library.c -o model/libphysics.so && cc -shared -DVERSION=1 library.c -o hosts/a/libphysics.so &&
  cc main.c -Lmodel -lphysics "-Wl,$tag_option,-rpath,$PRIVATE_PATH" -o program || exit 2
"$BANYAN" run --broadcast --ssh-command "$SUPPORT/private_shell.sh" --interface lo --hosts a,b ./program 2>&1 | tee output
grep -q -e version -e --broadcast output || exit 2
! grep -q 'version 1' output
