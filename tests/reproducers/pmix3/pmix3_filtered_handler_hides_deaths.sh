#!/bin/bash
# Known issue: see docs/known-issues.md.
# filtered_handler_hides_deaths.sh with the PMIx 3.2 that Open MPI 4.1 bundles.
PMIX_LIBRARIES=openmpi4 exec "$(dirname "$0")/../pmix_events/filtered_handler_hides_deaths.sh"
