#!/bin/bash
# An exiting bash sends SIGTERM to a suspended job after SIGHUP, which must not end the grace period. CONTROL=1 omits SIGTERM.
SECOND_SIGNAL=TERM exec "$(dirname "$0")/closed_terminal_skips_grace_period.sh"
