"""banyan-traffic runs every case, and refuses a job that is too small."""

from harness import BUILD_DIRECTORY

TRAFFIC = BUILD_DIRECTORY / "bin" / "banyan-traffic"


def test_every_case_runs_and_survivors_outlive_the_relay(banyan):
    placement = ("--local-nodes", 10, "--ppn", 3, "--radix", 2)
    result = banyan.run_job(*placement, TRAFFIC, "--radix", 2, "--duration-ms", 30)
    *case_lines, last_line = result.stdout.splitlines()
    assert last_line == "all messages verified", result.stderr
    assert len(case_lines) == 33
    assert all(" p99_us=" in line for line in case_lines)
    result.assert_failure(125)


def test_job_on_one_node_is_refused(banyan):
    result = banyan.run_job("--local-nodes", 1, "--ppn", 3, TRAFFIC).assert_failure(1)
    assert "the suite needs at least" in result.stderr
