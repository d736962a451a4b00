"""The exit status and its one message, and what is left when the launcher returns."""

import signal

import pytest
from harness import BUILD_DIRECTORY, scale_repeat_count, scale_timeout, wait_until

END_AFTER_INIT = BUILD_DIRECTORY / "tests" / "programs" / "end_after_init"


def make_script(rank, action, other_action="exec sleep 600"):
    return ["sh", "-c", f"if [ $BANYAN_RANK = {rank} ]; then {action}; else {other_action}; fi"]


def hide_directory(mock_ssh, host, directory):
    mock_ssh.set_login_script(
        host,
        f'cd /; exec unshare --map-root-user --mount sh -c "mount -t tmpfs none {directory} && $*"',
    )


def test_success_is_silent_and_leaves_no_process(banyan):
    result = banyan.run_job("--local-nodes", 16, "--ppn", 2, "true").assert_success()
    banyan.assert_no_strays(timeout_s=0)
    assert result.stdout == result.stderr == ""


def test_first_failure_decides_the_status(banyan):
    result = banyan.run_job(
        "--spawn", "local", "--hosts", "alpha:2,beta:2", *make_script(2, "exit 5")
    )
    result.assert_failure(5, "rank 2", "beta")
    banyan.assert_no_strays(timeout_s=0)


def test_rank_killed_by_a_signal(banyan):
    result = banyan.run_job("--local-nodes", 2, *make_script(1, "kill -USR1 $$"))
    result.assert_failure(128 + signal.SIGUSR1, "rank 1")


def test_early_success_does_not_end_other_ranks(banyan):
    result = banyan.run_job("--local-nodes", 2, *make_script(0, "true", "sleep 0.5; echo done"))
    assert result.assert_success().stdout == "done\n"


def test_continue_policy_lets_other_ranks_finish(banyan):
    script = make_script(0, "exit 3", "sleep 0.5; echo done")
    result = banyan.run_job("--local-nodes", 2, "--on-failure", "continue", *script)
    assert result.assert_failure(3, "rank 0").stdout == "done\n"


def test_text_and_status_of_a_failure_arrive_every_time(banyan):
    script = make_script(7, "echo out; printf error >&2; exit 42")
    for _ in range(scale_repeat_count(100)):
        result = banyan.run_job("--local-nodes", 4, "--ppn", 2, "--radix", 2, *script)
        assert result.assert_failure(42, "rank 7").stdout == "out\n"
        assert result.stderr.startswith("error\nbanyan: ")


