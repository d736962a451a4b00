"""Jobs on a resident tree."""

import json
import os
import shutil
import signal
import subprocess
import time

import psutil
import pytest
from harness import (
    BANYAN,
    BANYAN_BENCH,
    BUILD_DIRECTORY,
    IS_SANITIZER_BUILD,
    ResidentTree,
    scale_timeout,
    wait_until,
)

GATED_EXCHANGE = BUILD_DIRECTORY / "tests/programs/gated_exchange"
WAIT_FOR_GATE = ["sh", "-c", "echo ready; until [ -e gate ]; do sleep 0.02; done"]
PRINT_DAEMON = ["sh", "-c", "echo $BANYAN_DAEMON_PID"]


@pytest.fixture
def tree(banyan, tmp_path):
    with ResidentTree(banyan, tmp_path, "--local-nodes", 4, "--ppn", 2, "--radix", 2) as started:
        yield started


def wait_until_output_blocks(job):
    rank = job.find_rank(0)
    samples = []

    def is_blocked():
        samples.append(rank.io_counters().write_chars)
        return len(samples) > 30 and samples[-1] == samples[-30] > 0

    wait_until(is_blocked, "rank 0 blocks on its output")


def test_jobs_run_one_after_another(tree):
    result = tree.run_command("run", "-l", "sh", "-c", "echo $BANYAN_NODE_INDEX").assert_success()
    assert result.get_sorted_lines() == [f"{rank}: {rank // 2}" for rank in range(8)]
    tree.run_command("run", "-n", 3, "sh", "-c", "exit 7").assert_failure(7, "status 7")
    tree.run_command("run", "no-such-program").assert_failure(127, "no-such-program")
    tree.run_command("run", BANYAN_BENCH, "wireup", "--pattern", "all").assert_success()


def test_job_has_the_environment_directory_and_input_of_its_launcher(tree):
    directory = tree.directory / "other"
    directory.mkdir()
    (directory / "input").write_bytes(b"x" * 5_000_000)
    command = ["-n", 1, "sh", "-c", "echo $VALUE $PWD; wc -c"]
    with (directory / "input").open() as stdin:
        result = tree.run_command(
            "run", *command, environment={"VALUE": "a"}, cwd=directory, stdin=stdin
        )
    assert result.assert_success().stdout == f"a {directory}\n5000000\n"


def test_concurrent_jobs_see_only_their_own_keys_and_messages(tree):
    jobs = [
        tree.start_command("run", "--ppn", 1, GATED_EXCHANGE, token, 1, "gate")
        for token in ("first", "second")
    ]
    for job in jobs:
        job.wait_for_output("ready", 4)
    (tree.directory / "gate").touch()
    for job in jobs:
        job.wait_for_exit().assert_success()


def test_job_prefers_idle_nodes(tree):
    daemons = tree.find_daemons()
    tree.start_detached_job("-n", 2, "--ppn", 1, *WAIT_FOR_GATE)
    result = tree.run_command("run", "-n", 2, "--ppn", 1, *PRINT_DAEMON).assert_success()
    assert result.get_sorted_lines() == sorted(str(daemon.pid) for daemon in daemons[2:])
    tree.run_command("run", "-n", 4, BANYAN_BENCH, "wireup", "--pattern", "all").assert_success()


def test_jobs_wait_for_slots_in_order(tree):
    tree.start_detached_job("-n", 7, *WAIT_FOR_GATE)
    large = tree.start_command("run", "sh", "-c", "echo large >>order")
    tree.wait_for_phases("running", "queued")
    small = tree.start_command("run", "-n", 1, "sh", "-c", "echo small >>order")
    tree.wait_for_phases("running", "queued", "queued")
    (tree.directory / "gate").touch()
    assert "waiting for free slots" in large.wait_for_exit().assert_success().stderr
    small.wait_for_exit().assert_success()
    assert (tree.directory / "order").read_text().split() == ["large"] * 8 + ["small"]


def test_queued_job_ends_on_a_signal_or_its_time_limit(tree):
    tree.start_detached_job(*WAIT_FOR_GATE)
    assert tree.run_command("run", "--time-limit", "0.2s", "touch", "ran").exit_status == 124
    for signal_number, exit_status in ((signal.SIGINT, -2), (signal.SIGKILL, -9)):
        job = tree.start_command("run", "touch", "ran")
        tree.wait_for_phases("running", "queued")
        job.process.send_signal(signal_number)
        assert job.wait_for_exit().exit_status == exit_status
        tree.wait_for_phases("running")
    (tree.directory / "gate").touch()
    tree.wait_for_phases()
    assert not (tree.directory / "ran").exists()


