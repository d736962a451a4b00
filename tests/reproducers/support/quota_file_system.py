"""A FUSE file system with one file, `log`, and a quota of 64 KiB.

Like an NFS client, it accepts every write and reports EDQUOT at fsync and close; see close(2).
Usage: output_quota_file_system.py MOUNT_DIRECTORY. Returns once mounted; a child serves the
requests.
"""

import ctypes
import errno
import os
import struct
import sys

QUOTA_BYTES = 64 << 10
LOOKUP, FORGET, GETATTR, SETATTR, OPEN, WRITE, RELEASE, FSYNC, FLUSH, INIT = (
    1,
    2,
    3,
    4,
    14,
    16,
    18,
    20,
    25,
    26,
)
INTERRUPT, BATCH_FORGET = 36, 42
device = os.open("/dev/fuse", os.O_RDWR)
options = f"fd={device},rootmode=40000,user_id=0,group_id=0".encode()
if ctypes.CDLL(None).mount(b"quota", sys.argv[1].encode(), b"fuse", 0, options) != 0:
    sys.exit("mount failed")
if os.fork() != 0:
    os._exit(0)
file_size, pending_error = 0, 0


def pack_attributes(inode):
    mode = 0o40755 if inode == 1 else 0o100644
    return struct.pack("6Q10I", inode, file_size, 0, 0, 0, 0, 0, 0, 0, mode, 1, 0, 0, 0, 4096, 0)


while True:
    request = os.read(device, 1 << 20)
    _, opcode, request_id, inode = struct.unpack_from("IIQQ", request)
    body, error, reply = request[40:], 0, b""
    if opcode in (FORGET, BATCH_FORGET, INTERRUPT):
        continue
    if opcode == INIT:
        reply = struct.pack("4I2HI", 7, 22, 0, 1 << 5, 0, 0, 128 << 10)
    elif opcode == LOOKUP and body == b"log\0":
        reply = struct.pack("4Q2I", 2, 0, 0, 0, 0, 0) + pack_attributes(2)
    elif opcode in (GETATTR, SETATTR):
        if opcode == SETATTR and body[0] & 8:
            file_size = struct.unpack_from("Q", body, 16)[0]
        reply = bytes(16) + pack_attributes(inode)
    elif opcode == OPEN:
        reply = struct.pack("QII", 0, 1, 0)
    elif opcode == WRITE:
        offset, size = struct.unpack_from("QI", body, 8)
        if offset + size > QUOTA_BYTES:
            pending_error = errno.EDQUOT
        file_size = min(offset + size, QUOTA_BYTES)
        reply = struct.pack("II", size, 0)
    elif opcode in (FLUSH, FSYNC):
        error, pending_error = pending_error, 0
    elif opcode != RELEASE:
        error = errno.ENOENT if opcode == LOOKUP else errno.ENOSYS
    os.write(device, struct.pack("IiQ", 16 + len(reply), -error, request_id) + reply)
