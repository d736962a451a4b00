"""Dependencies, priorities, and the time limits of attempts."""

import pytest
from harness import BANYAN, ResidentTree, wait_until

WAIT_FOR_RELEASE = "until [ -e release ]; do sleep 0.02; done"


@pytest.fixture
def tree(banyan, tmp_path):
    with ResidentTree(banyan, tmp_path, "--local-nodes", 3, "--ppn", 1) as started:
        yield started


def submit_job(tree, script, *options):
    return tree.start_detached_job("--no-wait", "--output", "none", *options, "sh", "-c", script)


def read_words(path):
    return path.read_text().split() if path.exists() else []


@pytest.mark.parametrize("kills_root", [False, True])
def test_job_starts_after_all_of_its_dependencies(tree, kills_root):
    members = submit_job(tree, f"{WAIT_FOR_RELEASE}; echo member >>order", "--members", 2, "-n", 2)
    # Without --no-wait, and with the ids as run prints them.
    post = tree.start_detached_job("-n", 1, "--after", members, "sh", "-c", "echo post >>order")
    tree.run_command("run", "-n", 1, "sh", "-c", "echo other >>order").assert_success()
    attached = tree.start_command("run", "-n", 1, "--after", post, "cat", "order")
    tree.wait_for_phases("running", "running", "queued", "queued")
    assert [job["pending_dependency_count"] for job in tree.list_jobs()] == [0, 0, 2, 0, 1]
    if kills_root:
        tree.find_root().kill()
    (tree.directory / "release").touch()
    output = attached.wait_for_exit().assert_success().stdout
    assert output.split() == ["other", "member", "member", "post"]


def test_failure_reaches_every_dependent(tree):
    script = f"{WAIT_FOR_RELEASE}; exit 7"
    jobs = [submit_job(tree, script, "-n", 1, "--retries", 1)]
    endless_job = submit_job(tree, "exec sleep 600", "-n", 1)
    for _ in range(3):
        jobs.append(submit_job(tree, "touch ran", "-n", 1, "--after", f"{endless_job},{jobs[-1]}"))
    tree.find_root().kill()
    (tree.directory / "release").touch()
    tree.run_command("wait", jobs[3]).assert_failure(125, f"job {jobs[2]}, has failed")
    tree.run_command("wait", jobs[1]).assert_failure(125, f"{jobs[0]}, has failed with status 7")
    result = tree.run_command("run", "-n", 1, "--after", jobs[0], "touch", "ran")
    result.assert_failure(125, "has failed with status 7")
    assert not (tree.directory / "ran").exists()


def test_dependency_counts_by_its_last_attempt(tree):
    job_id = submit_job(tree, "[ $BANYAN_RETRY_COUNT = 1 ]", "-n", 1, "--retries", 1)
    tree.run_command("run", "-n", 1, "--after", job_id, "true").assert_success()


def test_job_submits_its_own_successor_also_in_a_retry(tree):
    submit = f"{BANYAN} run --tree {tree.path} -n 1 --after $BANYAN_JOB_ID"
    script = f"""[ $BANYAN_RETRY_COUNT = 1 ] || exit 1
        {submit} true 2>refusal
        {submit} --detach --output none sh -c 'echo next >>order' >next_id && echo first >>order"""
    tree.run_command("wait", submit_job(tree, script, "-n", 1, "--retries", 1)).assert_success()
    tree.run_command("wait", *read_words(tree.directory / "next_id")).assert_success()
    assert read_words(tree.directory / "order") == ["first", "next"]
    assert "can never start" in (tree.directory / "refusal").read_text()


@pytest.mark.release_only  # It needs over 1,024 jobs.
def test_forgotten_dependency_is_found_on_disk(tree):
    jobs = [submit_job(tree, f"exit {status}", "-n", 1) for status in (0, 3)]
    tree.run_command("wait", *jobs)
    # The root fails each member at once, because it exceeds a node's slot.
    oversized = ["--detach", "--output", "none", "--members", 1100, "--ppn", 2, "-n", 2200, "true"]
    tree.run_command("run", *oversized)
    submit_job(tree, "true", "-n", 1)
    assert not set(jobs) & {job["job_id"] for job in tree.list_jobs()}
    (tree.directory / "tree.log").write_text("")
    tree.run_command("run", "-n", 1, "--after", jobs[0], "true").assert_success()
    tree.run_command("run", "-n", 1, "--after", jobs[1], "true").assert_failure(125, "status 3")


