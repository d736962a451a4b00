#!/bin/bash
# If FILE.log is a symbolic link, the log must have the results.
REQUIRES_RESULTS=1 exec "$(dirname "$0")/linked_event_log_has_no_warning.sh"
