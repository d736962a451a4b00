#!/bin/bash
# --broadcast silently omits a library for which ldd prints no "=>": one that is linked by its path, or found through an
# empty element of LD_LIBRARY_PATH. Nodes then run their own, outdated version. CONTROL=1 links and finds it by name.
. "$(dirname "$0")/../support/common.sh"
export HOST_DIRECTORIES=$WORK/hosts PRIVATE_PATH=$WORK/model
mkdir -p model hosts/a hosts/b && cd model
echo 'int get_version(void) { return VERSION; }' >library.c
echo 'int main(void) { printf("version %d\n", get_version()); }' >main.c
cc -shared -DVERSION=2 library.c -o libphysics.so && cc -shared -DVERSION=1 library.c -o ../hosts/a/libphysics.so &&
  cp ../hosts/a/libphysics.so ../hosts/b && cc -w main.c -L. -lphysics -o by_name && cc -w main.c "$PWD/libphysics.so" -o by_path || exit 2
run_job() { "$BANYAN" run --broadcast --ssh-command "$SUPPORT/private_shell.sh" --interface lo --hosts a,b "$1" 2>&1 | tee -a ../output; }
if [ "$CONTROL" = 1 ]; then
  LD_LIBRARY_PATH=$PWD run_job ./by_name
else
  run_job ./by_path
  LD_LIBRARY_PATH=/nonexistent: run_job ./by_name
fi
grep -q -e version -e --broadcast ../output || exit 2
outdated_count=$(grep -c 'version 1' ../output)
echo "$outdated_count ranks ran the node's version 1 instead of the launcher's version 2; expected 0"
[ "$outdated_count" = 0 ]
