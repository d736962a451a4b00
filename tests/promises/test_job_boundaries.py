"""Faults in what precedes or outlives a job: a resident daemon, and a tree that is stopping."""

import contextlib
import os
import signal
import subprocess

import pytest
from harness import ResidentTree

pytestmark = pytest.mark.release_only
RANK_COUNT = 8
PRINT_RANK = ("sh", "-c", "echo $BANYAN_RANK")
EXPECTED_RANKS = [str(rank) for rank in range(RANK_COUNT)]
DESCRIBE_PROCESS = """
grep -E '^(Sig(Pnd|Blk|Ign)|ShdPnd|Umask|Cpus_allowed):' /proc/self/status
cat /proc/self/limits; ls /proc/self/fd; nice; pwd; env | grep ^ORIGIN_
"""


def test_rank_inherits_nothing_from_the_tree_or_an_earlier_job(banyan, tmp_path):
    def make_options(origin, script):
        prefix = ["sh", "-ec", f'{script}; exec "$@"', "sh"]
        return {"prefix": prefix, "environment": {f"ORIGIN_{origin}": "1"}}

    tree_options = make_options(
        "TREE", "umask 077; ulimit -Ss 4096; trap '' USR1; exec 7</dev/null"
    )
    earlier_options = make_options("EARLIER", "umask 007; ulimit -Ss 2048; cd /etc")
    options = make_options("JOB", "umask 027; ulimit -Ss 6000; cd /usr")
    arguments = ("-n", 1, "sh", "-c", DESCRIBE_PROCESS)
    expected_output = banyan.run_job(*arguments, **options).assert_success().stdout
    assert "0027" in expected_output
    with ResidentTree(banyan, tmp_path, "--local-nodes", 1, "--ppn", 2, **tree_options) as tree:
        tree.run_command("run", "--bind-to", "core", *arguments, **earlier_options).assert_success()
        result = tree.run_command("run", *arguments, **options)
        assert result.assert_success().stdout == expected_output


@pytest.mark.parametrize(
    "login_script",
    [
        pytest.param('sh -c "$*"; exec sleep 600', id="client_outlives_its_command"),
        pytest.param("trap '' TERM HUP; sh -c \"$*\"; sleep 600", id="client_ignores_signals"),
    ],
)
def test_success_leaves_no_ssh_client_or_open_pipe(banyan, mock_ssh, login_script):
    for host in "abcd":
        mock_ssh.set_login_script(host, login_script)
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
    job = banyan.start_job(*mock_ssh.get_options("a,b,c,d"), "--ppn", 2, *PRINT_RANK, **pipes)
    output, _ = job.process.communicate(timeout=10)
    assert (job.process.returncode, sorted(output.decode().split())) == (0, EXPECTED_RANKS)
    banyan.assert_no_strays(10)


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "frozen"])
@pytest.mark.parametrize("role", ["root", "daemon"])
def test_fault_after_the_result_leaves_no_process(banyan, mock_ssh, tmp_path, role, fault):
    script = "until [ -e gate ]; do sleep 0.02; done"
    options = (*mock_ssh.get_options("host[1-16]"), "--radix", 2, "--ppn", 1)
    job = banyan.start_job(*options, "sh", "-c", script, cwd=tmp_path)
    daemon = job.find_daemon(15)
    pidfd = os.pidfd_open((job.find_root() if role == "root" else daemon).pid)
    (tmp_path / "gate").touch()
    exit_status = job.process.wait()
    with contextlib.suppress(ProcessLookupError):
        signal.pidfd_send_signal(pidfd, fault)
    os.close(pidfd)
    assert exit_status == 0
    banyan.assert_no_strays()


def test_consecutive_jobs_share_an_exact_port_range(banyan, mock_ssh, network):
    options = (*mock_ssh.get_options("a,b,c,d"), "--ppn", 2, "--port-range", "7000-7004")
    for _ in range(20):
        result = banyan.run_job(*options, *PRINT_RANK, prefix=network.launch_host.prefix)
        assert result.assert_success().get_sorted_lines() == EXPECTED_RANKS
