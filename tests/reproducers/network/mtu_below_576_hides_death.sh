#!/bin/bash
# Known issue: see docs/known-issues.md.
# As small_mtu_blackhole_hides_death.py, but the port drops packets of over 540 bytes,
# which includes the fallback segments. CONTROL=1 passes those.
MAX_PACKET_BYTES=540 exec "$(dirname "$0")/small_mtu_blackhole_hides_death.py"
