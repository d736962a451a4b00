"""--reserve: a member's script runs steps in the slots that it holds."""

import json
import os
import signal

import psutil
import pytest
from harness import BANYAN, ResidentTree, read_variable, wait_until

TREE_OPTIONS = ["--local-nodes", 2, "--ppn", 2]
TIMEOUT_S = 60
ENVIRONMENT = {"PATH": f"{BANYAN.parent}:{os.environ['PATH']}"}
WAIT_FUNCTION = 'wait_for() { until [ -e "$1" ]; do sleep 0.05; done; }; '


def make_script(text):
    return ["sh", "-c", WAIT_FUNCTION + text]


@pytest.fixture
def tree(banyan, tmp_path):
    with ResidentTree(banyan, tmp_path, *TREE_OPTIONS, environment=ENVIRONMENT) as resident_tree:
        yield resident_tree


@pytest.fixture(params=["cold", "resident"])
def start_job(request, banyan, tmp_path):
    """Starts `banyan run` on 2 nodes with 2 slots each."""
    if request.param == "resident":
        resident_tree = request.getfixturevalue("tree")
        return lambda *arguments: resident_tree.start_command("run", *arguments)
    return lambda *arguments: banyan.start_job(
        *TREE_OPTIONS, *arguments, cwd=tmp_path, environment=ENVIRONMENT
    )


def wait_for_pids(directory, count):
    """Returns the processes that have created a file `pid.PID`."""
    wait_until(lambda: len(list(directory.glob("pid.*"))) == count, "the ranks start", TIMEOUT_S)
    return [psutil.Process(int(path.suffix[1:])) for path in directory.glob("pid.*")]


SLEEPING_STEP = "mpiexec.banyan --on-failure abort sh -c 'touch pid.$$; exec sleep 600'"


def test_steps_in_sequence_have_their_own_streams_and_status(start_job, tmp_path):
    script = """
        mpiexec.banyan sh -c 'echo $BANYAN_RANK/$BANYAN_SIZE $BANYAN_NODE_INDEX' | sort >first
        echo input | banyan run -n 2 sh -c 'cat; echo error >&2' >second 2>errors
        srun.banyan -n 1 sh -c 'exit 7' 2>message; echo status $?
        banyan run -n 1 sh -c 'echo "${BANYAN_RESERVATION:-unset}"'
        echo $BANYAN_RESERVATION >path
    """
    result = start_job(
        "--reserve", 4, "--log", "log", "--report", "report", *make_script(script)
    ).wait_for_exit()
    assert (result.assert_success().stdout, result.stderr) == ("status 7\nunset\n", "")
    assert (tmp_path / "first").read_text() == "0/4 0\n1/4 0\n2/4 1\n3/4 1\n"
    assert (tmp_path / "second").read_text() == "input\n"
    assert (tmp_path / "errors").read_text() == "error\nerror\n"
    assert "exited with status 7" in (tmp_path / "message").read_text()
    assert json.loads((tmp_path / "report").read_text())["child_cpu_time_s"] > 0
    path = (tmp_path / "path").read_text().strip()
    wait_until(lambda: not os.path.exists(path), "the reservation file is removed", TIMEOUT_S)


def test_steps_share_the_slots_and_a_further_one_waits(start_job, tmp_path):
    """The second step fits only with one rank on each node."""
    script = """
        run_step() {
            banyan run "$@" sh -c 'touch pid.$$; until [ -e trigger ]; do sleep 0.05; done'
        }
        run_step -n 2 --nodes 2 &
        until [ $(ls | grep -c pid) = 2 ]; do sleep 0.05; done
        run_step -n 2 &
        wait_for full
        banyan run -n 1 test -e trigger 2>message && echo passed
        wait
    """
    job = start_job("--reserve", 4, *make_script(script))
    wait_for_pids(tmp_path, 4)
    message = tmp_path / "message"
    (tmp_path / "full").touch()
    wait_until(lambda: message.exists() and message.read_text(), "the step waits", TIMEOUT_S)
    assert message.read_text() == "banyan: waiting for the slots of other steps\n"
    (tmp_path / "trigger").touch()
    assert job.wait_for_exit().assert_success().stdout == "passed\n"


def test_step_cannot_exceed_the_reservation(start_job):
    result = start_job("--reserve", 2, *make_script("banyan run -n 3 true")).wait_for_exit()
    assert result.exit_status == 2
    assert "a step of 3 ranks exceeds its member's --reserve 2" in result.stderr


def test_members_that_fill_the_tree_do_not_deadlock(tree):
    script = "banyan run true && banyan run sh -c 'echo $0 $BANYAN_SIZE' $BANYAN_MEMBER_INDEX"
    result = tree.run_command("run", "--members", 5, "--reserve", 2, *make_script(script))
    assert result.assert_success().get_sorted_lines() == sorted([f"{n} 2" for n in range(5)] * 2)


def test_slots_stay_reserved_between_steps(tree, tmp_path):
    script = "banyan run true; touch idle; wait_for trigger; banyan run touch done"
    job_id = tree.start_detached_job("--reserve", 4, *make_script(script))
    other_id = tree.start_detached_job("--no-wait", "-n", 1, "test", "-e", "done")
    wait_until((tmp_path / "idle").exists, "the first step ends", TIMEOUT_S)
    assert tree.get_status()["used_slot_count"] == 4
    (tmp_path / "trigger").touch()
    tree.run_command("wait", job_id, other_id).assert_success()


