"""Faults around the start of the ranks, which can precede the first heartbeat."""

import random
import signal
import time

import psutil
import pytest
from deadline_checks import IMMEDIATE_S, MAX_LEASE_S, SELF_TERMINATION_S
from harness import ResidentTree, wait_until
from scenario import has_exited

PLACEMENTS = ["-n 1", "--local-nodes 4 --radix 2"]
# The root is the launcher's child with the launcher's name. Only builtins are fast enough.
FIND_PROCESSES = """
daemon=$BANYAN_DAEMON_PID
read launcher_name < /proc/$LAUNCHER_PID/comm
read children < /proc/$LAUNCHER_PID/task/$LAUNCHER_PID/children
for pid in $children; do
    read name < /proc/$pid/comm && [ "$name" = "$launcher_name" ] && root=$pid && break
done
"""


def start_job(banyan, options, fault_script, sleep_s):
    """The last rank runs `fault_script`, in which $root and $daemon are process ids."""
    is_last_rank = "[ $BANYAN_RANK = $((BANYAN_SIZE - 1)) ]"
    script = f"if {is_last_rank}; then {FIND_PROCESSES} {fault_script}; fi; exec sleep {sleep_s}"
    prefix = ["sh", "-c", 'LAUNCHER_PID=$$ exec "$@"', "sh"]
    return banyan.start_job(*options.split(), "--ppn", 1, "sh", "-c", script, prefix=prefix)


@pytest.mark.parametrize(
    ("role", "signal_name", "timeout_s"),
    [
        ("root", "KILL", IMMEDIATE_S),
        ("root", "STOP", SELF_TERMINATION_S),
        ("daemon", "STOP", MAX_LEASE_S),
    ],
)
@pytest.mark.parametrize("options", PLACEMENTS)
def test_fault_at_the_start_ends_the_ranks(banyan, options, role, signal_name, timeout_s):
    """The launcher is stopped, because it would kill local nodes itself."""
    script = f"kill -STOP $LAUNCHER_PID; kill -{signal_name} ${role}"
    job = start_job(banyan, options, script, sleep_s=600)
    launcher = job.find_launcher()
    wait_until(lambda: launcher.status() == psutil.STATUS_STOPPED, "the fault is injected")
    deadline = time.monotonic() + timeout_s
    time.sleep(0.1)  # A process has no environment during its exec, so find_ranks would miss it.
    ranks = [process for _, process in sorted(job.find_ranks().items())]
    if role == "daemon":
        ranks = ranks[-1:]
    wait_until(lambda: all(map(has_exited, ranks)), "the ranks exit", deadline - time.monotonic())
    launcher.resume()
    job.wait_for_exit().assert_failure(125)


@pytest.mark.parametrize("role", ["root", "daemon"])
@pytest.mark.parametrize("options", PLACEMENTS)
def test_pause_at_the_start_causes_no_death(banyan, options, role):
    script = f"kill -STOP ${role}; sleep 3; kill -CONT ${role}"
    start_job(banyan, options, script, sleep_s=7).wait_for_exit().assert_success()


def assert_unique_ranks(path):
    ranks = path.read_text().split()
    assert len(ranks) == len(set(ranks)), "a rank started twice"


def test_aborted_launches_leak_nothing(banyan, tmp_path):
    """Each launcher is signalled at a random time between its start and that of its ranks."""
    temporary_directory = tmp_path / "tmp"
    temporary_directory.mkdir()
    options = {"environment": {"TMPDIR": str(temporary_directory)}}
    generator = random.Random(1)
    with ResidentTree(banyan, tmp_path, "--local-nodes", 3, "--ppn", 70, **options) as tree:
        daemons = tree.find_daemons()
        launch_duration_s = tree.run_command("run", "true").assert_success().duration_s
        tree.wait_for_phases()
        max_descriptor_count = sum(daemon.num_fds() for daemon in daemons)
        expected_files = set(temporary_directory.rglob("*"))
        expected_processes = set(tree.find_processes())
        for index in range(30):
            path = tmp_path / f"starts{index}"
            path.touch()
            job = tree.start_command(
                "run", "sh", "-c", 'echo $BANYAN_RANK >> "$0"; exec sleep 600', path
            )
            time.sleep(generator.random() ** 2 * launch_duration_s)
            job.process.send_signal(generator.choice([signal.SIGKILL, signal.SIGTERM]))
            assert job.wait_for_exit().exit_status != 0
            tree.wait_for_phases()
            assert_unique_ranks(path)
        wait_until(lambda: set(banyan.find_processes()) == expected_processes, "no rank remains")
        wait_until(
            lambda: sum(daemon.num_fds() for daemon in daemons) <= max_descriptor_count,
            "the daemons close the ranks' descriptors",
        )
        assert set(temporary_directory.rglob("*")) <= expected_files
