"""Child jobs, spawned by shell scripts through PMI-1."""

import json
import shlex
import signal
import sys

import psutil
import pytest
from harness import BANYAN, ResidentTree, wait_until
from harness.mpi import SOURCE_DIRECTORY

TIMEOUT_S = 60
WAIT_FOR_TRIGGER = "until [ -e trigger ]; do sleep 0.05; done"


def spawn(rank_count, script, **info):
    """Returns the shell command that spawns `script`."""
    pairs = [f"{key}={value}" for key, value in info.items()]
    client = SOURCE_DIRECTORY / "pmi1_spawn.py"
    return shlex.join([sys.executable, "-S", str(client), *pairs, str(rank_count), script])


def on_rank(rank, script, other_script="true"):
    return f"if [ $BANYAN_RANK = {rank} ]; then {script}; else {other_script}; fi"


def read_fields(text, label):
    return [line.split()[1:] for line in text.splitlines() if line.startswith(label + " ")]


def test_child_and_grandchild_have_own_ranks_labels_and_results(banyan, tmp_path):
    describe = "echo $BANYAN_RANK/$BANYAN_SIZE $PMI_SPAWNED $SETTING"
    child = f"{describe}; " + on_rank(1, f"{spawn(1, describe)}; touch trigger", WAIT_FOR_TRIGGER)
    options = ("--label", "--env", "SETTING=x", "--report", "report", "--log", "log")
    result = banyan.run_job(*options, "-n", 1, "sh", "-c", spawn(2, child), cwd=tmp_path)
    expected_lines = ["c1.0: 0/2 1 x", "c1.1: 1/2 1 x", "c2.0: 0/1 1 x"]
    assert result.assert_success().get_sorted_lines() == expected_lines
    report = json.loads((tmp_path / "report").read_text())
    fields = ("index", "parent_index", "parent_rank", "rank_count", "exit_status")
    children = [[child[field] for field in fields] for child in report["children"]]
    assert (report["child_count"], children) == (2, [[2, 1, 1, 1, 0], [1, 0, 0, 2, 0]])
    types = [json.loads(line)["type"] for line in (tmp_path / "log").read_text().splitlines()]
    assert (types.count("child_started"), types.count("child_finished")) == (2, 2)
    assert types.index("job_finished") > types.index("child_finished")


def test_lines_of_a_single_ranks_children_stay_whole(banyan, tmp_path):
    script = (
        "printf start$BANYAN_RANK; touch $BANYAN_RANK; "
        "until [ -e 0 -a -e 1 ]; do sleep 0.01; done; echo end"
    )
    result = banyan.run_job("-n", 1, "sh", "-c", spawn(2, script), cwd=tmp_path)
    assert result.assert_success().get_sorted_lines() == ["start0end", "start1end"]


def test_child_fills_idle_nodes_and_has_unique_node_ranks(banyan, tmp_path):
    describe = "echo rank $BANYAN_DAEMON_PID $OMPI_COMM_WORLD_NODE_RANK"
    script = f"{describe}; {spawn(5, describe)}"
    result = banyan.run_job("--local-nodes=3", "--ppn=2", "-n", 1, "sh", "-c", script)
    ranks = sorted(read_fields(result.assert_success().stdout, "rank"))
    assert [node_rank for _, node_rank in ranks] == 3 * ["0", "1"]


@pytest.mark.parametrize(
    ("rank_count", "info", "expected_text"),
    [
        (3, {}, "3 rank(s) do not fit in the 2 free slot(s); the universe size is 4"),
        (1, {"execname": "/no/such/program"}, "/no/such/program"),
        (1, {"wdir": "/no/such/directory"}, "cannot enter the working directory"),
        (1, {"host": "elsewhere"}, "no node on the host 'elsewhere'"),
        (1, {"hostfile": "/no/such/file"}, "hostfile='/no/such/file': No such file"),
        (1, {"hosts": "localhost:x"}, "'x' is not the slot count of a host"),
        (0, {}, "the request has no ranks"),
    ],
)
def test_refusal_is_only_an_error_of_the_call(banyan, tmp_path, rank_count, info, expected_text):
    requests = f"{spawn(rank_count, 'echo wrong', **info)} || {spawn(2, 'echo child')}"
    script = on_rank(0, f"{requests}; touch trigger", WAIT_FOR_TRIGGER)
    options = ("--local-nodes=2", "--ppn=2", "--universe-size=4", "-n", 2)
    result = banyan.run_job(*options, "sh", "-c", script, cwd=tmp_path).assert_success()
    assert result.stdout == 2 * "child\n"
    assert result.stderr.startswith("banyan: rank 0 cannot spawn: ")
    assert expected_text in result.stderr


