"""Real MPI libraries and programs across several nodes."""

import json
import re
import shutil
import signal
import sys
import time
from pathlib import Path

import pytest
from harness import BANYAN, ResidentTree, wait_until
from harness.mpi import (
    ALL_COMPILERS,
    COMPILERS,
    DEBIAN_LIBRARIES,
    SOURCE_DIRECTORY,
    compile_program,
    describe_ranks,
)
from harness.runner import STRAY_TIMEOUT_S

TWO_BY_TWO = ("--local-nodes=2", "--ppn=2")
EXPECTED_LINES = describe_ranks([[0, 1], [2, 3]])
# Each Open MPI has another release of libpmix.
with_every_libpmix = pytest.mark.parametrize(
    "program", sorted({*COMPILERS, "openmpi4", "openmpi5"}), indirect=True
)


@pytest.fixture(scope="session", params=COMPILERS)
def program(request, tmp_path_factory):
    return compile_program(
        ALL_COMPILERS[request.param], "scenarios.c", tmp_path_factory.mktemp("mpi")
    )


@pytest.mark.parametrize(
    ("options", "nodes"),
    [
        ("-n 1", [[0]]),
        ("-n 3", [[0, 1, 2]]),
        ("--local-nodes=3 --ppn=2 -n 5", [[0, 1], [2, 3], [4]]),
        ("--local-nodes=2 -n 5 --map-by node", [[0, 2, 4], [1, 3]]),
        ("--local-nodes=2 --ppn=2 --fence-data=stream", [[0, 1], [2, 3]]),
    ],
)
def test_world_and_node_communicators_follow_the_placement(mpi, program, options, nodes):
    result = mpi.run_job(*options.split(), program, "describe").assert_success()
    assert result.get_sorted_lines() == describe_ranks(nodes)
    assert result.stderr == ""
    assert mpi.list_files() == []


@pytest.mark.parametrize(("node_count", "nodes"), [(4, [[0, 1], [2, 3]]), (1, [[0, 1, 2, 3]])])
def test_each_member_is_its_own_world(mpi, program, node_count, nodes):
    arguments = ["--members=2", "-n", 3, program, "describe", ":", program, "describe"]
    result = mpi.run_job(f"--local-nodes={node_count}", *arguments).assert_success()
    assert result.get_sorted_lines() == sorted(2 * describe_ranks(nodes, [0, 0, 0, 1]))
    assert mpi.list_files() == []


def test_mpmd_programs_share_a_world_and_know_their_number(mpi, program):
    segment = (program, "describe")
    result = mpi.run_job(*TWO_BY_TWO, "-n", 1, *segment, ":", "-n", 3, *segment).assert_success()
    assert result.get_sorted_lines() == describe_ranks([[0, 1], [2, 3]], [0, 1, 1, 1])


def test_interface_list_in_a_parameter_file_works_with_only_loopback(mpi, program, tmp_path):
    (tmp_path / ".openmpi").mkdir()
    (tmp_path / ".openmpi/mca-params.conf").write_text("btl_tcp_if_exclude = sppp\n")
    result = mpi.run_job(*TWO_BY_TWO, "-x", f"HOME={tmp_path}", program, "describe")
    assert result.assert_success().get_sorted_lines() == EXPECTED_LINES
    assert result.stderr == ""


def test_rank_can_launch_an_mpi_job(mpi, program):
    result = mpi.run_job("-n", 1, BANYAN, "run", *TWO_BY_TWO, program, "describe").assert_success()
    assert result.get_sorted_lines() == EXPECTED_LINES
    assert result.stderr == ""
    assert mpi.list_files() == []


def test_members_that_share_a_node_have_separate_worlds(mpi, program):
    result = mpi.run_job("--local-nodes=3", "--ppn=2", "--members=2", program, "describe")
    expected_lines = describe_ranks([[0, 1], [2]]) + describe_ranks([[0], [1, 2]])
    assert result.assert_success().get_sorted_lines() == sorted(expected_lines)


def test_jobs_on_a_resident_tree_have_separate_worlds(banyan, mpi, program, tmp_path):
    options = mpi.make_runner_options()
    with ResidentTree(banyan, tmp_path, "--local-nodes=3", "--ppn=2", **options) as tree:
        first = tree.start_command("run", "-n", 2, program, "wait")
        first.wait_for_output("ready", 2)
        # Node 0 is full, so this job runs on nodes 1 and 2.
        second = tree.run_command("run", "-n", 4, program, "describe").assert_success()
        assert second.get_sorted_lines() == EXPECTED_LINES
        first.process.terminate()
        assert first.wait_for_exit().exit_status == 128 + signal.SIGTERM
        assert mpi.list_files() == []


def test_resident_tree_keeps_its_helpers_after_an_upgrade(banyan, mpi, program, tmp_path):
    prefix = tmp_path / "prefix"
    shutil.copytree(BANYAN.parent.parent / "lib/banyan", prefix / "lib/banyan")
    (prefix / "bin").mkdir()
    for name in ("banyan", "banyan-pmix", "banyan-hwloc"):
        shutil.copy(BANYAN.with_name(name), prefix / "bin")
    options = {**mpi.make_runner_options(), "cwd": tmp_path}

    def run_command(executable, subcommand, *arguments):
        command = [executable, subcommand, "--tree", tmp_path / "tree", *arguments]
        return banyan.start_command(*command, **options).wait_for_exit()

    run_command(prefix / "bin/banyan", "start", "--local-nodes=2", "--ppn=2").assert_success()
    for path in [path for path in prefix.rglob("*") if path.is_file()]:
        path.unlink()
        path.write_text("another release")
    result = run_command(BANYAN, "run", "-n", 4, program, "describe")
    run_command(BANYAN, "stop").assert_success()
    assert result.assert_success().get_sorted_lines() == EXPECTED_LINES
    assert mpi.list_files() == []


