"""A job of 3 ranks that calls every function of the Python package. Rank 2 dies on purpose."""

import os
import select
from array import array

import banyan
import pytest

job = banyan.init()
assert banyan.get_node_index(2) == 2
banyan.put("key", bytes([job.rank, 0]))
banyan.put("empty", b"")
banyan.wait_fence(banyan.ifence([2, 0, 1, 1]))
banyan.prefetch([0, 2])
with pytest.raises(banyan.BanyanError):
    banyan.prefetch([3])
assert (banyan.get(1, "key"), banyan.get(1, "empty")) == (b"\1\0", b"")
with pytest.raises(LookupError):
    banyan.get(0, "absent")
with pytest.raises(ValueError):
    banyan.get(2**32, "key")
with pytest.raises(ValueError):
    banyan.put("a\0b", b"")
with pytest.raises(banyan.LimitExceededError):
    banyan.put("k" * 256, b"")
with pytest.raises(TimeoutError):
    banyan.recv(timeout_s=0.01)
assert banyan.broadcast(bytes([job.rank, 0, 7]), root=1) == b"\1\0\7"
assert list(banyan.allreduce(array("q", [job.rank, -job.rank]), banyan.Operation.MAX)) == [2, 0]

next_rank, previous_rank = (job.rank + 1) % 3, (job.rank - 1) % 3
banyan.send(next_rank, b"")
banyan.wait(banyan.isend(next_rank, b"a\0b", tag=2**32 - 1))
banyan.flush()
assert select.select([banyan.get_event_fd()], [], [], 30)[0]
assert banyan.recv() == (previous_rank, 0, b"")
assert banyan.recv(previous_rank) == (previous_rank, 2**32 - 1, b"a\0b")
# These exceed the send window, and only the package refers to their data.
requests = [banyan.isend(next_rank, bytes([index]) * 2**23) for index in range(3)]
for index in range(3):
    assert banyan.recv(previous_rank).data == bytes([index]) * 2**23
for request in requests:
    banyan.wait(request)
banyan.fence()

if job.rank == 2:
    os._exit(9)
with pytest.raises(banyan.RanksLostError) as failure:
    banyan.fence()
assert failure.value.ranks == {2}
banyan.wait_for_failure(0)
assert banyan.get_dead_ranks() == ({2}, 1)
print("survivors", sorted(banyan.shrink()))
banyan.finalize()
