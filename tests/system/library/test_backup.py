"""The process on the launcher's host that holds a complete copy of each streamed table."""

import contextlib
import fcntl
import json
import re
import signal
import subprocess

import psutil
import pytest
from harness import BANYAN_BENCH, BUILD_DIRECTORY, ResidentTree, wait_until
from test_store_limit import make_cgroup_prefix

GATED_READER = BUILD_DIRECTORY / "tests/programs/gated_reader"
NODE_COUNT = 32
VALUE_SIZE = 100_000
TABLE_SIZE = NODE_COUNT * VALUE_SIZE
# These include all 16 holders of half of the values.
LOST_NODES = range(1, NODE_COUNT, 2)
JOB_OPTIONS = ("--ppn", 1, "--fence-data", "stream", "--on-failure", "continue")
COLD_OPTIONS = ("--local-nodes", NODE_COUNT, *JOB_OPTIONS)


@pytest.fixture
def gate(tmp_path):
    """The ranks read once this file is closed."""
    with (tmp_path / "gate").open("w") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        yield file


def make_command(gate):
    return (GATED_READER, VALUE_SIZE, NODE_COUNT, gate.name)


def list_backups(job):
    backups = []
    for child in job.find_launcher().children():
        with contextlib.suppress(psutil.NoSuchProcess):  # The launcher has reaped a killed one.
            if child.name() == "banyan-backup":
                backups.append(child)
    return backups


def count_received_bytes(backup):
    """Over its TCP connections, without what it has not read."""
    command = ["ss", "--no-header", "--oneline", "--tcp", "--info", "--processes", "--numeric"]
    lines = subprocess.check_output(command, text=True).splitlines()
    rows = [line for line in lines if f"pid={backup.pid}," in line and line.split()[1] == "0"]
    return sum(int(count) for row in rows for count in re.findall(r"bytes_received:(\d+)", row))


def wait_for_backups(job):
    job.wait_for_output("fenced", NODE_COUNT)
    return list_backups(job)


def kill_lost_nodes(read_stdout):
    wait_until(lambda: read_stdout().count("\n") == NODE_COUNT, "the ranks have passed the fence")
    rows = [line.split() for line in read_stdout().splitlines()]
    daemons = [psutil.Process(int(pid)) for _, rank, pid in rows if int(rank) in LOST_NODES]
    for signal_number in (signal.SIGSTOP, signal.SIGKILL):
        for daemon in daemons:
            daemon.send_signal(signal_number)
    psutil.wait_procs(daemons, timeout=10)


def check_survivors_read_every_value(read_stdout, gate):
    kill_lost_nodes(read_stdout)
    gate.close()
    prefixes = [f"read {rank} " for rank in range(NODE_COUNT) if rank not in LOST_NODES]
    wait_until(
        lambda: all(prefix in read_stdout() for prefix in prefixes),
        "the survivors have read every value",
        timeout_s=10,
    )


def terminate_job(job):
    job.process.terminate()
    job.wait_for_exit()


@pytest.mark.parametrize("is_detached", [False, True], ids=["attached", "detached"])
def test_job_of_a_resident_tree_outlives_all_holders(banyan, tmp_path, gate, is_detached):
    # The job loses half of its nodes, but the tree keeps its majority.
    with ResidentTree(banyan, tmp_path, "--local-nodes", NODE_COUNT + 4) as tree:
        options = ("--nodes", NODE_COUNT, *JOB_OPTIONS)
        if is_detached:
            output_path = tmp_path / "output"
            tree.start_detached_job(*options, "--output", output_path, *make_command(gate))
            check_survivors_read_every_value(output_path.read_text, gate)
            return
        job = tree.start_command("run", *options, *make_command(gate))
        (backup,) = wait_for_backups(job)
        check_survivors_read_every_value(job.read_stdout, gate)
        terminate_job(job)
        assert not backup.is_running()


def test_fence_collects_if_the_launch_host_lacks_the_memory(banyan, gate):
    job = banyan.start_job(
        *(*COLD_OPTIONS, "--store-limit=16MiB", *make_command(gate)),
        prefix=make_cgroup_prefix(2 * NODE_COUNT * VALUE_SIZE),  # the backup gets a third
    )
    (backup,) = wait_for_backups(job)
    backup.kill()
    check_survivors_read_every_value(job.read_stdout, gate)
    terminate_job(job)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP], ids=["crash", "freeze"])