def test_steps_end_before_the_result_of_a_script_that_exits(start_job, tmp_path):
    script = f"{SLEEPING_STEP} >/dev/null 2>&1 & wait_for trigger"
    job = start_job("--reserve", 4, *make_script(script))
    ranks = wait_for_pids(tmp_path, 4)
    (tmp_path / "trigger").touch()
    job.wait_for_exit().assert_success()
    assert not any(rank.is_running() for rank in ranks)


def test_signals_of_the_member_reach_a_step_once(start_job, tmp_path):
    rank_script = (
        "trap 'echo USR1' USR1; trap 'echo TERM; exit' TERM; touch pid.$$; "
        "while :; do sleep 0.05; done 2>/dev/null"
    )
    job = start_job("--reserve", 2, "--kill-timeout", 60, "mpiexec.banyan", "sh", "-c", rank_script)
    wait_for_pids(tmp_path, 2)
    job.process.send_signal(signal.SIGUSR1)
    job.wait_for_output("USR1", 2, TIMEOUT_S)
    job.process.terminate()
    result = job.wait_for_exit()
    assert (result.exit_status, result.get_sorted_lines()) == (143, ["TERM"] * 2 + ["USR1"] * 2)


def test_stopping_the_member_stops_its_steps(tree, tmp_path):
    job_id = tree.start_detached_job("--reserve", 2, *make_script(SLEEPING_STEP))
    ranks = wait_for_pids(tmp_path, 2)
    for name, status in (("STOP", psutil.STATUS_STOPPED), ("CONT", psutil.STATUS_SLEEPING)):
        tree.run_command("kill", "--signal", name, job_id).assert_success()
        wait_until(
            lambda status=status: all(rank.status() == status for rank in ranks), status, TIMEOUT_S
        )


def test_steps_outlive_the_root(banyan, tmp_path):
    script = """
        banyan run sh -c 'touch pid.$$; until [ -e trigger ]; do sleep 0.05; done; echo first' &
        wait_for full
        banyan run -n 1 sh -c 'test -e trigger && echo second' 2>message &
        wait
        banyan run -n 1 echo third
    """
    with ResidentTree(
        banyan, tmp_path, "--local-nodes", 3, "--ppn", 1, environment=ENVIRONMENT
    ) as tree:
        job = tree.start_command("run", "--reserve", 2, *make_script(script))
        wait_for_pids(tmp_path, 2)
        (tmp_path / "full").touch()
        tree.wait_for_phases("running", "running", "queued", timeout_s=TIMEOUT_S)
        tree.find_root().kill()
        assert tree.get_status()["used_slot_count"] == 2
        tree.wait_for_phases("running", "running", "queued", timeout_s=TIMEOUT_S)
        (tmp_path / "trigger").touch()
        lines = job.wait_for_exit().assert_success().get_sorted_lines()
        assert lines == ["first", "first", "second", "third"]


@pytest.mark.parametrize("lost_rank", [0, 1], ids=["script_node", "other_node"])
def test_member_is_retried_after_the_loss_of_a_node(banyan, tmp_path, lost_rank):
    script = f'[ $BANYAN_RETRY_COUNT = 0 ] && exec {SLEEPING_STEP}; banyan run echo "retry"'
    job = banyan.start_job(
        *("--spawn", "local", "--hosts", "n[0-3]:1"),
        *("--reserve", 2, "--retries", 1, "--report", "report"),
        *make_script(script),
        cwd=tmp_path,
        environment=ENVIRONMENT,
    )
    ranks = sorted(wait_for_pids(tmp_path, 2), key=lambda rank: read_variable(rank, "BANYAN_RANK"))
    ranks[lost_rank].parent().kill()
    assert job.wait_for_exit().assert_success().stdout == "retry\nretry\n"
    assert json.loads((tmp_path / "report").read_text())["attempt_count"] == 2


@pytest.mark.parametrize(
    ("arguments", "expected_text"),
    [
        (["-n", 2, "true"], "-n does not apply to the script of --reserve"),
        (["true", ":", "true"], "--reserve takes one program"),
        (["banyan", "run", "--hosts", "a", "true"], "--hosts does not apply to a step"),
    ],
)
def test_usage_errors(banyan, arguments, expected_text):
    result = banyan.run_job("--reserve", 2, *arguments, environment=ENVIRONMENT)
    assert result.exit_status == 2
    assert expected_text in result.stderr


def test_dry_run_shows_the_reserved_slots(banyan):
    result = banyan.run_job(*TREE_OPTIONS, "--reserve", 3, "--dry-run", "true").assert_success()
    assert [" ".join(line.split()) for line in result.stdout.splitlines()[1:]] == [
        "0 localhost - - (2 reserved slot(s))",
        "0 localhost 0 unbound true",
        "1 localhost - - (1 reserved slot(s))",
    ]


def test_step_without_its_member_names_the_variable(banyan, tmp_path):
    result = banyan.run_job("true", environment={"BANYAN_RESERVATION": str(tmp_path / "missing")})
    result.assert_failure(125, "cannot start a step", "BANYAN_RESERVATION")


def test_step_that_ends_with_its_script_has_no_warning(tree, tmp_path):
    step = f"{BANYAN} run -n 1 sh -c 'touch started; sleep 600' >/dev/null 2>&1"
    script = f"{step} & until [ -e started ]; do sleep 0.02; done; kill -KILL $!"
    tree.run_command("run", "--reserve", 1, "sh", "-c", script).assert_success()
    assert "output was blocked" not in tree.run_command("log").assert_success().stdout