def test_info_keys_select_hosts_directory_and_path(banyan, tmp_path):
    directory = tmp_path / "sub directory"
    directory.mkdir()
    program = directory / "own-shell"
    program.symlink_to("/bin/sh")
    (tmp_path / "hosts").write_bytes(b"# children\r\n\r\nC slots=2\r\n\tb:1\r\n")
    describe = "echo rank $BANYAN_RANK $BANYAN_DAEMON_PID ${PWD##*/}"
    info = {"hostfile": "hosts", "wdir": directory.name, "path": directory}
    script = spawn(3, describe, execname=program.name, **info)
    hosts = ("--spawn=local", "--hosts=a:4,b:1,c:2")
    result = banyan.run_job(*hosts, "-n", 1, "sh", "-c", script, cwd=tmp_path)
    ranks = sorted(read_fields(result.assert_success().stdout, "rank"))
    assert ranks[0][1] == ranks[1][1] != ranks[2][1]
    assert [fields[2:] for fields in ranks] == 3 * [["sub", "directory"]]


def test_request_waits_for_the_slots_of_an_exiting_child(banyan, tmp_path):
    first_request = spawn(1, f"{WAIT_FOR_TRIGGER}; sleep 0.5")
    script = f"{first_request} && touch trigger && {spawn(1, 'echo second')}"
    result = banyan.run_job("--ppn=2", "-n", 1, "sh", "-c", script, cwd=tmp_path)
    assert result.assert_success().stdout == "second\n"


def test_childs_failure_ends_the_parent_and_is_its_cause(banyan):
    script = spawn(2, on_rank(1, "exit 7", "sleep 600")) + "; sleep 600"
    result = banyan.run_job("-n", 1, "sh", "-c", script)
    result.assert_failure(7, "child job 1 (sh): rank 1 on", "status 7")


@pytest.mark.parametrize(("policy", "expected_status"), [("continue", 137), ("tolerate", 0)])
def test_parent_outlives_its_childs_death(banyan, tmp_path, policy, expected_status):
    child = f"{WAIT_FOR_TRIGGER}; kill -9 $$"
    # The second child needs the slot of the first.
    second_request = f"until {spawn(1, 'echo second')}; do :; done"
    script = f"{spawn(1, child)} && touch trigger && {second_request}"
    options = ("--ppn=2", "-n", 1, "--on-failure", policy)
    result = banyan.run_job(*options, "sh", "-c", script, cwd=tmp_path)
    assert (result.exit_status, result.stdout) == (expected_status, "second\n")
    assert "child job 1 (sh): " in result.stderr
    assert "signal 9" in result.stderr


@pytest.mark.parametrize(
    ("signal_number", "expected_status"), [(signal.SIGTERM, 143), (signal.SIGUSR1, 0)]
)
def test_signals_reach_a_child_that_outlives_its_parent(banyan, signal_number, expected_status):
    grandchild = "trap 'echo signalled; exit 0' TERM USR1; echo ready; while :; do sleep 0.05; done"
    child = f"trap '' USR1; {spawn(1, grandchild)}; echo ready"
    script = f"trap '' USR1; {spawn(1, child)}; echo ready"
    job = banyan.start_job("-n", 1, "sh", "-c", script)
    job.wait_for_output("ready", count=3, timeout_s=TIMEOUT_S)
    job.process.send_signal(signal_number)
    result = job.wait_for_exit()
    assert (result.exit_status, result.stdout) == (expected_status, 3 * "ready\n" + "signalled\n")


def test_loss_of_all_parent_ranks_ends_the_child(banyan):
    request = spawn(1, "exec sleep 600")
    script = f"{spawn(1, 'true')} && {request} && kill -9 $BANYAN_DAEMON_PID; sleep 600"
    job = banyan.start_job("--local-nodes=3", "--ppn=1", "-n", 1, "sh", "-c", script)
    job.wait_for_exit(TIMEOUT_S).assert_failure(125, "lost localhost (node 0) with rank 0")


