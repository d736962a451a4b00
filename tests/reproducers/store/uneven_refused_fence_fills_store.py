#!/usr/bin/env python3
"""On several machines, an oversized fence whose first contribution is small fills the stores
before it is refused. A later fence whose table fits then fails too. With CONTROL=1 all
contributions are large."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "support"))

from cluster import IS_CONTROL, LOGIN, PREFIX, Cluster, read_file, run_case, run_command

LIMIT_EXCEEDED = 6


def find_bug():
    run_command(
        *(
            "cc",
            "-O2",
            Path(__file__).parents[1] / "programs/store/uneven_refused_fence.c",
            "-o",
            "rank",
        ),
        *(f"-I{PREFIX}/include", f"-I{PREFIX}/../include"),
        *(f"-L{PREFIX}/lib", f"-Wl,-rpath,{PREFIX}/lib", "-lbanyan"),
    )
    cluster = Cluster(8)
    options = [*cluster.host_options, "--ppn", 1, "--store-limit", "4M", "--time-limit", 30]
    first_size_kib = 1000 if IS_CONTROL else 100
    launcher = cluster.start_banyan(LOGIN, "job", "run", *options, "./rank", first_size_kib)
    assert launcher.wait(timeout=40) == 0, read_file("job.err")
    first_status, second_status = map(int, read_file("job.out").split())
    assert first_status == LIMIT_EXCEEDED
    print(f"the fence with 1.6 MiB in a store of 4 MiB has status {second_status}, expected 0")
    return second_status != 0


run_case(find_bug)