@pytest.mark.parametrize("library", DEBIAN_LIBRARIES)
def test_fortran(mpi, library, tmp_path):
    program = compile_program(f"mpifort.{library}", "describe.f90", tmp_path)
    assert mpi.run_job(*TWO_BY_TWO, program).assert_success().get_sorted_lines() == EXPECTED_LINES


def test_mpi4py(mpi):
    result = mpi.run_job(*TWO_BY_TWO, sys.executable, SOURCE_DIRECTORY / "describe.py")
    assert result.assert_success().get_sorted_lines() == EXPECTED_LINES


def test_hpc_challenge(mpi, tmp_path):
    example = Path("/usr/share/doc/hpcc/examples/_hpccinf.txt").read_text()
    (tmp_path / "hpccinf.txt").write_text(re.sub(r"\d+(?= +Ns)", "256", example))
    mpi.run_job(*TWO_BY_TWO, "env", f"--chdir={tmp_path}", "hpcc").assert_success()
    lines = (tmp_path / "hpccoutf.txt").read_text().splitlines()
    assert {"Success=1", "CommWorldProcs=4", "MPIRandomAccess_Errors=0"} <= set(lines)


@pytest.mark.parametrize("node_count", [1, 2])
@pytest.mark.parametrize("delay_s", [0, 1])
@with_every_libpmix
def test_exit_0_during_another_ranks_init_fails_the_job(mpi, program, node_count, delay_s):
    script = f'[ $BANYAN_RANK = 0 ] && exec "$0" describe; sleep {delay_s}'
    placement = (f"--local-nodes={node_count}", f"--ppn={2 // node_count}")
    result = mpi.run_job(*placement, "sh", "-c", script, program)
    result.assert_failure(1, "wait for rank 1,")
    assert result.duration_s < 10
    assert mpi.list_files() == []


@pytest.mark.parametrize(("exit_code", "expected_status"), [(42, 42), (256, 1), (0, 1)])
def test_abort_delivers_text_and_status(mpi, program, exit_code, expected_status):
    for _ in range(3):
        result = mpi.run_job(*TWO_BY_TWO, program, "abort", exit_code)
        result.assert_failure(expected_status, "rank 3", f"code {exit_code}")
        assert "aborting\n" in result.stdout
        assert mpi.list_files() == []


@pytest.mark.parametrize(
    ("scenario", "exit_code", "expected_status"),
    [("exit", 3, 3), ("exit", 0, 1), ("describe", 7, 7)],
)
@with_every_libpmix
def test_exit_status(mpi, program, scenario, exit_code, expected_status):
    result = mpi.run_job(*TWO_BY_TWO, program, scenario, exit_code)
    result.assert_failure(expected_status, f"exited with status {exit_code}")
    assert ("before it finalized" in result.stderr) == (scenario == "exit")


@pytest.mark.parametrize(("node_count", "late_rank"), [(1, 3), (2, 2)])
def test_status_names_the_rank_that_mpi_init_waits_for(
    banyan, mpi, program, tmp_path, node_count, late_rank
):
    options = mpi.make_runner_options()
    script = (
        f'[ $BANYAN_RANK = {late_rank} ] && until [ -e "$1" ]; do sleep 0.1; done; exec "$0" wait'
    )
    job = mpi.start_job(
        f"--local-nodes={node_count}", "-n", 4, "sh", "-c", script, program, tmp_path / "gate"
    )

    def list_open_fences():
        result = banyan.start_command(BANYAN, "status", "--json", **options).wait_for_exit()
        trees = json.loads(result.stdout)["trees"]
        return [fence for tree in trees for entry in tree["jobs"] for fence in entry["open_fences"]]

    expected_fences = [{"participants": [0, 1, 2, 3], "missing_ranks": [late_rank]}]
    wait_until(lambda: list_open_fences() == expected_fences, "only the late rank is missing")
    (tmp_path / "gate").touch()
    job.wait_for_output("ready", 4)
    assert list_open_fences() == []
    job.process.terminate()
    job.wait_for_exit()


@pytest.mark.parametrize("role", ["rank", "daemon", "watchdog", "launcher"])
@with_every_libpmix
def test_killed_job_leaves_no_files(mpi, program, role):
    job = mpi.start_job(*TWO_BY_TWO, program, "wait")
    job.wait_for_output("ready", 4)
    process = job.find_launcher() if role == "launcher" else getattr(job, f"find_{role}")(1)
    process.kill()
    assert job.wait_for_exit().exit_status != 0
    wait_until(lambda: not job.find_processes(), "the job's processes exit", STRAY_TIMEOUT_S)
    assert mpi.list_files() == []


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
@with_every_libpmix
def test_lost_node_ends_the_job_within_15_s(mpi, program, signal_number):
    job = mpi.start_job("--local-nodes=3", "--ppn=2", program, "ignore-sigterm")
    job.wait_for_output("ready", 6)
    daemon = job.find_daemon(1)
    start_time = time.monotonic()
    daemon.send_signal(signal_number)
    job.wait_for_exit().assert_failure(125, "node 1", "ranks 2-3")
    assert time.monotonic() - start_time < 15
    assert mpi.list_files() == []