def test_fence_collects_if_the_backup_does_not_answer(banyan, tmp_path, gate, signal_number):
    with (tmp_path / "start").open("w") as start_gate:
        fcntl.flock(start_gate, fcntl.LOCK_EX)
        job = banyan.start_job(
            *COLD_OPTIONS, "flock", "--shared", "--no-fork", start_gate.name, *make_command(gate)
        )
        wait_until(lambda: len(job.find_ranks()) == NODE_COUNT, "the ranks have started")
        (backup,) = list_backups(job)
        backup.send_signal(signal_number)
    job.wait_for_output("fenced", NODE_COUNT)
    check_survivors_read_every_value(job.read_stdout, gate)
    terminate_job(job)


def test_loss_of_the_backup_alone_ends_no_job(banyan, gate):
    job = banyan.start_job(*COLD_OPTIONS, *make_command(gate))
    (backup,) = wait_for_backups(job)
    backup.kill()
    gate.close()
    job.wait_for_output("read", NODE_COUNT)
    terminate_job(job)


def test_each_replaced_backup_serves_every_value(banyan, gate):
    # No store has the space to collect the table.
    job = banyan.start_job(*COLD_OPTIONS, "--store-limit=2500K", *make_command(gate))
    (backup,) = wait_for_backups(job)
    for _ in range(3):
        backup.kill()
        wait_until(lambda old=backup: set(list_backups(job)) - {old}, "it is replaced")
        (backup,) = list_backups(job)
        wait_until(lambda new=backup: count_received_bytes(new) > TABLE_SIZE, "it has the table")
    check_survivors_read_every_value(job.read_stdout, gate)
    terminate_job(job)


def test_frozen_backup_of_a_resident_tree_is_replaced(banyan, tmp_path, gate):
    with ResidentTree(banyan, tmp_path, "--local-nodes", NODE_COUNT + 4) as tree:
        options = ("--nodes", NODE_COUNT, *JOB_OPTIONS, "--store-limit=2500K")
        job = tree.start_command("run", *options, *make_command(gate))
        (backup,) = wait_for_backups(job)
        backup.suspend()
        wait_until(lambda: set(list_backups(job)) - {backup}, "it is replaced", timeout_s=15)
        (backup,) = list_backups(job)
        wait_until(lambda: count_received_bytes(backup) > TABLE_SIZE, "it has the table")
        check_survivors_read_every_value(job.read_stdout, gate)
        terminate_job(job)


def test_frozen_backup_with_the_only_copy_is_kept(banyan, gate):
    job = banyan.start_job(*COLD_OPTIONS, "--store-limit=2500K", *make_command(gate))
    (backup,) = wait_for_backups(job)
    backup.suspend()
    kill_lost_nodes(job.read_stdout)
    assert psutil.wait_procs([backup], timeout=11)[1] == [backup]
    backup.resume()
    gate.close()
    job.wait_for_output("read", NODE_COUNT - len(LOST_NODES))
    terminate_job(job)


def test_loss_of_the_backup_and_all_holders_ends_the_job_before_a_get_fails(banyan, gate):
    job = banyan.start_job(*COLD_OPTIONS, *make_command(gate))
    (backup,) = wait_for_backups(job)
    backup.suspend()
    kill_lost_nodes(job.read_stdout)
    gate.close()
    result = job.wait_for_exit(30)
    result.assert_failure(125, "every copy of the values of node", "backup")
    assert not any(f"error {rank} " in result.stdout for rank in range(0, NODE_COUNT, 2))


def test_backup_ends_with_a_killed_launcher(banyan, gate):
    job = banyan.start_job(*COLD_OPTIONS, *make_command(gate))
    (backup,) = wait_for_backups(job)
    job.process.kill()
    job.wait_for_exit()
    assert psutil.wait_procs([backup], timeout=10)[1] == []


def test_job_that_any_death_ends_has_no_backup(banyan, gate):
    job = banyan.start_job(
        *("--local-nodes", NODE_COUNT, "--ppn=1", "--fence-data=stream", "--on-failure=abort"),
        *make_command(gate),
    )
    assert wait_for_backups(job) == []
    terminate_job(job)


def test_backup_takes_no_port_that_the_tree_needs(banyan, network):
    banyan.run_job(
        *(*COLD_OPTIONS, "--port-range", f"20000-{20000 + NODE_COUNT}", BANYAN_BENCH, "wireup"),
        *("--pattern", "all"),
        prefix=network.launch_host.prefix,
    ).assert_success()


@pytest.mark.release_only  # Its volume takes 36 s under TSan.
def test_no_value_passes_the_root(banyan, tmp_path):
    report_path = tmp_path / "report.json"
    value_size = 1 << 20
    banyan.run_job(
        *(*COLD_OPTIONS, "--report", report_path, BANYAN_BENCH, "wireup"),
        *("--pattern", "sparse", "--value-size", value_size),
    ).assert_success()
    assert json.loads(report_path.read_text())["root"]["bytes_received"] < value_size
