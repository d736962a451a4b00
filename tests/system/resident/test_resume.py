"""`start --resume` continues the queue of a tree that has ended, and never beside that tree."""

import contextlib
import os
import re
import resource
import shutil
import stat
import time
from pathlib import Path

import psutil
import pytest
from harness import BANYAN, ResidentTree, wait_until

HOSTS = ("--local-nodes", 3, "--ppn", 1)


@pytest.fixture
def tree(banyan, tmp_path):
    with ResidentTree(banyan, tmp_path, *HOSTS) as started:
        yield started


def read_starts(tree):
    path = tree.directory / "starts"
    return path.read_text().split() if path.exists() else []


def submit_job(tree, name, *options, script=":"):
    """The job takes all nodes, and appends its name to the file `starts`."""
    command = f"[ $BANYAN_RANK != 0 ] || echo {name}$BANYAN_RETRY_COUNT >>starts; {script}"
    return tree.start_detached_job("--no-wait", "--ppn", 1, *options, "sh", "-c", command)


def start_blocking_job(tree, *options):
    """Only its first attempt blocks."""
    script = '[ "$BANYAN_RETRY_COUNT" = 1 ] || exec sleep 600'
    job_id = submit_job(tree, "first", *options, script=script)
    wait_until(lambda: read_starts(tree), "the first job runs")
    return job_id


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def kill_and_stop_tree(tree):
    tree.kill_processes()
    tree.run_command("stop").assert_success()


@pytest.mark.parametrize(
    "end_tree",
    [
        ResidentTree.kill_processes,
        kill_and_stop_tree,
        lambda tree: tree.run_command("stop", "--keep-queue").assert_success(),
    ],
    ids=["power_loss", "power_loss_and_stop", "keep_queue"],
)
def test_resume_restores_jobs_order_and_results(tree, end_tree):
    finished_job = tree.start_detached_job("-n", 1, "sh", "-c", "exit 3")
    first_job = start_blocking_job(tree, "--retries", 1)
    jobs = [submit_job(tree, "$NAME", "--genv", f"NAME={name}") for name in "abc"]
    jobs.append(submit_job(tree, "late", "--after", jobs[2], "--priority", 9))
    jobs.append(submit_job(tree, "urgent", "--priority", 5))
    end_tree(tree)
    assert read_starts(tree) == ["first0"]
    tree.resume_queue(*HOSTS)
    tree.run_command("wait", first_job, *jobs).assert_success()
    assert read_starts(tree) == ["first0", "urgent", "first1", "a", "b", "c", "late"]
    tree.run_command("wait", finished_job).assert_failure(3, "exited with status 3")
    assert [job["job_id"] for job in tree.list_jobs()] == [finished_job, first_job, *jobs]
    assert "queue_resumed     6 unfinished job(s)" in tree.run_command("log").stdout
    assert (tree.directory / f"banyan-{first_job}.0.out.retry1").exists()


def test_end_of_a_slurm_allocation_keeps_the_queue(banyan, tmp_path):
    with ResidentTree(banyan, tmp_path, *HOSTS, environment={"SLURM_JOB_ID": "1"}) as tree:
        jobs = [start_blocking_job(tree, "--retries", 1), submit_job(tree, "a")]
        tree.find_root().terminate()
        wait_until(lambda: not tree.find_processes(), "the tree has stopped")
        tree.resume_queue(*HOSTS)
        tree.run_command("wait", *jobs).assert_success()
        assert read_starts(tree) == ["first0", "first1", "a"]


def queue_job_and_kill_node(banyan, tree):
    """Returns the id of a queued job that needs the dead node."""
    daemons = tree.find_daemons()
    drain = [BANYAN, "nodes", "drain", "--tree", tree.path, "--node-indexes", 0]
    banyan.start_command(*drain).wait_for_exit().assert_success()
    job_id = submit_job(tree, "a", "-n", 3)
    daemons[2].kill()
    wait_until(lambda: tree.get_status()["dead_nodes"] == [2], "node 2 is dead")
    return job_id


@pytest.mark.parametrize("kills_root", [False, True])
def test_queued_job_survives_a_tree_whose_nodes_end_in_turn(banyan, tree, kills_root):
    job_id = queue_job_and_kill_node(banyan, tree)
    if kills_root:
        tree.find_root().kill()
        tree.get_status()
    tree.kill_processes()
    tree.resume_queue(*HOSTS)
    tree.run_command("wait", job_id).assert_success()
    assert read_starts(tree) == ["a"]