@pytest.mark.release_only
def test_child_that_is_killed_with_its_requester_is_no_survivor(banyan, tmp_path):
    # The requester's daemon is stopped before the child starts, so it never delivers the result.
    prolog = tmp_path / "prolog"
    prolog.write_text('#!/bin/sh\n[ -z "$PMI_SPAWNED" ] || kill -STOP $(cat daemon_pid)\n')
    prolog.chmod(0o700)
    script = f"echo $BANYAN_DAEMON_PID > daemon_pid; {spawn(1, 'echo ready; exec sleep 600')}"
    options = ("--local-nodes=2", "--ppn=1", "--on-failure=tolerate", f"--task-prolog={prolog}")
    job = banyan.start_job(*options, "-n", 1, "sh", "-c", script, cwd=tmp_path)
    job.wait_for_output("ready", timeout_s=TIMEOUT_S)
    psutil.Process(int((tmp_path / "daemon_pid").read_text())).kill()
    job.wait_for_exit(TIMEOUT_S).assert_failure(125, "lost localhost (node 0) with rank 0")


def test_time_limit_ends_a_child_after_its_parent_has_succeeded(banyan):
    script = spawn(1, "exec sleep 600") + " || sleep 600"
    banyan.run_job("--time-limit=2", "-n", 1, "sh", "-c", script).assert_failure(124, "time limit")


def test_child_gets_only_the_gpus_that_its_parent_leaves(mpi):
    options = ("--ppn=4", "--gpus-per-rank=1", "-n", 1)
    requests = f"{spawn(3, 'echo wrong')} || {spawn(2, 'echo $CUDA_VISIBLE_DEVICES')}"
    result = mpi.run_job(*options, "sh", "-c", requests, CUDA_VISIBLE_DEVICES="4,5,6")
    assert result.assert_success().get_sorted_lines() == ["5", "6"]
    assert "the 2 free slot(s), after 1 node(s) were lost or lacked GPUs" in result.stderr


@pytest.mark.cpu_count(2)
def test_bound_replacement_gets_the_cpu_of_a_dead_rank(banyan, mpi):
    describe = "echo $ROLE $(grep Cpus_allowed_list /proc/self/status)"
    replace = f"until {spawn(1, 'ROLE=replacement; ' + describe)}; do :; done"
    cpus = ",".join(map(str, psutil.Process().cpu_affinity()[:2]))
    script = on_rank(0, replace, f"ROLE=dead; {describe}; kill -9 $$")
    options = ("--local-nodes=2", "--ppn=1", "--bind-to=hwthread", "--on-failure=tolerate")
    runner_options = mpi.make_runner_options()
    runner_options["prefix"] = [*runner_options["prefix"], "taskset", "--cpu-list", cpus]
    result = banyan.run_job(*options, "sh", "-c", script, **runner_options).assert_success()
    (dead_rank,) = read_fields(result.stdout, "dead")
    assert read_fields(result.stdout, "replacement") == [dead_rank]


def test_replacement_gets_the_slot_and_gpu_of_a_dead_rank(mpi, tmp_path):
    describe = "echo $ROLE $BANYAN_DAEMON_PID $CUDA_VISIBLE_DEVICES"
    replace = f"until {spawn(1, 'ROLE=replacement; ' + describe)}; do :; done; touch trigger"
    script = f"cd {tmp_path}; " + on_rank(
        2, f"ROLE=dead; {describe}; kill -9 $$", on_rank(0, replace, WAIT_FOR_TRIGGER)
    )
    options = ("--local-nodes=2", "--ppn=2", "--gpus-per-rank=1", "--on-failure=tolerate")
    result = mpi.run_job(*options, "sh", "-c", script, CUDA_VISIBLE_DEVICES="4,5,6,7")
    (dead_rank,) = read_fields(result.assert_success().stdout, "dead")
    assert read_fields(result.stdout, "replacement") == [dead_rank]


def test_spare_node_takes_the_replacements_of_a_lost_node(banyan, tmp_path):
    replace = f"{WAIT_FOR_TRIGGER}; until {spawn(2, 'echo new $BANYAN_DAEMON_PID')}; do :; done"
    script = "echo old $BANYAN_RANK $BANYAN_DAEMON_PID; " + on_rank(
        0, f"{replace}; touch done", "until [ -e done ]; do sleep 0.05; done"
    )
    options = ("--local-nodes=3", "--spare-nodes=1", "--ppn=2", "--on-failure=tolerate")
    job = banyan.start_job(*options, "sh", "-c", script, cwd=tmp_path)
    job.wait_for_output("old", count=4, timeout_s=TIMEOUT_S)
    daemon_pids = dict(read_fields(job.read_stdout(), "old"))
    psutil.Process(int(daemon_pids["3"])).kill()
    (tmp_path / "trigger").touch()
    (first, second) = read_fields(job.wait_for_exit().assert_success().stdout, "new")
    assert first == second
    assert first[0] not in daemon_pids.values()


