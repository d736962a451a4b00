"""Exits with 1 if the core file argv[1] is truncated, and with 2 if it does not exist."""

import os
import struct
import sys

if not os.path.exists(sys.argv[1]):
    sys.exit(2)
with open(sys.argv[1], "rb") as core_file:
    headers = core_file.read(1 << 20)
(segment_count,) = struct.unpack_from("<H", headers, 56)
offset, _, _, segment_size = struct.unpack_from("<4Q", headers, 64 + 56 * (segment_count - 1) + 8)
file_size = os.path.getsize(sys.argv[1])
print(f"the core file has {file_size} bytes; expected {offset + segment_size}")
sys.exit(int(file_size < offset + segment_size))
