"""What a rank receives: its placement, arguments, variables and working directory."""

import os

import pytest
from harness import BANYAN

UNUSUAL_STRINGS = [
    "",
    "a b",
    "'\"",
    "$(true);*",
    "[a,b]",
    "%%",
    "++",
    "a\nb",
    os.fsdecode(b"\xff\xfe"),
]
PRINT_PLACEMENT = (
    "echo $BANYAN_RANK/$BANYAN_SIZE $BANYAN_NODE_INDEX $BANYAN_LOCAL_RANK/$BANYAN_LOCAL_SIZE"
)


def parse_environment(text):
    return dict(entry.split("=", 1) for entry in text.split("\0")[:-1])


@pytest.mark.parametrize(
    ("options", "expected_lines"),
    [
        ("", ["0/1 0 0/1"]),
        ("-n2", ["0/2 0 0/2", "1/2 0 1/2"]),
        ("--local-nodes=2", ["0/2 0 0/1", "1/2 1 0/1"]),
        ("--local-nodes 9 -n 3 --ppn 2", ["0/3 0 0/2", "1/3 0 1/2", "2/3 1 0/1"]),
        ("--spawn local --hosts a,b:2", ["0/3 0 0/1", "1/3 1 0/2", "2/3 1 1/2"]),
        ("--hosts localhost --nodes-per-host 2", ["0/2 0 0/1", "1/2 1 0/1"]),
    ],
)
def test_placement(banyan, options, expected_lines):
    result = banyan.run_job(*options.split(), "sh", "-c", PRINT_PLACEMENT).assert_success()
    assert result.get_sorted_lines() == expected_lines


def test_only_hosts_with_ranks_are_contacted(banyan, mock_ssh):
    hosts = ["user@w.1.x", "w.2.x", "x" * 253]
    options = mock_ssh.get_options(",".join([*hosts, "unused"]))
    banyan.run_job(*options, "-n", 3, "true").assert_success()
    assert sorted(mock_ssh.get_contacted_hosts()) == hosts


def test_host_file_saved_on_windows(banyan, tmp_path):
    host_file = tmp_path / "hosts"
    host_file.write_bytes(b"\xef\xbb\xbfa\r\n\r\nb\tslots=1 # spare\r\na\r\n")
    result = banyan.run_job(
        "--spawn", "local", "--hostfile", host_file, "sh", "-c", PRINT_PLACEMENT
    )
    assert result.assert_success().get_sorted_lines() == ["0/3 0 0/2", "1/3 0 1/2", "2/3 1 0/1"]


@pytest.mark.parametrize("separator", [[], ["--"]])
def test_arguments_are_intact(banyan, mock_ssh, separator):
    arguments = [*UNUSUAL_STRINGS, "-n", "--", "--help", "run", "agent"]
    result = banyan.run_job(*mock_ssh.get_options("a"), *separator, "printf", r"%s\0", *arguments)
    assert result.assert_success().stdout.split("\0")[:-1] == arguments


def test_variables_are_intact(banyan, mock_ssh):
    variables = {f"VALUE_{index}": value for index, value in enumerate(UNUSUAL_STRINGS)}
    mock_ssh.set_login_script("a", "unset " + " ".join(variables))
    result = banyan.run_job(*mock_ssh.get_options("a"), "env", "-0", environment=variables)
    assert variables.items() <= parse_environment(result.assert_success().stdout).items()


def test_identity_of_an_enclosing_job_is_dropped(banyan):
    names = ["BANYAN_RANK", "BANYAN_JOB_ID", "PMI_FD", "PMI_RANK", "PMIX_RANK", "PMIX_SERVER_URI4"]
    settings = {"PMIX_MCA_gds": "hash", "PMI_DEBUG": "1", "BANYAN_USER_SETTING": "1"}
    result = banyan.run_job("env", "-0", environment=dict.fromkeys(names, "enclosing") | settings)
    assert "=enclosing" not in result.assert_success().stdout
    assert settings.items() <= parse_environment(result.stdout).items()


def test_job_id_is_shared_by_ranks_and_differs_between_jobs(banyan):
    results = [banyan.run_job("--local-nodes", 2, "printenv", "BANYAN_JOB_ID") for _ in range(2)]
    first_ids, second_ids = (result.assert_success().get_sorted_lines() for result in results)
    assert first_ids[0] == first_ids[1] != second_ids[0] == second_ids[1]


def test_relative_program_runs_in_the_working_directory(banyan, mock_ssh, tmp_path):
    program = tmp_path / "my program"
    program.write_text("#!/bin/sh\npwd -P\n")
    program.chmod(0o755)
    result = banyan.run_job(*mock_ssh.get_options("a"), "./my program", cwd=tmp_path)
    assert result.assert_success().stdout == f"{tmp_path}\n"


def test_rank_can_launch_a_job(banyan):
    result = banyan.run_job("-n", 2, "-l", BANYAN, "run", "-n", 2, "printenv", "BANYAN_RANK")
    assert result.assert_success().get_sorted_lines() == ["0: 0", "0: 1", "1: 0", "1: 1"]
