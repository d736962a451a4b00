"""Jobs that share a resident node do not block each other or keep each other's processes alive."""

import os

import psutil
from harness import ResidentTree

# Prints the id of a process that has left the rank's session and overwritten its environment.
START_ORPHAN = """
setsid --fork env -i sh -c 'echo $$; exec sleep 600 >/dev/null 2>&1' </dev/null | cat
"""


def test_blocked_opens_delay_no_other_job(banyan, tmp_path):
    with ResidentTree(banyan, tmp_path, "--local-nodes", 1, "--ppn", 16) as tree:
        for member in range(12):
            os.mkfifo(tmp_path / f"fifo{member}.0")
        options = ["--members", 12, "-n", 12, "--launch-timeout", 0.5]
        result = tree.run_command("run", *options, "--output", "fifo{member}.%t", "true")
        assert result.exit_status == 125
        options = ["-n", 16, "--launch-timeout", 5, "--output", "log.%t"]
        tree.run_command("run", *options, "true").assert_success()


def test_orphans_without_an_environment_end_with_their_own_job(banyan, tmp_path):
    with ResidentTree(banyan, tmp_path, "--local-nodes", 1, "--ppn", 3) as tree:
        jobs = []
        for _ in range(3):
            jobs.append(tree.start_command("run", "-n", 1, "sh", "-c", f"{START_ORPHAN}sleep 600"))
            jobs[-1].wait_for_output("\n")
        orphans = {job: int(job.read_stdout()) for job in jobs}
        for job in (jobs[1], jobs[0], jobs[2]):
            assert all(psutil.pid_exists(pid) for pid in orphans.values())
            job.process.terminate()
            job.wait_for_exit()
            assert not psutil.pid_exists(orphans.pop(job))
