"""A rank that checks the PMI-1 server's responses, and prints PMI_process_mapping."""

import os
import socket

RANK = int(os.environ["PMI_RANK"])
SIZE = int(os.environ["PMI_SIZE"])
KEY_COUNT = 700  # two ranks fill more than one of the server's batches
stream = socket.socket(fileno=int(os.environ["PMI_FD"])).makefile("rw")


def call_server(request: str) -> str:
    stream.write(request + "\n")
    stream.flush()
    return stream.readline().rstrip("\n")


def put_value(key: str, value: str) -> str:
    return call_server(f"cmd=put kvsname={kvs_name} key={key} value={value}")


def get_value(key: str) -> str | None:
    response = call_server(f"cmd=get kvsname={kvs_name} key={key}")
    return response.partition(" value=")[2] if " rc=0 " in response else None


assert "pmi_subversion=1 rc=0" in call_server("cmd=init pmi_version=1 pmi_subversion=2")
kvs_name = call_server("cmd=get_my_kvsname").partition(" kvsname=")[2]
assert get_value("PMI_mpi_memory_alloc_kinds") is None
for step in range(3):
    for index in range(KEY_COUNT):
        assert put_value(f"{step}.{RANK}.{index}", f"a={RANK} {index}").endswith("rc=0")
    put_value(f"step.{RANK}", str(step))
    assert call_server("cmd=barrier_in") == "cmd=barrier_out rc=0"
    for peer in range(SIZE):
        assert get_value(f"step.{peer}") == str(step)
        for index in range(RANK, KEY_COUNT, SIZE):
            assert get_value(f"{step}.{peer}.{index}") == f"a={peer} {index}"
    assert get_value(f"{step + 1}.0.0") is None
print(get_value("PMI_process_mapping"), kvs_name)
assert call_server("cmd=finalize") == "cmd=finalize_ack rc=0"
