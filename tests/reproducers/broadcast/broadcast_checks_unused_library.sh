#!/bin/bash
# The first program runs only on n1 and links a library by its path. n2 lacks that library but does not load it, so the coupled
# job must start with --broadcast. CONTROL=1 gives n2 the library.
. "$(dirname "$0")/../support/hosts.sh"
create_hosts 2; start_sshd
mkdir io; echo 'int get_status(void) { return 0; }' > io.c
echo 'int get_status(void); int main(void) { return get_status(); }' > server.c
cc -shared -fPIC io.c -o io/libio.so && cc server.c "$WORK/io/libio.so" -o server || exit 2
[ "$CONTROL" = 1 ] || run_on_host n2 mount -t tmpfs tmpfs "$WORK/io" || exit 2
"$BANYAN" run --ssh-command "$SSH" --broadcast --hosts n1,n2 --ppn 1 -n 1 ./server : -n 1 hostname > output
status=$?
echo "status $status; the second program ran on '$(cat output)' (expected 'n2')"
[ "$status" = 0 ] || exit 1
