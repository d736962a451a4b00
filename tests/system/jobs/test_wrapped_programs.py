"""A session ends with its own process, while the rank's wrapper may run on."""

import sys

import pytest
from harness import ResidentTree, wait_until
from harness.paths import BUILD_DIRECTORY

# Rank 1's wrapper exits with its program's status, once the file `release` exists.
WRAPPER = """
[ $BANYAN_RANK = 1 ] || exec "$@"
"$@"; status=$?; touch crashed
until [ -e release ]; do sleep 0.05; done
echo saved; exit $status
"""
# As wrapped_program.c, with PMI-1. A failure of the first barrier would end the job.
PMI_PROGRAM = """
echo cmd=init pmi_version=1 pmi_subversion=1 >&$PMI_FD; read -u $PMI_FD
echo cmd=barrier_in >&$PMI_FD; read -u $PMI_FD
if [ $BANYAN_RANK = 1 ]; then echo cmd=barrier_in >&$PMI_FD; kill -KILL $$; fi
until [ -e crashed ]; do sleep 0.01; done
echo cmd=barrier_in >&$PMI_FD; read -u $PMI_FD; echo $REPLY
echo cmd=finalize >&$PMI_FD; read -u $PMI_FD
"""
# Rank 1 starts its program after a message to it is delivered. The second program has no session.
CLOSING_WRAPPER = """
import os, subprocess, sys, time
while os.environ["BANYAN_RANK"] == "1" and not os.path.exists("delivered"):
    time.sleep(0.01)
subprocess.run(sys.argv[1:], check=True)
print(subprocess.run(sys.argv[1:], check=False).returncode)
"""


def start_wrapped_job(banyan, tmp_path, *options, program=None, node_count=2):
    program = program or [BUILD_DIRECTORY / "tests/programs/wrapped_program"]
    command = ["sh", "-c", WRAPPER, "sh", *program]
    placement = ["--local-nodes", node_count, "--ppn", 1]
    return banyan.start_job(*placement, *options, *command, cwd=tmp_path)


def wait_for_fence(job):
    wait_until(job.read_stdout, "the fence returns", 10)


@pytest.mark.parametrize("policy", ["auto", "abort"])
def test_fence_fails_and_the_job_ends_after_the_wrapper(banyan, tmp_path, policy):
    job = start_wrapped_job(banyan, tmp_path, "--on-failure", policy)
    wait_for_fence(job)
    with pytest.raises(AssertionError):
        wait_until(lambda: job.process.poll() is not None, "the abort ends the job", 1)
    (tmp_path / "release").touch()
    result = job.wait_for_exit(10).assert_failure(137, "rank 1", "status 137")
    assert result.stdout == "lost\nsaved\n"


def test_wrapper_holds_up_other_ranks_for_the_filter_timeout(banyan):
    program = f"{BUILD_DIRECTORY}/tests/programs/end_after_init exit 0"
    script = f"[ $BANYAN_RANK = 0 ] || {program}; exec sleep 600"
    result = banyan.run_job("-n", 2, "--on-failure=abort", "--filter-timeout=1", "sh", "-c", script)
    assert result.exit_status == 1
    assert "no longer waits for the script" in result.stderr


def test_wrappers_that_hold_up_nobody_have_no_timeout(banyan):
    script = f"{BUILD_DIRECTORY}/tests/programs/end_after_init exit 0; sleep 7; exit 3"
    result = banyan.run_job("-n", 1, "--on-failure=abort", "--filter-timeout=1", "sh", "-c", script)
    result.assert_failure(3, "rank 0")


def test_pmi_barrier_fails_without_its_wrapped_program(banyan, tmp_path):
    program = ["bash", "-c", PMI_PROGRAM]
    job = start_wrapped_job(banyan, tmp_path, "--on-failure", "continue", program=program)
    wait_for_fence(job)
    (tmp_path / "release").touch()
    result = job.wait_for_exit(10).assert_failure(137, "rank 1")
    assert result.stdout == "cmd=barrier_out rc=-1 msg=a_rank_has_died\nsaved\n"


def test_signal_does_not_wait_for_the_wrapper(banyan, tmp_path):
    job = start_wrapped_job(banyan, tmp_path)
    wait_for_fence(job)
    job.process.terminate()
    job.wait_for_exit(10).assert_failure(1, "rank 1", "lost its program")


def test_lost_node_does_not_wait_for_the_wrapper(banyan, tmp_path):
    """Rank 2 aborts too, because rank 0's abort may be lost with its node."""
    job = start_wrapped_job(banyan, tmp_path, node_count=3)
    daemon = job.find_daemon(0)
    job.wait_for_output("lost\n", 2)
    daemon.kill()
    result = job.wait_for_exit(15)
    assert result.exit_status in {1, 125}  # the crash may precede the acknowledgement of the death
    assert "node 0" in result.stderr and result.stdout == "lost\n" * 2


def test_next_program_follows_one_that_no_rank_has_finalized(banyan):
    initialize = "echo cmd=init pmi_version=1 pmi_subversion=1 >&$PMI_FD; read -u $PMI_FD"
    barrier = "echo cmd=barrier_in >&$PMI_FD; read -u $PMI_FD; echo $REPLY"
    finalize = "echo cmd=finalize >&$PMI_FD; read -u $PMI_FD"
    script = f"({initialize}); sleep $((5 * BANYAN_RANK)); ({initialize}; {barrier}; {finalize})"
    result = banyan.run_job("--local-nodes", 2, "--ppn", 1, "bash", "-c", script).assert_success()
    assert result.stdout == "cmd=barrier_out rc=0\n" * 2


def test_program_below_closed_descriptors_gets_earlier_messages(banyan, tmp_path):
    program = BUILD_DIRECTORY / "tests/programs/early_message"
    result = banyan.run_job("-n", 2, sys.executable, "-c", CLOSING_WRAPPER, program, cwd=tmp_path)
    assert result.assert_success().get_sorted_lines() == ["99", "99", "early"]


def test_new_root_also_waits_for_the_wrapper(banyan, tmp_path):
    command = ["sh", "-c", WRAPPER, "sh", BUILD_DIRECTORY / "tests/programs/wrapped_program"]
    with ResidentTree(banyan, tmp_path, "--local-nodes", 3, "--ppn", 1) as tree:
        job = tree.start_command("run", "-n", 2, *command)
        wait_for_fence(job)
        tree.find_root().kill()
        tree.run_command("run", "-n", 1, "true").assert_success()
        (tmp_path / "release").touch()
        result = job.wait_for_exit(20)
    assert (result.exit_status, result.stdout) == (137, "lost\nsaved\n")