def test_full_queue_refuses_a_job_until_it_has_room(banyan, tmp_path):
    with ResidentTree(banyan, tmp_path, "--local-nodes", 4, "--ppn", 1024) as tree:
        tree.start_detached_job("-n", 1, *WAIT_FOR_GATE)
        # It needs every slot, and so blocks the jobs behind it.
        blocking_job = tree.start_command("run", "no-such-program")
        tree.wait_for_phases("running", "queued")
        members = tree.start_command("run", "-n", 16382, "--members", 16382, "touch", "ran")
        tree.wait_for_phases("running", *["queued"] * 16383, timeout_s=scale_timeout(40))
        result = tree.run_command("run", "-n", 2, "--members", 2, "touch", "ran")
        result.assert_failure(125, "queue is full", "16383 of 16384")
        tree.wait_for_phases("running", *["queued"] * 16383)
        members.process.kill()
        tree.wait_for_phases("running", "queued")
        blocking_job.process.kill()
        tree.run_command("run", "-n", 1, "true").assert_success()
    assert not (tmp_path / "ran").exists()


def test_successor_root_does_not_use_the_cpu_share_of_its_host(tree):
    """Autogroups divide the CPUs among sessions."""
    first_root = tree.find_root()
    first_root.kill()
    wait_until(lambda: tree.find_root() != first_root, "a successor runs")
    successor = tree.find_root()
    assert os.getsid(successor.pid) != os.getsid(successor.ppid())


def test_job_that_can_never_fit_is_refused(tree):
    tree.run_command("run", "-n", 9, "true").assert_failure(2, "8 slot")
    tree.run_command("run", "--ppn", 3, "true").assert_failure(125, "do not fit", "2 slot")


def test_dead_node_is_left_out_of_later_jobs(tree):
    daemons = tree.find_daemons()
    failing_job = tree.start_detached_job("-n", 2, *WAIT_FOR_GATE)
    survivor = tree.start_detached_job("-n", 6, *WAIT_FOR_GATE)
    oversized = tree.start_command("run", "true")
    tree.wait_for_phases("running", "running", "queued")
    daemons[0].kill()
    tree.run_command("wait", failing_job).assert_failure(125, "node 0")
    assert "do not fit" in oversized.wait_for_exit().stderr
    (tree.directory / "gate").touch()
    tree.run_command("wait", survivor).assert_success()
    assert tree.find_daemons() == daemons[1:]
    tree.run_command("run", BANYAN_BENCH, "wireup", "--pattern", "all").assert_success()


@pytest.mark.parametrize(("node_count", "member_count"), [(4, 2), (2, 4), (6, 4)])
def test_members_that_fit_start_together(banyan, tmp_path, node_count, member_count):
    with ResidentTree(banyan, tmp_path, "--local-nodes", node_count, "--ppn", 2) as tree:
        job_ids = tree.start_detached_job("--members", member_count, *WAIT_FOR_GATE).split()
        members = {job["member_index"]: job["job_id"] for job in tree.get_status()["jobs"]}
        assert members == dict(enumerate(job_ids))
        (tmp_path / "gate").touch()
        tree.run_command("wait", *job_ids).assert_success()


def test_members_that_do_not_fit_after_a_death_wait_for_slots(tree):
    tree.find_daemons()[1].kill()
    wait_until(lambda: tree.get_status()["dead_nodes"] == [1], "node 1 is dead")
    result = tree.run_command("run", "--members", 4, "-n", 8, "echo", "{member}").assert_success()
    assert result.get_sorted_lines() == sorted("00112233")
    job_ids = tree.start_detached_job(
        "--members", 5, "-n", 20, BANYAN_BENCH, "wireup", "--pattern", "all"
    ).split()
    assert len(job_ids) == 5
    tree.run_command("wait", *job_ids).assert_success()
    tree.run_command("run", "--members", 2, "-n", 14, "true").assert_failure(125, "one member")


def test_report_has_the_outcome_of_each_member(tree):
    tree.start_detached_job("-n", 2, *WAIT_FOR_GATE)
    options = ["--members", 3, "-n", 6, "--report", "report.json", "--output", "out.{member}"]
    result = tree.run_command("run", *options, "sh", "-c", "[ {member} != 1 ] && echo {member}")
    assert result.exit_status == 1
    members = json.loads((tree.directory / "report.json").read_text())["members"]
    assert [member["exit_status"] for member in members] == [0, 1, 0]
    assert (tree.directory / "out.2").read_text() == "2\n2\n"


