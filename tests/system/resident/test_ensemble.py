"""--members and --spare-nodes."""

import contextlib
import json
import signal

import psutil
import pytest
from harness import BANYAN_BENCH, ResidentTree, wait_until

PRINT_IDENTITY = ["sh", "-c", "echo $BANYAN_MEMBER_INDEX $BANYAN_SIZE $BANYAN_NODE_INDEX"]
REFUSE = "echo 'Connection refused' >&2; exit 255"
HANG = "exec sleep 600"


def parse_statuses(result):
    """Returns the STATUS column of the table that ends stderr."""
    rows = [row.split() for row in result.stderr.split("MEMBER  STATUS  OUTCOME\n")[1].splitlines()]
    assert [int(row[0]) for row in rows] == list(range(len(rows)))
    return [int(row[1]) for row in rows]


def test_each_member_numbers_its_own_ranks_and_nodes(banyan):
    result = banyan.run_job("--local-nodes", 4, "--members", 2, "-l", *PRINT_IDENTITY)
    lines = result.assert_success().get_sorted_lines()
    assert lines == ["0.0: 0 2 0", "0.1: 0 2 1", "1.0: 1 2 0", "1.1: 1 2 1"]
    assert parse_statuses(result) == [0, 0]


@pytest.mark.parametrize(
    "options",
    ["--members 3", "--members 4", "--members 12", "--members 2 -m cyclic", "-m cyclic -n 21"],
)
def test_members_exchange_values_separately(banyan, options):
    command = [BANYAN_BENCH, "wireup", "--pattern", "all"]
    banyan.run_job("--local-nodes", 6, "--ppn", 4, *options.split(), *command).assert_success()


@pytest.mark.parametrize("is_resident", [False, True])
def test_member_indexes_rerun_members_with_per_program_nodes(banyan, tmp_path, is_resident):
    options = ["--members", 50, "--member-indexes", "23,7", "-l"]
    programs = ["--ppn", 2, "-n", 2, *PRINT_IDENTITY, ":", "--nodes", 1, "echo", "io{member:02}"]
    if is_resident:
        with ResidentTree(banyan, tmp_path, "--local-nodes", 3, "--ppn", 2) as tree:
            result = tree.run_command("run", *options, *programs)
    else:
        result = banyan.run_job("--local-nodes", 4, *options, *programs)
    assert result.assert_success().get_sorted_lines() == [
        *("23.0: 23 3 0", "23.1: 23 3 0", "23.2: io23"),
        *("7.0: 7 3 0", "7.1: 7 3 0", "7.2: io07"),
    ]


def test_placeholder_after_a_double_dash_needs_no_members(banyan):
    assert banyan.run_job("--", "echo", "{member}").assert_success().stdout == "{member}\n"


def test_index_selects_the_directory_arguments_variables_and_output(banyan, tmp_path):
    for name in ("m00", "m01"):
        (tmp_path / name).mkdir()
    options = "-n 2 --members 2 --chdir m{member:02} --output m{member:02}/log -x SEED=s{member}"
    script = "member=kept; echo $PWD $0 $SEED ${member}; printf error >&2"
    result = banyan.run_job(*options.split(), "sh", "-c", script, "{member}+%m", cwd=tmp_path)
    assert result.assert_success().stdout == ""
    for index in range(2):
        expected_text = f"{tmp_path}/m0{index} {index}+%m s{index} kept\nerror"
        assert (tmp_path / f"m0{index}" / "log").read_text() == expected_text


@pytest.mark.parametrize(
    "options", ["--output log.%t", "--output log.%j.%t", "--output out{member}.%t --error log.%t"]
)
def test_members_may_not_share_the_output_file_of_a_rank(banyan, tmp_path, options):
    arguments = ["-n", 2, "--members", 2, *options.split(), "true"]
    result = banyan.run_job(*arguments, cwd=tmp_path, environment={"SLURM_JOB_ID": "7"})
    result.assert_failure(2, "overwrite", "add {member}")
    assert list(tmp_path.glob("log*")) == []


def test_several_programs_describe_each_member(banyan):
    arguments = "--members 2 -l -n 2 echo air : -n 1 echo ocean{member}"
    lines = banyan.run_job(*arguments.split()).assert_success().get_sorted_lines()
    assert lines == ["0.0: air", "0.1: air", "0.2: ocean0", "1.0: air", "1.1: air", "1.2: ocean1"]


def test_failure_stays_inside_its_member_on_a_shared_node(banyan, tmp_path):
    script = "case {member}.$BANYAN_RANK in 1.1) exit 7;; 1.0) exec sleep 600;; esac; sleep 1; echo"
    options = ["-n", 6, "--members", 3, "--report", tmp_path / "report"]
    result = banyan.run_job(*options, "sh", "-c", script).assert_failure(7, "member 1: rank 1")
    assert result.stdout == "\n" * 4
    assert parse_statuses(result) == [0, 7, 0]
    report = json.loads((tmp_path / "report").read_text())
    outcomes = [(entry["exit_status"], entry["dead_ranks"]) for entry in report["members"]]
    assert outcomes == [(0, []), (7, [1]), (0, [])]
    assert report["dead_ranks"] == [3]


def test_missing_directory_fails_only_its_member(banyan, tmp_path):
    for name in ("0", "2"):
        (tmp_path / name).mkdir()
    result = banyan.run_job("-n", 3, "--members", 3, "--wdir", tmp_path / "{member}", "true")
    assert parse_statuses(result.assert_failure(125, f"{tmp_path}/1")) == [0, 125, 0]


