#!/bin/bash
# Known issue: see docs/known-issues.md.
# optional_get_misses_fenced_key.sh with the PMIx 3.2 that Open MPI 4.1 bundles.
PMIX_LIBRARIES=openmpi4 exec "$(dirname "$0")/../pmix/optional_get_misses_fenced_key.sh"
