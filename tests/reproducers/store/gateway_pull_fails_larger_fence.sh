#!/bin/bash
# As gateway_pull_fails_later_fence.sh, but the first table fits half of the store limit, and the second has 42 MB.
SECOND_VALUE_SIZE=81920 STORE_LIMIT=18M exec "$(dirname "$0")/gateway_pull_fails_later_fence.sh"
