"""A rank that requests child jobs through PMI-1 until $STOP_PATH exists. Each child's ranks run
`mpi_load tick`, whose path is the argument. The records are as in record.h."""

import itertools
import os
import random
import socket
import sys
import time

RANK = os.environ["BANYAN_RANK"]
LABEL = f"parent{os.environ['BANYAN_MEMBER_INDEX']}"
stream = socket.socket(fileno=int(os.environ["PMI_FD"])).makefile("rw")
record_descriptor = os.open(os.environ["RECORD_PATH"], os.O_WRONLY | os.O_APPEND)


def record_event(*fields: object) -> None:
    line = " ".join(map(str, (f"{time.monotonic():.9f}", LABEL, RANK, *fields)))
    os.write(record_descriptor, f"{line}\n".encode())


def call_server(*lines: str) -> bool:
    stream.write("".join(line + "\n" for line in lines))
    stream.flush()
    return "rc=0" in stream.readline().split()


record_event("start", os.getpid(), os.environ["BANYAN_DAEMON_PID"], os.environ["BANYAN_SIZE"])
assert call_server("cmd=init pmi_version=1 pmi_subversion=1")
generator = random.Random(sys.argv[2] + LABEL + RANK)
for step in itertools.count():
    if os.path.exists(os.environ["STOP_PATH"]):
        break
    size = generator.choice([1, 1, 2, 3, 6])
    arguments = ("tick", f"{LABEL}.{RANK}/{step}", generator.choice([0, 1, 2, 6]))
    request = ["mcmd=spawn", f"nprocs={size}", f"execname={sys.argv[1]}", "totspawns=1", "argcnt=3"]
    request += [f"arg{index}={argument}" for index, argument in enumerate(arguments, 1)]
    record_event("request", step, size)
    record_event("response", step, size, int(call_server(*request, "info_num=0", "endcmd")))
    time.sleep(generator.choice([0, 0.05, 0.2]))
record_event("end")
assert call_server("cmd=finalize")
