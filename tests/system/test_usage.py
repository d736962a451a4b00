"""Invalid command lines are refused with status 2 and one message, before anything starts."""

import re

import pytest
from harness import BANYAN


@pytest.mark.parametrize(
    ("options", "expected_text"),
    [
        ("--unknown", "--unknown"),
        ("-np 4", "-n"),
        ("-N 4", "-N"),
        ("-n 0", "-n"),
        ("-n -1", "-n"),
        ("-n 2 -n 3", "-n"),
        ("-n 1025", "1024"),
        ("--ppn 1025", "1024"),
        ("-n 5 --ppn 2 --local-nodes 2", "4 slot"),
        ("--local-nodes 16385", "16384"),
        ("--local-nodes 2 --hosts localhost", "--hosts"),
        ("--spawn local --hosts a,b --nodes-per-host 9000", "16384"),
        ("--spawn local --hosts n[1-99999999999]", "16384"),
        ("--spawn local --hosts=-oProxyCommand=x", "not a valid host name"),
        ("--hostfile /nonexistent", "/nonexistent"),
        ("--spawn rsh", "agent, local, ssh"),
        ("--spawn agent", "--key-file"),
        ("--agent-port 1 --key-file /nonexistent", "/nonexistent"),
        ("--radix 1", "--radix"),
        ("--port-range 9-8", "--port-range"),
        ("--time-limit 0", "--time-limit"),
        ("--launch-timeout soon", "soon"),
        ("--store-limit 4X", "4X"),
        ("--on-failure retry", "retry"),
        ("--report /nonexistent/report.json", "/nonexistent/report.json"),
    ],
)
def test_invalid_option_is_refused(banyan, options, expected_text):
    result = banyan.run_job(*options.split(), "echo", "started").assert_failure(2, expected_text)
    assert result.stdout == ""


@pytest.mark.parametrize(
    ("arguments", "expected_text"),
    [
        ("", "subcommand"),
        ("launch", "launch"),
        ("run", "program"),
        ("run -n 2 --", "program"),
        ("run -n", "-n"),
        ("agent --port 1", "--key-file"),
    ],
)
def test_incomplete_command_is_refused(banyan, arguments, expected_text):
    job = banyan.start_command(BANYAN, *arguments.split())
    job.wait_for_exit().assert_failure(2, expected_text)


def test_host_file_error_names_file_and_line(banyan, tmp_path):
    host_file = tmp_path / "hosts"
    host_file.write_text("localhost\n\nlocalhost slots=many\n")
    banyan.run_job("--hostfile", host_file, "true").assert_failure(2, f"{host_file}:3", "many")


def test_version(banyan):
    result = banyan.start_command(BANYAN, "--version").wait_for_exit().assert_success()
    assert re.fullmatch(r"banyan \d+\.\d+\.\d+\n", result.stdout)


def test_help(banyan):
    assert "PROGRAM [ARGUMENT...]" in banyan.run_job("--help").assert_success().stdout