def test_exit_after_init_gives_its_status_every_time(banyan):
    arguments = ["--local-nodes", 2, "--ppn", 2, END_AFTER_INIT, "exit", 3]
    batch_size = 5
    for _ in range(scale_repeat_count(500) // batch_size):
        for job in [banyan.start_job(*arguments) for _ in range(batch_size)]:
            job.wait_for_exit().assert_failure(3)


@pytest.mark.parametrize(("exit_code", "exit_status"), [(42, 42), (256, 1)])
def test_text_and_status_of_an_abort_arrive_every_time(banyan, exit_code, exit_status):
    for _ in range(scale_repeat_count(100)):
        result = banyan.run_job("--local-nodes", 2, "--ppn", 2, END_AFTER_INIT, "abort", exit_code)
        result.assert_failure(exit_status, "rank 3", "diverged")
        assert result.stdout == "before the abort\n"


def test_repeated_launches_leak_nothing(banyan, network, tmp_path):
    loop = f'seq {scale_repeat_count(2000)} | xargs --max-args=1 --max-procs=4 "$@"'
    prefix = [*network.launch_host.prefix, "env", f"TMPDIR={tmp_path}", "sh", "-c", loop, "sh"]
    banyan.run_job(
        "true", prefix=prefix, cwd=tmp_path, timeout_s=scale_timeout(170)
    ).assert_success()
    banyan.assert_no_strays(timeout_s=0)
    assert network.launch_host.run_script("ss --no-header --listening --tcp") == ""
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize("program", ["no-such-program", "/no/such/program"])
def test_program_not_found(banyan, program):
    banyan.run_job("--local-nodes", 4, program).assert_failure(127, program)


@pytest.mark.parametrize("mode", [0o644, 0o755], ids=["permission", "format"])
def test_program_not_executable(banyan, tmp_path, mode):
    program = tmp_path / "program"
    program.write_bytes(bytes(64))
    program.chmod(mode)
    banyan.run_job("--local-nodes", 2, program).assert_failure(126, str(program))


@pytest.mark.parametrize(
    ("script", "expected_status", "expected_text"),
    [(b"#!/bin/sh\r\ntrue\r\n", 127, "CRLF"), (b"true\n", 126, "no #! line")],
    ids=["line_ending", "no_interpreter"],
)
def test_script_error_names_the_cause(banyan, tmp_path, script, expected_status, expected_text):
    program = tmp_path / "program"
    program.write_bytes(script)
    program.chmod(0o755)
    banyan.run_job("-n", 2, program).assert_failure(expected_status, str(program), expected_text)


def test_program_missing_on_one_node_starts_no_rank(banyan, mock_ssh, tmp_path):
    (tmp_path / "echo").symlink_to("/bin/echo")
    hide_directory(mock_ssh, "node3", tmp_path)
    result = banyan.run_job(*mock_ssh.get_options("node[2-3]"), tmp_path / "echo")
    assert result.assert_failure(127, "node3", str(tmp_path / "echo")).stdout == ""


def test_working_directory_missing_on_one_node_starts_no_rank(banyan, mock_ssh, tmp_path):
    working_directory = tmp_path / "work"
    working_directory.mkdir()
    hide_directory(mock_ssh, "node3", tmp_path)
    result = banyan.run_job(*mock_ssh.get_options("node[2-3]"), "echo", cwd=working_directory)
    assert result.assert_failure(125, "node3", str(working_directory)).stdout == ""


def test_grandchild_in_another_session_that_holds_stdout_is_killed(banyan):
    script = "setsid sleep 600 & sleep 0.1; echo done"
    result = banyan.run_job("--filter-timeout", 1, "-n", 2, "sh", "-c", script)
    assert result.assert_failure(125, "'sleep'").stdout == "done\n" * 2
    banyan.assert_no_strays(timeout_s=0)


def test_child_inherited_from_the_shell_is_not_killed(banyan):
    prefix = ["bash", "-c", 'exec "$@" > >(sort --reverse)', "bash"]
    job = banyan.start_job("seq", 3, prefix=prefix)
    job.wait_for_exit().assert_success()
    banyan.assert_no_strays()
    assert job.read_stdout() == "3\n2\n1\n"


def test_ssh_connection_master_is_not_killed(banyan, mock_ssh):
    mock_ssh.set_login_script("a", "(setsid sleep 600 </dev/null >/dev/null 2>&1 &); sleep 0.2")
    banyan.run_job(*mock_ssh.get_options("a"), "true").assert_success()
    wait_until(lambda: len(banyan.find_processes()) <= 1, "the tree stops", 10)
    assert [process.cmdline() for process in banyan.find_processes()] == [["sleep", "600"]]
    banyan.kill_processes()


def test_time_limit_ends_ranks_that_ignore_sigterm(banyan):
    result = banyan.run_job("-n", 2, "--time-limit", "500ms", "sh", "-c", "trap '' TERM; sleep 600")
    assert result.assert_failure(124, "time limit").duration_s >= 0.5
    banyan.assert_no_strays(timeout_s=0)


@pytest.mark.parametrize(
    ("option", "exit_status", "expected_text"),
    [("--time-limit", 124, "time limit"), ("--launch-timeout", 125, "node3")],
)
def test_limit_expires_during_the_launch(banyan, mock_ssh, option, exit_status, expected_text):
    mock_ssh.set_login_script("node3", "exec sleep 600")
    result = banyan.run_job(*mock_ssh.get_options("node[1-4]"), option, "2s", "echo", timeout_s=15)
    assert result.assert_failure(exit_status, expected_text).stdout == ""
