#!/bin/bash
# pmix_server_pause_fails_get.sh, which gives --pmix-client system, for a get with PMIX_RANK_UNDEF.
OWNER=undefined exec "$(dirname "$0")/pmix_server_pause_fails_get.sh"
