"""A FUSE view of a directory that reports an exceeded quota as an NFS client does.

While FLAG_FILE exists, a write that extends a file returns success but is discarded, and the next
fsync or close of that descriptor returns EDQUOT; see close(2).
Usage: write_behind_file_system.py DIRECTORY MOUNT_DIRECTORY FLAG_FILE. Returns once mounted.
"""

import contextlib
import ctypes
import errno
import os
import struct
import sys

LOOKUP, FORGET, GETATTR, SETATTR, MKDIR, UNLINK, RMDIR, RENAME, LINK = 1, 2, 3, 4, 9, 10, 11, 12, 13
OPEN, READ, WRITE, RELEASE, FSYNC, FLUSH, INIT = 14, 15, 16, 18, 20, 25, 26
OPENDIR, READDIR, RELEASEDIR, FSYNCDIR, CREATE, INTERRUPT, BATCH_FORGET = 27, 28, 29, 30, 35, 36, 42
SETS_MODE, SETS_SIZE, DIRECT_IO = 1, 8, 1

directory, mount_directory, flag_file = sys.argv[1:]
device = os.open("/dev/fuse", os.O_RDWR)
options = f"fd={device},rootmode=40000,user_id=0,group_id=0".encode()
if ctypes.CDLL(None).mount(b"mock", mount_directory.encode(), b"fuse", 0, options) != 0:
    sys.exit("mount failed")
if os.fork() != 0:
    os._exit(0)
os.umask(0)
descriptors = {1: os.open(directory, os.O_PATH)}  # by node id
failed_handles = set()
listings = {}


def get_path(node, name=b""):
    return b"/proc/self/fd/%d" % descriptors[node] + (b"/" + name if name else b"")


def pack_attributes(node):
    status = os.fstat(descriptors[node])
    times = (int(status.st_atime), int(status.st_mtime), int(status.st_ctime), 0, 0, 0)
    owner = (status.st_mode, status.st_nlink, status.st_uid, status.st_gid)
    return struct.pack("6Q10I", status.st_ino, status.st_size, 0, *times, *owner, 0, 4096, 0)


def pack_entry(path):
    node = os.lstat(path).st_ino + 1
    if node not in descriptors:
        descriptors[node] = os.open(path, os.O_PATH | os.O_NOFOLLOW)
    return struct.pack("4Q2I", node, 0, 0, 0, 0, 0) + pack_attributes(node)


def handle_request(opcode, node, body):
    if opcode == INIT:
        return struct.pack("4I2HI", 7, 22, 0, 1 << 5, 0, 0, 128 << 10)
    if opcode == LOOKUP:
        return pack_entry(get_path(node, body[:-1]))
    if opcode in (GETATTR, SETATTR):
        if opcode == SETATTR and body[0] & SETS_SIZE:
            os.truncate(get_path(node), struct.unpack_from("Q", body, 16)[0])
        if opcode == SETATTR and body[0] & SETS_MODE:
            os.chmod(get_path(node), struct.unpack_from("I", body, 68)[0] & 0o7777)
        return bytes(16) + pack_attributes(node)
    if opcode == MKDIR:
        path = get_path(node, body[8:-1])
        os.mkdir(path, struct.unpack_from("I", body)[0])
        return pack_entry(path)
    if opcode in (UNLINK, RMDIR):
        (os.unlink if opcode == UNLINK else os.rmdir)(get_path(node, body[:-1]))
    elif opcode == RENAME:
        old_name, new_name = body[8:-1].split(b"\0")
        os.rename(get_path(node, old_name), get_path(struct.unpack_from("Q", body)[0], new_name))
    elif opcode == LINK:
        source = get_path(struct.unpack_from("Q", body)[0])
        os.link(source, body[8:-1], dst_dir_fd=descriptors[node], follow_symlinks=True)
        return pack_entry(get_path(node, body[8:-1]))
    elif opcode == OPEN:
        flags = struct.unpack_from("I", body)[0] & (os.O_ACCMODE | os.O_APPEND)
        return struct.pack("QII", os.open(get_path(node), flags), DIRECT_IO, 0)
    elif opcode == CREATE:
        flags, mode = struct.unpack_from("II", body)
        path = get_path(node, body[16:-1])
        handle = os.open(path, flags & (os.O_ACCMODE | os.O_APPEND | os.O_EXCL) | os.O_CREAT, mode)
        return pack_entry(path) + struct.pack("QII", handle, DIRECT_IO, 0)
    elif opcode == READ:
        handle, offset, size = struct.unpack_from("QQI", body)
        return os.pread(handle, size, offset)
    elif opcode == WRITE:
        handle, offset, size = struct.unpack_from("QQI", body)
        if os.path.exists(flag_file) and offset + size > os.fstat(handle).st_size:
            failed_handles.add(handle)
        else:
            os.pwrite(handle, body[40:], offset)
        return struct.pack("II", size, 0)
    elif opcode in (FLUSH, FSYNC):
        handle = struct.unpack_from("Q", body)[0]
        if handle in failed_handles:
            failed_handles.remove(handle)
            raise OSError(errno.EDQUOT, "")
    elif opcode == OPENDIR:
        handle = os.open(get_path(node), os.O_RDONLY)
        listings[handle] = os.listdir(get_path(node))
        return struct.pack("QII", handle, 0, 0)
    elif opcode == READDIR:
        handle, offset, _ = struct.unpack_from("QQI", body)
        return b"".join(
            struct.pack("QQII", 1, offset + 1, len(name), 0) + name + bytes(-len(name) % 8)
            for name in listings[handle][offset : offset + 1]
        )
    elif opcode in (RELEASE, RELEASEDIR):
        os.close(struct.unpack_from("Q", body)[0])
    elif opcode != FSYNCDIR:
        raise OSError(errno.ENOSYS, "")
    return b""


while True:
    request = os.read(device, 1 << 20)
    _, opcode, request_id, node = struct.unpack_from("IIQQ", request)
    if opcode in (FORGET, BATCH_FORGET, INTERRUPT):
        continue
    try:
        error_number, reply = 0, handle_request(opcode, node, request[40:])
    except OSError as error:
        error_number, reply = error.errno, b""
    with contextlib.suppress(FileNotFoundError):  # the caller has been killed
        os.write(device, struct.pack("IiQ", 16 + len(reply), -error_number, request_id) + reply)
