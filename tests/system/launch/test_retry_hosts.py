"""A cold launch with --retries also starts hosts without a rank, but does not depend on them."""

import json

import pytest


def run_with_retries(banyan, mock_ssh, directory, *arguments):
    """Returns the result, and the hosts of each attempt."""
    options = [*mock_ssh.get_options("a:2,b:2,c:2,d:2,e:2"), "--retries=2", "--log=events"]
    result = banyan.run_job(*options, *arguments, cwd=directory, timeout_s=10)
    events = map(json.loads, (directory / "events").read_text().splitlines())
    return result, [event["hosts"] for event in events if "job_started" in event.values()]


@pytest.mark.parametrize(
    ("options", "expected_hosts"),
    [("", "abc"), ("--exclude=b", "acd"), ("--nodes=1", "aaa")],
)
def test_retries_use_hosts_without_a_rank(banyan, mock_ssh, tmp_path, options, expected_hosts):
    result, hosts = run_with_retries(banyan, mock_ssh, tmp_path, "-n2", *options.split(), "false")
    assert result.exit_status == 1
    assert hosts == list(expected_hosts)
    assert set(mock_ssh.get_contacted_hosts()) == set(expected_hosts)


@pytest.mark.parametrize("login_script", ["exit 255", "exec sleep 50"])
def test_job_does_not_need_the_hosts_of_its_retries(banyan, mock_ssh, tmp_path, login_script):
    mock_ssh.set_login_script("b", login_script)
    script = "[ $BANYAN_RETRY_COUNT = 1 ]"
    result, hosts = run_with_retries(banyan, mock_ssh, tmp_path, "-n2", "sh", "-c", script)
    result.assert_success()
    assert hosts == ["a", "c"]


@pytest.mark.parametrize(("login_script", "expected_host"), [("exit 255", "b"), ("sleep 1.5", "a")])
def test_only_a_failed_host_is_replaced(banyan, mock_ssh, tmp_path, login_script, expected_host):
    mock_ssh.set_login_script("a", login_script)
    result, hosts = run_with_retries(banyan, mock_ssh, tmp_path, "-n2", "true")
    result.assert_success()
    assert hosts == [expected_host]
