#!/usr/bin/env python3
"""A new root repeats a job's specification with another shared_rank_count, so its nodes disagree
on the fragment size."""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "support"))

from private_cluster import (
    IS_CONTROL,
    apply_firewall,
    compile_program,
    create_hosts,
    get_address,
    get_status,
    run_banyan,
    run_test,
    send_signal,
    start_banyan,
)

# Job ids are random, and the fault needs the new job's id below that of the large job.
ATTEMPT_COUNT = 12
CUT_HOST = 2


def test_failover():
    program = compile_program("large_message_exchange")
    agent_options = create_hosts(3)
    run_banyan(
        "start",
        "--tree",
        "tree",
        *agent_options,
        "--hosts",
        ",".join(map(get_address, range(3))),
        "--ppn",
        192,
    )
    for attempt in range(ATTEMPT_COUNT):
        large_job_id = run_banyan(
            "run",
            "--tree",
            "tree",
            "--detach",
            "--output",
            "/dev/null",
            "-n",
            450,
            "--ppn",
            150,
            "sleep",
            150,
        ).strip()
        root_pid = get_status("tree")["root_pid"]
        apply_firewall(CUT_HOST, "drop")
        job = start_banyan("run", "--tree", "tree", "-n", 3, "--ppn", 1, program)
        time.sleep(0.4)
        if not IS_CONTROL:
            send_signal([root_pid], signal.SIGKILL)
        time.sleep(0.6)
        apply_firewall(CUT_HOST, "")
        status = job.wait(60)
        dead_nodes = get_status("tree")["dead_nodes"]
        print(f"attempt {attempt}: status {status}, dead nodes {dead_nodes}")
        if dead_nodes or status not in (0, 3):
            return 2
        if status == 3:
            return 1
        run_banyan("kill", "--tree", "tree", large_job_id)
        if "root_elected" in Path("tree.log").read_text() and get_status("tree")[
            "root_host"
        ] == get_address(CUT_HOST):
            return 2
    return 0


run_test(test_failover)
