# Sourced by the reproducers. Exit status 1: the fault exists; 0: it is gone; 2: the setup failed.
PREFIX=${BANYAN_PREFIX:-$PWD/build}; BANYAN=$PREFIX/bin/banyan
SUPPORT=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd); PROGRAMS=$SUPPORT/../programs
WORK=$(mktemp -d); cd "$WORK" || exit 2
trap 'for t in "$WORK"/*.tree; do [ -s "$t" ] && "$BANYAN" stop --tree "$t" 2>/dev/null; done; cd /; rm -rf "$WORK"' EXIT
compile_program() { cc -O2 "$PROGRAMS/$1.c" -I"$PREFIX/include" -I"$PREFIX/../include" -L"$PREFIX/lib" -Wl,-rpath,"$PREFIX/lib" -lbanyan -o "$1" || exit 2; }
wait_until() { for _ in $(seq 300); do "$@" && return; sleep 0.1; done; echo "setup timed out: $*"; exit 2; }