def test_detached_child_appends_to_a_shared_file_and_has_own_rank_files(banyan, tmp_path):
    child = "echo child; echo error$BANYAN_RANK >&2"
    script = f"echo parent; echo error >&2; {spawn(2, child)}"
    with ResidentTree(banyan, tmp_path, "--local-nodes=2", "--ppn=2") as tree:
        options = ("--label", "--output=out", "--error=error.%t", "-n", 1)
        job_id = tree.start_detached_job(*options, "sh", "-c", script)
        tree.run_command("wait", job_id).assert_success()
    lines = sorted((tmp_path / "out").read_text().splitlines())
    assert lines == ["0: parent", "c1.0: child", "c1.1: child"]
    errors = {path.name: path.read_text() for path in tmp_path.glob("error.*")}
    assert errors == {
        "error.0": "error\n",
        "error.0.child1": "error0\n",
        "error.1.child1": "error1\n",
    }


def test_failover_keeps_a_child_with_its_slots_output_and_status(banyan, tmp_path):
    child = f"echo ready; {WAIT_FOR_TRIGGER}; echo after; {on_rank(1, 'exit 5')}"
    with ResidentTree(banyan, tmp_path, "--local-nodes=3", "--ppn=1") as tree:
        script = spawn(2, child) + f"; {WAIT_FOR_TRIGGER}"
        job = tree.start_command("run", "--on-failure=continue", "-n", 1, "sh", "-c", script)
        job.wait_for_output("ready", count=2, timeout_s=TIMEOUT_S)
        tree.wait_for_phases("running", "running", timeout_s=TIMEOUT_S)
        root = tree.find_root()
        root.kill()
        wait_until(lambda: tree.find_root() != root, "a new root answers", TIMEOUT_S)
        status = tree.get_status()
        parent, child_job = sorted(status["jobs"], key=lambda entry: entry["rank_count"])
        assert (child_job["parent_job_id"], child_job["child_index"]) == (parent["job_id"], 1)
        assert status["used_slots"] == [1, 1, 1]
        (tmp_path / "trigger").touch()
        result = job.wait_for_exit().assert_failure(5, "child job 1 (sh): rank 1")
        assert result.get_sorted_lines() == ["after", "after", "ready", "ready"]
        assert tree.get_status()["used_slots"] == [0, 0, 0]


def test_child_passes_a_queued_job_and_ends_with_a_kill(banyan, tmp_path):
    script = f"{WAIT_FOR_TRIGGER}; {spawn(1, 'exec sleep 600')}"
    with ResidentTree(banyan, tmp_path, "--local-nodes=2", "--ppn=1") as tree:
        job_id = tree.start_detached_job("-n", 1, "sh", "-c", script + "; sleep 600")
        queued_id = tree.start_detached_job("--no-wait", "-n", 2, "true")
        (tmp_path / "trigger").touch()
        tree.wait_for_phases("queued", "running", "running", timeout_s=TIMEOUT_S)
        tree.run_command("kill", job_id).assert_success()
        assert tree.run_command("wait", job_id).exit_status == 143
        tree.run_command("wait", queued_id).assert_success()


@pytest.mark.parametrize(
    ("command", "options", "expected_size"),
    [
        ("banyan", "--hosts=a:2,b:3 --spawn=local -n 1", 5),
        ("banyan", "--hosts=a:2,b:3 --spawn=local -n 2", 2),
        ("banyan", "--hosts=a:2,b:3 --spawn=local -n 2 --universe-size 4", 4),
        ("banyan", "--local-nodes=3 --ppn=2 --spare-nodes=1 --on-failure=continue", 4),
        pytest.param(
            "mpiexec.banyan", "-n 1", len(psutil.Process().cpu_affinity()), id="mpiexec_default"
        ),
        ("mpiexec.banyan", "-n 1 -usize 100", 100),
    ],
)
def test_universe_size(banyan, command, options, expected_size):
    script = (
        "import os; descriptor = int(os.environ['PMI_FD'])\n"
        "for line in b'init pmi_version=1', b'get_universe_size', b'finalize':\n"
        "    os.write(descriptor, b'cmd=%s\\n' % line); print(os.read(descriptor, 99).split()[-1])"
    )
    prefix = [BANYAN, "run"] if command == "banyan" else [BANYAN.with_name(command)]
    job = banyan.start_command(*prefix, *options.split(), sys.executable, "-c", script)
    assert f"b'size={expected_size}'" in job.wait_for_exit().assert_success().stdout
