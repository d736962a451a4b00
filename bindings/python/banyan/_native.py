"""The ctypes declarations of banyan.h."""

from ctypes import CDLL, POINTER, Structure, c_char_p, c_int, c_size_t, c_uint32, c_uint64, c_void_p
from pathlib import Path

OK_STATUS = 0
RANKS_LOST_STATUS = 1


class RankRange(Structure):
    _fields_ = (("first", c_uint32), ("count", c_uint32))


class RankSet(Structure):
    _fields_ = (("ranges", POINTER(RankRange)), ("range_count", c_size_t))


class Message(Structure):
    _fields_ = (("source", c_uint32), ("tag", c_uint32), ("data", c_void_p), ("size", c_size_t))


class JobInfo(Structure):
    _fields_ = (
        ("rank", c_uint32),
        ("rank_count", c_uint32),
        ("local_rank", c_uint32),
        ("local_rank_count", c_uint32),
        ("node_index", c_uint32),
        ("node_count", c_uint32),
        ("job_map_hash", c_uint64),
    )


# The package is installed in PREFIX/lib/python3/dist-packages.
library = CDLL(str(Path(__file__).resolve().parents[3] / "libbanyan.so.0"))

_set = POINTER(RankSet)
library.banyan_strerror.restype = c_char_p
library.banyan_get_node_index.argtypes = (c_uint32, c_void_p)
library.banyan_put.argtypes = (c_char_p, c_char_p, c_size_t)
library.banyan_get.argtypes = (c_uint32, c_char_p, c_void_p, c_void_p)
library.banyan_prefetch.argtypes = (_set,)
library.banyan_fence.argtypes = (_set, _set)
library.banyan_ifence.argtypes = (_set, c_void_p)
library.banyan_wait_fence.argtypes = (c_uint64, c_int, _set)
library.banyan_broadcast.argtypes = (_set, c_uint32, c_void_p, c_size_t, _set)
library.banyan_allreduce.argtypes = (_set, c_void_p, c_void_p, c_size_t, c_int, c_int, _set)
library.banyan_shrink.argtypes = (_set, _set)
library.banyan_send.argtypes = (c_uint32, c_uint32, c_char_p, c_size_t, c_void_p)
library.banyan_isend.argtypes = library.banyan_send.argtypes
library.banyan_wait.argtypes = (c_uint64, c_int)
library.banyan_recv.argtypes = (c_uint32, c_int, c_void_p)
library.banyan_wait_for_failure.argtypes = (c_uint64, c_int)
