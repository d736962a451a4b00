"""--on-failure tolerate: a job succeeds if its survivors do."""

import json
import shlex
import sys

import pytest
from harness import BUILD_DIRECTORY, ResidentTree, wait_until
from harness.mpi import SOURCE_DIRECTORY

END_AFTER_INIT = BUILD_DIRECTORY / "tests" / "programs" / "end_after_init"
TOLERATE = ["--on-failure", "tolerate"]
WAIT_FOR_TRIGGER = "echo ready; until [ -e trigger ]; do sleep 0.05; done"
TIMEOUT_S = 60


def make_script(action, other_action="true"):
    return ["sh", "-c", f"if [ $BANYAN_RANK = 1 ]; then {action}; else {other_action}; fi"]


def wait_for_dead_ranks(tree, ranks):
    wait_until(
        lambda: ranks in (job["dead_ranks"] for job in tree.get_status()["jobs"]),
        f"ranks {ranks} are dead",
        TIMEOUT_S,
    )


@pytest.mark.parametrize("options", [TOLERATE, ["--with-ft", "ulfm"]])
def test_job_succeeds_names_the_dead_rank_and_is_not_retried(banyan, tmp_path, options):
    report_path = tmp_path / "report"
    result = banyan.run_job(
        *("--local-nodes", 2, "--ppn", 2, "--retries", 1, "--report", report_path, *options),
        *make_script("kill -9 $$", "echo done"),
    )
    assert result.assert_success().stdout == "done\n" * 3
    report = json.loads(report_path.read_text())
    assert (report["exit_status"], report["dead_ranks"], report["attempt_count"]) == (0, [1], 1)
    (warning,) = report["warnings"]
    assert warning.startswith("continued without rank 1: rank 1 on ")
    assert "signal 9" in warning
    assert result.stderr == f"banyan: {warning}\n"


def test_with_ft_sets_the_parameter_and_yields_to_an_explicit_policy(banyan):
    result = banyan.run_job(
        *("--local-nodes", 2, "--with-ft", "ulfm", "--on-failure", "continue"),
        *make_script("exit 3", "echo $OMPI_MCA_mpi_ft_enable"),
    )
    assert result.assert_failure(3, "rank 1").stdout == "1\n"


def test_job_without_survivors_fails_and_is_retried(banyan):
    result = banyan.run_job("--local-nodes", 2, *TOLERATE, "--retries", 1, "sh", "-c", "exit 3")
    assert result.exit_status == 3
    assert "retry 1 of 1 follows" in result.stderr
    assert result.stderr.endswith("no rank has survived\n")


def test_failure_of_a_survivor_gives_the_status(banyan):
    """On one node, so that the daemon could merge both failures into one report."""
    result = banyan.run_job(
        *("-n", 3, *TOLERATE, "sh", "-c"),
        '[ $BANYAN_RANK = 2 ] || kill -9 $$; exec "$0" finalize 5',
        END_AFTER_INIT,
    )
    assert result.exit_status == 5
    assert "continued without ranks 0-1" in result.stderr


def test_lost_node_is_tolerated(banyan, tmp_path):
    job = banyan.start_job(
        "--local-nodes", 3, *TOLERATE, "sh", "-c", WAIT_FOR_TRIGGER, cwd=tmp_path
    )
    job.wait_for_output("ready", 3, TIMEOUT_S)
    rank = job.find_rank(1)
    job.find_daemon(1).kill()
    wait_until(lambda: not rank.is_running(), "the watchdog kills rank 1", TIMEOUT_S)
    (tmp_path / "trigger").touch()
    assert "continued without rank 1: lost " in job.wait_for_exit().assert_success().stderr


def test_ensemble_names_the_members_with_dead_ranks(banyan):
    result = banyan.run_job(
        *("--local-nodes", 2, "--members", 2, "-n", 4, *TOLERATE),
        *make_script("exit $BANYAN_MEMBER_INDEX"),
    )
    rows = [line.split(maxsplit=2) for line in result.assert_success().stderr.splitlines()[-2:]]
    assert rows == [["0", "0", "succeeded"], ["1", "0", "succeeded without rank 1"]]


def test_kill_after_a_death_gives_the_status(banyan, tmp_path):
    with ResidentTree(banyan, tmp_path, "--local-nodes", 2, "--ppn", 1) as tree:
        job_id = tree.start_detached_job(*TOLERATE, *make_script("exit 3", "exec sleep 600"))
        wait_for_dead_ranks(tree, [1])
        tree.run_command("kill", job_id).assert_success()
        assert tree.run_command("wait", job_id).exit_status == 143


def test_success_outlasts_the_root_and_the_tree(banyan, tmp_path):
    with ResidentTree(banyan, tmp_path, "--local-nodes", 3, "--ppn", 1) as tree:
        job_id = tree.start_detached_job(*TOLERATE, *make_script("exit 3", WAIT_FOR_TRIGGER))
        dependent_id = tree.start_detached_job("--after", job_id, "true")
        wait_for_dead_ranks(tree, [1])
        tree.find_root().kill()
        (tmp_path / "trigger").touch()
        results = [tree.run_command("wait", job_id, dependent_id)]
    results += [tree.run_command("wait", job_id), tree.run_command("log")]
    for result in results:
        assert "continued without rank 1" in result.assert_success().stderr + result.stdout


def test_spawn_that_precedes_the_report_of_a_death_gets_that_slot(banyan, tmp_path):
    """Rank 0 stands for a survivor that has seen its peer's connection close."""
    spawn_command = shlex.join([sys.executable, "-S", str(SOURCE_DIRECTORY / "pmi1_spawn.py")])
    result = banyan.run_job(
        *("--local-nodes", 2, "--ppn", 1, *TOLERATE),
        *make_script(
            f"{WAIT_FOR_TRIGGER}; sleep 0.5; kill -9 $$",
            f"touch trigger; {spawn_command} 1 'echo replacement'",
        ),
        cwd=tmp_path,
    )
    assert result.assert_success().get_sorted_lines() == ["ready", "replacement"]
