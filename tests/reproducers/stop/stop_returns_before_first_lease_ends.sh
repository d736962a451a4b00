#!/bin/bash
# `stop` must also wait for a daemon that is cut off right after `start`, during its first lease of 20 s.
KEEPS_FIRST_LEASE=1 exec "$(dirname "$0")/stop_returns_before_daemons_exit.py"