@pytest.mark.release_only  # It waits 10 s.
def test_queued_job_is_refused_if_the_tree_outlives_its_node(banyan, tree):
    tree.run_command("wait", queue_job_and_kill_node(banyan, tree)).assert_failure(
        125, "do not fit"
    )


def test_running_job_without_retries_fails_with_its_dependents(tree):
    first_job = start_blocking_job(tree)
    dependent_job = submit_job(tree, "dependent", "--after", first_job)
    for _ in range(2):
        tree.kill_processes()
        tree.resume_queue(*HOSTS)
        tree.run_command("wait", first_job).assert_failure(125, "the tree ended while the job")
        tree.run_command("wait", dependent_job).assert_failure(125, f"job {first_job}, has failed")
    assert read_starts(tree) == ["first"]


def test_dependency_on_an_attached_job_survives_only_its_success(tree):
    script = "echo $BANYAN_JOB_ID; until [ -e {} ]; do sleep 0.02; done"
    launchers = [tree.start_command("run", "-n", 1, "sh", "-c", script.format(n)) for n in "ab"]
    for launcher in launchers:
        launcher.wait_for_output("\n")
    jobs = [submit_job(tree, "x", "--after", launcher.read_stdout()) for launcher in launchers]
    (tree.directory / "a").touch()
    launchers[0].wait_for_exit().assert_success()
    submit_job(tree, "y")  # confirmed after the result is stored
    tree.kill_processes()
    launchers[1].wait_for_exit()
    tree.resume_queue(*HOSTS)
    tree.run_command("wait", jobs[0]).assert_success()
    tree.run_command("wait", jobs[1]).assert_failure(125, "has ended with its tree")


def test_queue_survives_failovers_and_several_resumes(tree):
    first_job = start_blocking_job(tree, "--retries", 5)
    jobs = [submit_job(tree, "a")]
    tree.find_root().kill()
    jobs.append(submit_job(tree, "b"))
    tree.kill_processes()
    tree.resume_queue(*HOSTS)
    tree.run_command("wait", first_job, *jobs).assert_success()
    tree.find_root().kill()
    tree.run_command("stop", "--keep-queue").assert_success()
    tree.resume_queue("--local-nodes", 1)
    tree.run_command("wait", first_job, *jobs).assert_success()
    assert read_starts(tree) == ["first0", "first1", "a", "b"]


def test_time_limit_counts_from_the_submission(tree):
    start_blocking_job(tree)
    job_id = submit_job(tree, "a", "--time-limit", "1s")
    tree.kill_processes()
    time.sleep(1)
    tree.resume_queue(*HOSTS)
    tree.run_command("wait", job_id).assert_failure(124, "the time limit expired")


def test_plain_stop_ends_the_queue_and_removes_the_environments(tree):
    start_blocking_job(tree)
    job_id = submit_job(tree, "a", "--genv", "PASSWORD=confidential")
    directory = tree.directory / "tree.queue"
    assert any(b"confidential" in content for content in read_files(directory).values())
    assert stat.S_IMODE(directory.stat().st_mode) == 0o700
    assert {stat.S_IMODE(path.stat().st_mode) for path in directory.glob("[a-z]*")} == {0o600}
    tree.run_command("stop").assert_success()
    assert not any(b"confidential" in content for content in read_files(directory).values())
    tree.resume_queue(*HOSTS)
    tree.run_command("wait", job_id).assert_failure(143, "the tree was stopped")


def test_start_without_resume_keeps_an_unfinished_queue(tree):
    start_blocking_job(tree)
    job_id = submit_job(tree, "a")
    kill_and_stop_tree(tree)
    result = tree.run_command("start", *HOSTS).assert_success()
    assert tree.list_jobs() == []
    tree.run_command("stop").assert_success()
    assert "had 2 unfinished job(s)" in result.stderr
    tree.path = Path(re.findall(r"start --tree (\S+) --resume", result.stderr)[0])
    tree.resume_queue(*HOSTS)
    tree.run_command("wait", job_id).assert_success()


@pytest.mark.parametrize("has_tree_file", [True, False])
def test_resume_refuses_a_running_tree(tree, has_tree_file):
    start_blocking_job(tree, "--retries", 1)
    if not has_tree_file:
        tree.path.rename(tree.directory / "moved")
    tree.run_command("start", "--resume", *HOSTS).assert_failure(2, "is running")
    if not has_tree_file:
        (tree.directory / "moved").rename(tree.path)
    assert read_starts(tree) == ["first0"]