def test_higher_priority_starts_first_and_then_the_earlier_job(tree):
    jobs = [tree.start_detached_job("-n", 3, "sh", "-c", WAIT_FOR_RELEASE)]
    for name, priority in [("a", 0), ("b", -5), ("c", 10), ("d", 0), ("e", 10), ("f", 2**31 - 1)]:
        script = f"[ $BANYAN_RANK != 0 ] || echo {name} >>order"
        jobs.append(submit_job(tree, script, "-n", 3, "--priority", priority))
    tree.find_root().kill()
    assert [job["priority"] for job in tree.list_jobs()][:4] == [0, 0, -5, 10]
    (tree.directory / "release").touch()
    tree.run_command("wait", *jobs).assert_success()
    assert read_words(tree.directory / "order") == list("fceadb")


def test_hung_attempt_is_retried_and_costs_no_other_member(banyan, tmp_path):
    script = '[ "{member}.$BANYAN_RETRY_COUNT" != 0.0 ] || exec sleep 600; echo {member}'
    options = ["--members", 3, "-n", 3, "--retries", 1, "--attempt-time-limit", "2s"]
    with ResidentTree(banyan, tmp_path, "--local-nodes", 1, "--ppn", 1) as tree:
        result = tree.run_command("run", *options, "sh", "-c", script).assert_success()
    assert result.get_sorted_lines() == ["0", "1", "2"]
    assert "retry 1 of 1 follows: the attempt time limit expired" in result.stderr


@pytest.mark.parametrize(
    ("options", "reason", "retry_count"),
    [
        (["--attempt-time-limit", "0.3s"], "the attempt time limit expired", 2),
        (["--attempt-time-limit", "60s", "--time-limit", "1s"], "the time limit expired", 0),
    ],
)
def test_earlier_limit_ends_a_cold_job(banyan, options, reason, retry_count):
    result = banyan.run_job("--local-nodes", 2, "--retries", 2, *options, "sleep", 600)
    assert result.exit_status == 124
    assert result.stderr.count(" follows: ") == retry_count
    assert f"banyan: {reason}" in result.stderr


@pytest.mark.parametrize("limit_option", ["--time-limit", "--attempt-time-limit"])
def test_signal_lets_ranks_finish_before_the_limit(banyan, limit_option):
    script = "trap 'echo saved; exit 0' USR1; while :; do sleep 0.02; done"
    options = ["--local-nodes", 2, limit_option, "60s", "--signal", "sigusr1@58"]
    result = banyan.run_job(*options, "sh", "-c", script).assert_success()
    assert result.stdout.split() == ["saved"] * 2
    assert 2 <= result.duration_s < 30


def test_each_attempt_gets_the_signal_once_despite_a_failover(tree):
    script = """trap 'echo $BANYAN_RETRY_COUNT >>signals' USR1
        until [ -e release$BANYAN_RETRY_COUNT ]; do sleep 0.02; done; [ $BANYAN_RETRY_COUNT = 1 ]"""
    options = ["-n", 1, "--retries", 1, "--attempt-time-limit", "10m", "--signal", "USR1@599"]
    job_id = submit_job(tree, script, *options)
    for attempt in "01":
        wait_until(lambda n=attempt: n in read_words(tree.directory / "signals"), "the signal")
        tree.find_root().kill()
        tree.run_command("run", "-n", 1, "true").assert_success()
        (tree.directory / f"release{attempt}").touch()
    tree.run_command("wait", job_id).assert_success()
    assert read_words(tree.directory / "signals") == ["0", "1"]


def test_bad_options_start_nothing(banyan, tree):
    for options, text in [
        (["--after", ""], "has no job id"),
        (["--after", "afterok:1"], "afterok"),
        (["--after", "12345"], "job 12345 is not in the tree"),
        (["--priority", "high"], "is not an integer"),
        (["--priority", 2**31], "is not an integer"),
        (["--attempt-time-limit", "0"], "--attempt-time-limit"),
        (["--signal", "USR1@10"], "requires --time-limit or --attempt-time-limit"),
        (["--time-limit", "1m", "--signal", "USR1"], "must be shorter than --time-limit"),
        (["--time-limit", "1h", "--signal", "WARN@10"], "is not a signal"),
        (["--time-limit", "1h", "--signal", "USR1@"], "--signal"),
        (["--time-limit", "1h", "--signal", "B:USR1@10"], "omit B:"),
    ]:
        tree.run_command("run", "--detach", *options, "true").assert_failure(2, text)
    assert tree.list_jobs() == []
    for option in ("--after", "--priority"):
        banyan.run_job(option, 1, "true").assert_failure(2, "--tree")
    command = [BANYAN, "start", "--tree", tree.directory / "other", "--assume-ended"]
    banyan.start_command(*command).wait_for_exit().assert_failure(2, "--resume")