def test_report_omits_the_traffic_of_earlier_jobs(tree):
    tree.run_command("run", "seq", 200_000).assert_success()
    tree.run_command("run", "--report", "report.json", "true").assert_success()
    report = json.loads((tree.directory / "report.json").read_text())
    assert 0 < report["totals"]["bytes_sent"] < 1 << 20


def test_options_that_do_not_apply_are_refused(banyan, tree):
    for options in (["--hosts", "localhost"], ["--radix", 4], ["--spare-nodes", 1]):
        tree.run_command("run", *options, "true").assert_failure(2, options[0], "banyan start")
    tree.run_command("run", "--detach", "--label", "true").assert_failure(2, "--output")
    tree.run_command("run", "--detach", "--trace", "out", "true").assert_failure(2, "--trace")
    banyan.run_job("--detach", "true").assert_failure(2, "--tree")
    names = sorted(path.name for path in tree.directory.iterdir())
    assert names == ["tree", "tree.log", "tree.queue"]


def test_killed_launcher_ends_only_its_own_job(tree):
    jobs = [tree.start_command("run", "--ppn", 1, *WAIT_FOR_GATE) for _ in range(2)]
    for job in jobs:
        job.wait_for_output("ready", 4)
    jobs[0].process.kill()
    wait_until(lambda: not jobs[0].find_processes(), "the ranks end", 10)
    (tree.directory / "gate").touch()
    jobs[1].wait_for_exit().assert_success()


@pytest.mark.parametrize("cause", ["stalled_reader", "stopped_launcher"])
def test_stalled_launcher_delays_no_other_job(tree, cause):
    stdout = subprocess.PIPE if cause == "stalled_reader" else subprocess.DEVNULL
    stalled = tree.start_command("run", "--ppn", 1, "yes", "x" * 99, stdout=stdout)
    stalled.find_rank(3)
    if cause == "stopped_launcher":
        stalled.process.send_signal(signal.SIGSTOP)
    wait_until_output_blocks(stalled)
    result = tree.run_command("run", "--ppn", 1, "seq", 500_000).assert_success()
    assert result.stdout.count("\n") == 2_000_000
    if not IS_SANITIZER_BUILD:
        assert tree.find_root().memory_info().rss < 64 << 20
    tree.run_command("kill", tree.get_status()["jobs"][0]["job_id"]).assert_success()
    tree.run_command("run", "true").assert_success()
    stalled.process.kill()
    stalled.process.communicate()


def test_paused_output_resumes_complete(tree):
    job = tree.start_command("run", "-n", 1, "seq", 5_000_000, stdout=subprocess.PIPE)
    wait_until_output_blocks(job)
    output, _ = job.process.communicate(timeout=60)
    job.wait_for_exit().assert_success()
    is_complete = output == subprocess.check_output(["seq", "5000000"])
    assert is_complete


def test_detached_job_writes_files_and_keeps_its_status(tree):
    script = f"{WAIT_FOR_GATE[-1]}; echo $BANYAN_JOB_ID $BANYAN_RANK >&2"
    job_id = tree.start_detached_job("-n", 3, "sh", "-c", script)
    failing_id = tree.start_detached_job("-n", 1, "sh", "-c", f"{WAIT_FOR_GATE[-1]}; exit 9")
    (tree.directory / "gate").touch()
    for _ in range(2):
        tree.run_command("wait", job_id).assert_success()
        tree.run_command("wait", job_id, failing_id).assert_failure(9, failing_id, "rank 0")
    for rank in range(3):
        output = (tree.directory / f"banyan-{job_id}.{rank}.out").read_text()
        assert output == f"ready\n{job_id} {rank}\n"


def test_detached_launch_failure_is_reported_at_once(tree):
    tree.run_command("run", "--detach", "no-such-program").assert_failure(127, "no-such-program")


def test_tree_remembers_the_last_1024_detached_jobs(banyan, tmp_path):
    options = ["--members", 64, "-n", 64, "--output", "log.{member}.%t"]
    with ResidentTree(banyan, tmp_path, "--local-nodes", 1) as tree:
        oldest_job_id = tree.start_detached_job("true")
        tree.run_command("wait", oldest_job_id).assert_success()
        job_ids = []
        for _ in range(16):
            job_ids += tree.start_detached_job(*options, "true").split()
        tree.run_command("wait", *job_ids).assert_success()
        assert oldest_job_id not in tree.run_command("jobs").assert_success().stdout
        tree.run_command("wait", oldest_job_id).assert_success()  # from the event log
        (tmp_path / "tree.log").unlink()
        tree.run_command("wait", oldest_job_id).assert_success()
    shutil.rmtree(tree.directory / "tree.queue")
    tree.run_command("wait", oldest_job_id).assert_failure(125, "no result")