@pytest.mark.parametrize("inject_fault", [psutil.Process.kill, psutil.Process.suspend])
def test_lost_interior_node_costs_one_member(banyan, tmp_path, inject_fault):
    """Packed without gaps, the members would share nodes."""
    script = "echo $BANYAN_DAEMON_PID; until [ -e go ]; do sleep 0.1; done"
    options = "--local-nodes 8 --ppn 2 -n 12 --members 4 --radix 2 -l"
    job = banyan.start_job(*options.split(), "sh", "-c", script, cwd=tmp_path)
    job.wait_for_output("\n", 12)
    daemon_pids = dict(line.split(": ") for line in job.read_stdout().splitlines())
    inject_fault(psutil.Process(int(daemon_pids["0.2"])))
    wait_until(lambda: "member 0" in job.read_stderr(), "member 0 fails")
    (tmp_path / "go").touch()
    assert parse_statuses(job.wait_for_exit().assert_failure(125, "node 1")) == [125, 0, 0, 0]


@pytest.mark.parametrize(("script", "cause"), [(REFUSE, "refused"), (HANG, "no response")])
def test_host_that_fails_to_launch_costs_one_member(banyan, mock_ssh, script, cause):
    mock_ssh.set_login_script("n3", script)
    options = [*mock_ssh.get_options("n[1-6]"), "--members", 3, "--launch-timeout", 8]
    result = banyan.run_job(*options, *PRINT_IDENTITY).assert_failure(125, "member 1", "n3", cause)
    assert parse_statuses(result) == [0, 125, 0]
    assert result.get_sorted_lines() == ["0 2 0", "0 2 1", "2 2 0", "2 2 1"]


def test_failure_of_all_hosts_is_reported_once(banyan, mock_ssh):
    for host in ("a", "b"):
        mock_ssh.set_login_script(host, REFUSE)
    result = banyan.run_job(*mock_ssh.get_options("a,b"), "--members", 2, "true")
    assert parse_statuses(result.assert_failure(125, "refused")) == [125, 125]


def test_signal_ends_all_members_with_one_message(banyan):
    job = banyan.start_job("-n", 3, "--members", 3, "sh", "-c", "echo ready; exec sleep 600")
    job.wait_for_output("ready", 3)
    job.process.terminate()
    assert parse_statuses(job.wait_for_exit().assert_failure(128 + signal.SIGTERM)) == [143] * 3


@pytest.mark.parametrize(("script", "cause"), [(REFUSE, "refused"), (HANG, "no response")])
def test_spare_replaces_a_host_long_before_the_timeout(banyan, mock_ssh, script, cause):
    mock_ssh.set_login_script("n2", script)
    result = banyan.run_job(*mock_ssh.get_options("n[1-5]"), "--spare-nodes", 2, *PRINT_IDENTITY)
    assert result.assert_success().get_sorted_lines() == ["0 3 0", "0 3 1", "0 3 2"]
    # Either spare may be the first to call back.
    assert sum(f"spare host {spare} replaces n2" in result.stderr for spare in ("n4", "n5")) == 1
    assert cause in result.stderr
    assert result.duration_s < 10
    banyan.assert_no_strays(timeout_s=3)


def test_failure_beyond_the_spares_costs_one_member(banyan, mock_ssh):
    for host in ("n1", "n3"):
        mock_ssh.set_login_script(host, REFUSE)
    options = [*mock_ssh.get_options("n[1-4]"), "--spare-nodes", 1]
    assert parse_statuses(banyan.run_job(*options, "--members", 3, "true")) == [0, 0, 125]
    banyan.run_job(*options, "true").assert_failure(125, "no spare node is left")


def test_spare_replaces_a_host_without_the_working_directory(banyan, mock_ssh, tmp_path):
    directory = tmp_path / "run"
    directory.mkdir()
    hide_directory = f"mount --types tmpfs tmpfs {tmp_path} && exec $*"
    mock_ssh.set_login_script(
        "n2", f'exec unshare --map-root-user --mount sh -c "{hide_directory}"'
    )
    options = [*mock_ssh.get_options("n[1-3]"), "--spare-nodes", 1, "--chdir", directory]
    result = banyan.run_job(*options, "true").assert_success()
    assert "spare host n3 replaces n2" in result.stderr
    assert f"cannot access '{directory}'" in result.stderr


@pytest.mark.parametrize(("spare_count", "expected_statuses"), [(1, [0, 0, 0]), (0, [125, 0, 0])])
def test_daemon_that_freezes_after_its_callback_costs_at_most_one_member(
    banyan, mock_ssh, tmp_path, spare_count, expected_statuses
):
    called_back, frozen = tmp_path / "called-back", tmp_path / "frozen"
    mock_ssh.set_login_script("n1", f'IS_FAULT_TARGET=1 sh -c "exec $*"; touch {called_back}; exit')
    mock_ssh.set_login_script("n3", f"until [ -e {frozen} ]; do sleep 0.01; done")
    mock_ssh.set_login_script("n4", f"until [ -e {frozen} ]; do sleep 0.01; done")
    options = [*mock_ssh.get_options(f"n[1-{3 + spare_count}]"), "--spare-nodes", spare_count]
    job = banyan.start_job(*options, "--members", 3, "echo", "started")
    wait_until(called_back.exists, "n1 has called back")
    target_processes = job.suspend_processes("IS_FAULT_TARGET")
    frozen.touch()
    job.wait_for_output("started", expected_statuses.count(0))
    for process in target_processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.resume()
    result = job.wait_for_exit()
    assert parse_statuses(result) == expected_statuses
    assert ("spare host n4 replaces n1" in result.stderr) == (spare_count == 1)
