"""A rank that reads PMI-1 keys of every kind, with values large enough for a fence to stream."""

import os
import socket
import sys

RANK = int(os.environ["PMI_RANK"])
SIZE = int(os.environ["PMI_SIZE"])
stream = socket.socket(fileno=int(os.environ["PMI_FD"])).makefile("rw")


def call_server(request: str) -> str:
    stream.write(request + "\n")
    stream.flush()
    return stream.readline().rstrip("\n")


def put_value(key: str, value: str) -> None:
    assert call_server(f"cmd=put kvsname={kvs_name} key={key} value={value}").endswith("rc=0")


def get_value(key: str) -> str | None:
    response = call_server(f"cmd=get kvsname={kvs_name} key={key}")
    return response.partition(" value=")[2] if " rc=0 " in response else None


def run_barrier() -> None:
    assert call_server("cmd=barrier_in") == "cmd=barrier_out rc=0"


def make_value(label: str, rank: int) -> str:
    return (f"{label} of {rank}, " * 4095)[:4095]


def spell_rank(rank: int) -> str:
    return "".join(chr(ord("a") + int(digit)) for digit in str(rank))


call_server("cmd=init pmi_version=1 pmi_subversion=1")
kvs_name = call_server("cmd=get_my_kvsname").partition(" kvsname=")[2]

segment_keys = [f"{{}}-segment-{index}" for index in range(int(sys.argv[1]))]
for key in segment_keys:
    put_value(key.format(RANK), make_value(key, RANK))
run_barrier()
for key in segment_keys[::100]:
    assert get_value(key.format(SIZE - 1 - RANK)) == make_value(key, SIZE - 1 - RANK)

# Keys that name their owners.
for label in ("first", "second"):
    for key in (f"address-3-{RANK:04}-99999999999999999999999", f"{label}{RANK}"):
        put_value(key, make_value(label, RANK))
    run_barrier()
    for peer in range(RANK % 2, SIZE, 2):
        assert get_value(f"missing{peer}") is None
        assert get_value(f"address-3-{peer:04}-99999999999999999999999") == make_value(label, peer)

# Keys without a number, and keys that replace the value of the rank that they name.
put_value(f"spelled-{spell_rank(RANK)}", make_value("spelled", RANK))
put_value(f"second{(RANK + 1) % SIZE}", make_value("neighbour", RANK))
run_barrier()
for peer in range(SIZE):
    assert get_value(f"first{peer}") == make_value("first", peer)
    assert get_value(f"spelled-{spell_rank(peer)}") == make_value("spelled", peer)
    assert get_value(f"second{(peer + 1) % SIZE}") == make_value("neighbour", peer)
assert get_value("spelled-") is None

put_value(f"second{RANK}", "third")
run_barrier()
assert [get_value(f"second{peer}") for peer in range(SIZE)] == SIZE * ["third"]
call_server("cmd=finalize")
print("verified")