def test_resume_refuses_a_tree_whose_last_node_is_paused(tree):
    """The root and most nodes refuse connections, and yet the tree carries on."""
    daemons = tree.find_daemons()
    tree.find_root().rlimit(resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))  # stores no death
    for node in (2, 1):
        daemons[node].kill()
        wait_until(lambda node=node: node in tree.get_status()["dead_nodes"], "the node is dead")
    job_id = start_blocking_job(tree, "--retries", 1)
    processes = tree.find_processes()
    for process in processes:
        process.suspend()
    files = read_files(tree.directory)
    result = tree.run_command("start", "--resume", *HOSTS)
    assert read_files(tree.directory) == files
    for process in processes:
        process.resume()
    result.assert_failure(125, "paused or behind a partition", "[node 0]", "--assume-ended")
    assert read_starts(tree) == ["first0"]
    tree.run_command("kill", job_id).assert_success()


@pytest.mark.release_only  # It waits for a death and a lease.
def test_resume_waits_for_the_ranks_of_a_paused_dead_node(tree):
    script = (
        'if [ "$BANYAN_RETRY_COUNT" = 1 ]; then echo retry >>ticks; exec sleep 0.5; fi;'
        "echo $BANYAN_DAEMON_PID >>starts; while :; do echo first >>ticks; sleep 0.05; done"
    )
    job_id = tree.start_detached_job("-n", 1, "--retries", 1, "sh", "-c", script)
    wait_until(lambda: read_starts(tree), "the job runs")
    daemon = psutil.Process(int(read_starts(tree)[0]))
    watchdog = daemon.parent()
    daemon.suspend()
    wait_until(lambda: tree.get_status()["dead_nodes"], "the node is dead")
    # The confirmation of a submission implies that the store has the death.
    tree.start_detached_job("--no-wait", "--after", job_id, "-n", 1, "true")
    survivors = [watchdog, *watchdog.children(recursive=True)]
    processes = [process for process in tree.find_processes() if process not in survivors]
    for process in processes:
        process.suspend()
    for process in processes:
        process.kill()
    try:
        tree.resume_queue(*HOSTS)
        tree.run_command("wait", job_id).assert_success()
    finally:
        with contextlib.suppress(psutil.NoSuchProcess):
            daemon.kill()
    assert (tree.directory / "ticks").read_text().split()[-1] == "retry"


@pytest.mark.release_only  # It waits for a probe and a lease.
def test_resume_refuses_a_tree_behind_a_partition(banyan, network, mock_ssh, tmp_path):
    host = network.add_host()
    mock_ssh.set_namespace("far", host)
    options = ["--ssh-command", mock_ssh.path, "--hosts", "far", "--nodes-per-host", 3, "--ppn", 1]
    with ResidentTree(banyan, tmp_path, *options, prefix=network.launch_host.prefix) as tree:
        jobs = [start_blocking_job(tree, "--retries", 1), submit_job(tree, "a")]
        root = tree.find_root()
        network.set_connected(host, False)
        wait_until(lambda: not is_alive(root), "the first root has lost its quorum")
        result = tree.run_command("start", "--resume", *HOSTS)
        result.assert_failure(125, "paused or behind a partition", "far [node 0-2]")
        network.set_connected(host, True)
        tree.wait_for_phases("running", "queued")
        tree.kill_processes()
        assert tree.resume_queue(*HOSTS).duration_s > 8  # a lease
        tree.run_command("wait", *jobs).assert_success()
        assert read_starts(tree) == ["first0", "first1", "a"]


@pytest.mark.release_only  # It waits for a probe and a lease.
def test_wrongly_assumed_end_stops_the_old_tree_when_it_continues(tree):
    job_ids = [start_blocking_job(tree), submit_job(tree, "a")]
    old_processes = tree.find_processes()
    for process in old_processes:
        process.suspend()
    tree.resume_queue(*HOSTS, "--assume-ended")
    tree.run_command("wait", job_ids[1]).assert_success()
    for process in old_processes:
        process.resume()
    wait_until(lambda: not any(map(is_alive, old_processes)), "the old tree has ended")
    tree.run_command("wait", job_ids[0]).assert_failure(125, "the tree ended while the job")
    assert read_starts(tree) == ["first", "a"]


def is_alive(process):
    try:
        return process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


def test_only_one_of_concurrent_resumes_runs_the_jobs(tree):
    jobs = [start_blocking_job(tree, "--retries", 1), submit_job(tree, "a")]
    tree.kill_processes()
    options = ("--resume", *HOSTS, "--spawn-delay", "100ms")
    starters = [tree.start_command("start", *options) for _ in range(3)]
    assert [starter.wait_for_exit().exit_status for starter in starters].count(0) == 1
    tree.run_command("wait", *jobs).assert_success()
    assert read_starts(tree) == ["first0", "first1", "a"]