def test_kill_ends_a_detached_job(tree):
    job_id = tree.start_detached_job("sleep", 600)
    tree.run_command("kill", job_id).assert_success()
    tree.run_command("wait", job_id).assert_failure(143, "banyan kill")
    for subcommand in ("wait", "kill"):
        tree.run_command(subcommand, 12345).assert_failure(125, "job 12345")
        tree.run_command(subcommand, "abc").assert_failure(2, "abc")


def test_stop_ends_jobs_and_removes_the_tree_file(banyan, tree):
    running = tree.start_command("run", *WAIT_FOR_GATE)
    running.wait_for_output("ready", 8)
    queued = tree.start_command("run", "touch", "ran")
    tree.wait_for_phases("running", "queued")
    tree.run_command("stop").assert_success()
    running.wait_for_exit().assert_failure(143, "the tree was stopped")
    assert queued.wait_for_exit().exit_status == 143
    assert sorted(path.name for path in tree.directory.iterdir()) == ["tree.log", "tree.queue"]
    banyan.assert_no_strays(5)


def count_idle_descriptors(process):
    """A daemon closes a job's last descriptors shortly after the job has finished."""
    counts = []
    for _ in range(10):
        time.sleep(0.02)
        counts.append(process.num_fds())
    return min(counts)


def measure_resources(processes):
    """Returns the descriptor counts, mapping counts and private memory sizes."""
    return (
        [count_idle_descriptors(process) for process in processes],
        [len(process.memory_maps(grouped=False)) for process in processes],
        [process.memory_info().rss - process.memory_info().shared for process in processes],
    )


@pytest.mark.release_only  # a sanitizer's allocator adds mappings and resident memory
def test_1000_jobs_leak_nothing(banyan, tmp_path):
    environment = {"TMPDIR": str(tmp_path)}
    commands = [
        (["true"], 0),
        ([GATED_EXCHANGE, "token", "0", "."], 0),
        (["-n", "1", "false"], 1),
        ([BANYAN_BENCH, "wireup", "--pattern", "all", "--value-size", "20000"], 0),
        (["no-such-program"], 127),
    ]

    def run_jobs(tree, job_count):
        for index in range(job_count):
            arguments, expected_status = commands[index % len(commands)]
            result = subprocess.run(
                [BANYAN, "run", "--tree", tree.path, *arguments],
                env=os.environ | environment,
                cwd=tmp_path,
                stdin=subprocess.DEVNULL,
                capture_output=True,
                timeout=60,
                check=False,
            )
            assert result.returncode == expected_status, result.stderr
        tree.wait_for_phases()

    options = ["--local-nodes", 4, "--ppn", 2, "--radix", 2]
    with ResidentTree(banyan, tmp_path, *options, environment=environment) as tree:
        run_jobs(tree, 200)
        processes = tree.find_processes()
        before = measure_resources(processes)
        run_jobs(tree, 1000)
        after = measure_resources(processes)
        for old_values, new_values, tolerance in zip(before, after, (0, 4, 256 << 10), strict=True):
            for old_value, new_value in zip(old_values, new_values, strict=True):
                assert new_value <= old_value + tolerance
        children = [child for process in processes for child in process.children()]
        assert all(child.status() != psutil.STATUS_ZOMBIE for child in children)
        names = sorted(path.name for path in tmp_path.iterdir())
        assert names == ["tree", "tree.log", "tree.queue"]


def test_each_launch_checks_its_program_again(banyan, tmp_path):
    program = tmp_path / "program"
    program.write_text("#!/bin/sh\n")
    program.chmod(0o700)
    arguments = ["-n", 3, "touch", "started", ":", "-n", 1, program]
    with ResidentTree(banyan, tmp_path, "--local-nodes", 2, "--ppn", 2) as tree:
        tree.run_command("run", program).assert_success()
        program.chmod(0o600)
        tree.run_command("run", *arguments).assert_failure(126, str(program))
        program.unlink()
        tree.run_command("run", *arguments).assert_failure(127, str(program))
    assert not (tmp_path / "started").exists()


def test_descendant_sees_the_end_of_an_unused_socket(banyan, tmp_path):
    script = """
        if [ $BANYAN_RANK = 0 ]; then (cat <&$PMI_FD; touch closed) & exit; fi
        until [ -e closed ]; do sleep 0.02; done
    """
    with ResidentTree(banyan, tmp_path, "--local-nodes", 2, "--ppn", 2) as tree:
        tree.run_command("run", "bash", "-c", script).assert_success()
