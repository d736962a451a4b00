#!/bin/bash
# banyan_init must succeed below a tcsh script. Needs tcsh. CONTROL=1 uses bash.
. "$(dirname "$0")/../support/common.sh"
shell=tcsh; [ "$CONTROL" = 1 ] && shell=bash
command -v $shell || exit 2
printf '%s\n' '#include <banyan.h>' 'int main(void) { return banyan_init() || banyan_finalize(); }' >program.c
compile_source program.c program
echo ./program >wrapper
"$BANYAN" run -n 2 $shell -f wrapper || exit 1