def test_failed_resume_keeps_the_queue(tree):
    jobs = [start_blocking_job(tree, "--retries", 1), submit_job(tree, "a")]
    tree.kill_processes()
    result = tree.run_command("start", "--resume", "--hosts", "a,b", "--ssh-command", "false")
    assert result.exit_status == 125
    tree.resume_queue(*HOSTS)
    tree.run_command("wait", *jobs).assert_success()


@pytest.mark.release_only  # TSan writes a file before main, which the size limit forbids.
@pytest.mark.parametrize("keeps_queue", [False, True])
def test_commands_store_what_the_root_cannot(tree, keeps_queue):
    tree.find_root().rlimit(resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    finished_job = submit_job(tree, "done")
    tree.run_command("wait", finished_job).assert_success()
    script = "[ $BANYAN_RETRY_COUNT = 1 ] && echo retried >>starts || exec sleep 600"
    jobs = [tree.start_detached_job("-n", 1, "--retries", 1, "sh", "-c", script)]
    jobs += [submit_job(tree, name) for name in "abc"]
    prefix = ["bash", "-c", 'set -o pipefail; (ulimit -f 0; exec "$@") 2>&1 | cat >&2', "bash"]
    if keeps_queue:
        result = tree.run_command("stop", "--keep-queue", prefix=prefix)
        result.assert_failure(125, "neither the root nor this command can store the queue")
        tree.run_command("stop", "--keep-queue").assert_success()
    else:
        result = tree.run_command("run", "--detach", "--no-wait", "-n", 3, "true", prefix=prefix)
        assert result.exit_status == 123
        assert "1 job(s) are queued but not stored: File too large" in result.stderr
        tree.kill_processes()
    tree.resume_queue(*HOSTS)
    tree.run_command("wait", finished_job, *jobs).assert_success()
    assert read_starts(tree) == ["done", "retried", "a", "b", "c"]


def test_bad_store_is_refused_and_left_unchanged(banyan, tree, tmp_path_factory):
    with ResidentTree(banyan, tmp_path_factory.mktemp("other"), "--local-nodes", 1) as other_tree:
        other_directory = other_tree.directory / "tree.queue"
    start_blocking_job(tree)
    job_id = submit_job(tree, "a")
    tree.kill_processes()
    directory = tree.directory / "tree.queue"
    jobs_path = directory / "jobs-1-0"
    content = jobs_path.read_bytes()

    def assert_refusal(text):
        files = read_files(tree.directory)
        tree.run_command("start", "--resume", *HOSTS).assert_failure(2, text)
        assert read_files(tree.directory) == files

    for bad_content, text in [
        (content[:-20], "is truncated"),
        (content[:-40] + bytes(byte ^ 1 for byte in content[-40:]), "is corrupt"),
        (b"", "lacks the header"),
        (os.urandom(5000), "lacks the header"),
        (content[:8] + b"\x02" + content[9:], "has format version 2"),
        (content[:24] + bytes(8) + content[32:], "header has a wrong checksum"),
        ((other_directory / "jobs-1-0").read_bytes(), "belongs to another queue"),
    ]:
        jobs_path.write_bytes(bad_content)
        assert_refusal(text)
    jobs_path.unlink()
    assert_refusal("has no file jobs-*")
    # An append that a power loss has torn was never confirmed.
    jobs_path.write_bytes(content + content[40:100])
    directory.chmod(0o755)
    assert_refusal("give group or others access")
    directory.chmod(0o700)
    directory.rename(tree.directory / "saved")
    assert_refusal("there is no queue to resume")
    shutil.copytree(other_directory, directory)
    assert_refusal("belongs to another tree")
    shutil.rmtree(directory)
    (tree.directory / "saved").rename(directory)
    tree.resume_queue(*HOSTS)
    tree.run_command("wait", job_id).assert_success()


@pytest.mark.release_only  # Its volume takes minutes under TSan.
def test_root_that_cannot_write_refuses_submissions_and_loses_no_result(tree):
    tree.find_root().rlimit(resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    # The root fails each member at once, because it exceeds a node's slot.
    options = ["--detach", "--output", "/dev/null", "--job-name", "x" * 2000, "--ppn", 2]
    job_ids = []
    for _ in range(5):
        result = tree.run_command("run", *options, "--members", 4000, "-n", 8000, "true")
        job_ids += result.stdout.split()
        if not result.stdout:
            break
    result.assert_failure(125, "cannot write its event log")
    tree.run_command("stop").assert_success()
    output = tree.run_command("log").assert_success().stdout
    assert set(re.findall(r" job_finished +job (\d+)", output)) == set(job_ids)
    assert len(job_ids) == 8000
