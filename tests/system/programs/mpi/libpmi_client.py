"""A rank that checks the functions of the libpmi that the daemon selects for Intel MPI."""

import ctypes
import fcntl
import os
import sys

FAIL, ERR_INIT, ERR_INVALID_ARG, ERR_INVALID_KEY, ERR_INVALID_KEY_LENGTH = -1, 1, 3, 4, 5
ERR_INVALID_VAL, ERR_INVALID_VAL_LENGTH, ERR_INVALID_LENGTH = 6, 7, 8
library = ctypes.CDLL(os.environ["I_MPI_PMI_LIBRARY"])


def get_integer(function_name: str) -> int:
    value = ctypes.c_int()
    assert getattr(library, function_name)(ctypes.byref(value)) == 0, function_name
    return value.value


def put_value(key: str, value: str) -> int:
    return int(library.PMI_KVS_Put(kvs_name, key.encode(), value.encode()))


def get_value(key: str, length: int = 0) -> str | int:
    """Returns the value or the error code."""
    buffer = ctypes.create_string_buffer(length or value_capacity)
    status = library.PMI_KVS_Get(kvs_name, key.encode(), buffer, len(buffer))
    return int(status) or buffer.value.decode()


def make_value(peer: int) -> str:
    return (f"{peer} rc=1 " * value_capacity)[: value_capacity - 1]


def check_errors() -> None:
    assert put_value("a b", "") == put_value("a\n", "") == ERR_INVALID_KEY
    assert put_value(64 * "k", "") == ERR_INVALID_KEY_LENGTH
    assert put_value("k", "a\ncmd=abort") == ERR_INVALID_VAL
    assert put_value("k", value_capacity * "v") == ERR_INVALID_VAL_LENGTH
    assert library.PMI_KVS_Put(b"other", b"k", b"v") == ERR_INVALID_ARG
    assert library.PMI_Get_rank(None) == ERR_INVALID_ARG
    assert get_value("value-0", value_capacity - 1) == ERR_INVALID_LENGTH
    assert get_value("missing-0") == FAIL


def check_gets_without_the_daemon() -> None:
    """Every owner has been read before, so the gets must succeed without the socket."""
    descriptor = int(os.environ["PMI_FD"])
    saved_descriptor = os.dup(descriptor)
    os.close(descriptor)
    assert all(get_value(f"value-{peer}") == make_value(peer) for peer in range(size))
    os.dup2(saved_descriptor, descriptor)


def buffer_output_for_full_pipe() -> None:
    """Leaves a line in the buffer of a C stream whose pipe is full and is never read."""
    _, write_end = os.pipe()
    os.write(write_end, bytes(fcntl.fcntl(write_end, fcntl.F_GETPIPE_SZ)))
    libc = ctypes.CDLL(None)
    libc.fdopen.restype = ctypes.c_void_p
    assert libc.fputs(b"buffered\n", ctypes.c_void_p(libc.fdopen(write_end, b"w"))) >= 0


assert library.PMI_Barrier() == ERR_INIT
assert get_integer("PMI_Init") == 0
rank, size = get_integer("PMI_Get_rank"), get_integer("PMI_Get_size")
value_capacity = get_integer("PMI_KVS_Get_value_length_max")
kvs_name = ctypes.create_string_buffer(get_integer("PMI_KVS_Get_name_length_max"))
assert library.PMI_KVS_Get_my_name(kvs_name, len(kvs_name)) == 0
if sys.argv[1:] == ["abort-with-stalled-pipe"]:
    buffer_output_for_full_pipe()
    library.PMI_Abort(42, b"first line")
if sys.argv[1:] == ["abort"] and rank == 1:
    library.PMI_Abort(42, b"first line\nsecond line")

assert put_value(f"value-{rank}", make_value(rank)) == 0
assert library.PMI_KVS_Commit(kvs_name) == library.PMI_Barrier() == 0
assert all(get_value(f"value-{peer}") == make_value(peer) for peer in range(size))
check_gets_without_the_daemon()
check_errors()

# The owner of this key is no longer the rank that it names.
assert put_value(f"value-{(rank + 1) % size}", f"from {rank}") == library.PMI_Barrier() == 0
assert all(get_value(f"value-{(peer + 1) % size}") == f"from {peer}" for peer in range(size))

local_ranks = (ctypes.c_int * get_integer("PMI_Get_clique_size"))()
assert library.PMI_Get_clique_ranks(local_ranks, len(local_ranks)) == 0
print(rank, get_integer("PMI_Get_appnum"), list(local_ranks), get_value("PMI_process_mapping"))
assert library.PMI_Finalize() == get_integer("PMI_Initialized") == 0
