#!/bin/bash
# As core_dump_delays_death.sh, in a job that the death ends.
exec "$(dirname "$0")/core_dump_delays_death.sh" --on-failure abort
