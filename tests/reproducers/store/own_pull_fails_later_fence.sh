#!/bin/bash
# Known issue: see docs/known-issues.md.
# As gateway_pull_fails_later_fence.sh, but the reader is a rank of the gateway itself.
READER=40 exec "$(dirname "$0")/gateway_pull_fails_later_fence.sh"
