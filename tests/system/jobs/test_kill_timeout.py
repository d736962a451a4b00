"""The time from the signal that ends a job to SIGKILL."""

import time

import pytest

SIGKILL_TEXT = "sent SIGKILL to ranks on localhost (node 0)"
IGNORE_SIGTERM = "trap '' TERM; echo ready; sleep 600"


def terminate_job(banyan, *arguments, **options):
    """Returns the result, and the seconds since the signal."""
    job = banyan.start_job(*arguments, **options)
    job.wait_for_output("ready")
    signal_time = time.monotonic()
    job.process.terminate()
    return job.wait_for_exit(30), time.monotonic() - signal_time


def test_checkpoint_may_take_longer_than_the_default(banyan):
    script = "trap 'sleep 5.5; echo saved; exit' TERM; echo ready; while :; do sleep 0.1; done"
    result, _ = terminate_job(banyan, "--kill-timeout", 60, "sh", "-c", script)
    assert (result.exit_status, result.stdout) == (143, "ready\nsaved\n")
    assert "SIGKILL" not in result.stderr


@pytest.mark.parametrize("wrapper", ['exec sh -c "$0"', 'sh -c "$0"; true'])
def test_sigkill_is_reported(banyan, wrapper):
    result, _ = terminate_job(banyan, "--kill-timeout", 0.2, "sh", "-c", wrapper, IGNORE_SIGTERM)
    assert result.exit_status == 143
    assert SIGKILL_TEXT in result.stderr


@pytest.mark.parametrize(
    ("options", "parameter", "expected_timeout_s"),
    [([], "", 1), ([], "2", 2), (["--kill-timeout", "0.1"], "20", 0.1)],
)
def test_default_follows_open_mpi_and_slurm(
    banyan, tmp_path, options, parameter, expected_timeout_s
):
    (tmp_path / "slurm.conf").write_text("ClusterName=a\r\nKillWait=9\r\nInclude %c.conf\r\n")
    (tmp_path / "a.conf").write_text("\tkillwait = 1  # seconds\n#KillWait=7\n")
    environment = {
        "SLURM_JOB_ID": "1",
        "SLURM_CONF": str(tmp_path / "slurm.conf"),
        "OMPI_MCA_odls_base_sigkill_timeout": parameter,
    }
    arguments = ["--local-nodes", 1, "-n", 1, *options, "sh", "-c", IGNORE_SIGTERM]
    result, delay_s = terminate_job(banyan, *arguments, environment=environment)
    result.assert_failure(143, SIGKILL_TEXT)
    assert expected_timeout_s <= delay_s < expected_timeout_s + 3


def test_failed_launch_does_not_wait_for_a_long_timeout(banyan, tmp_path):
    # The interpreter is missing, which only the rank's execve finds.
    script = tmp_path / "script"
    script.write_text(f"#!{tmp_path}/missing\n")
    script.chmod(0o755)
    ignoring_ranks = ["-n", 32, "env", "--ignore-signal=TERM", "sleep", 600]
    start_time = time.monotonic()
    options = ["--local-nodes", 1, "--kill-timeout", 600]
    banyan.run_job(*options, *ignoring_ranks, ":", "-n", 1, script).assert_failure(127)
    assert time.monotonic() - start_time < 30
