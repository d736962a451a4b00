"""Launches inside allocations of a private Slurm cluster of three nodes."""

import json
import os
import signal
import subprocess
import time

import psutil
import pytest
from harness import BANYAN, BANYAN_BENCH, wait_until
from harness.slurm import NODES

PRINT_HOST = "echo $SLURMD_NODENAME"
SALLOC = ["salloc", "--quiet", "--nodes=3", "--ntasks-per-node=2"]


def test_allocation_gives_the_hosts_slots_and_spawn_method(banyan, slurm):
    result = banyan.run_job("-l", "sh", "-c", PRINT_HOST, prefix=[*slurm.prefix, *SALLOC])
    lines = result.assert_success().get_sorted_lines()
    assert lines == [f"{rank}: {NODES[rank // 2]}" for rank in range(6)]


def test_batch_script_runs_jobs_in_a_row_and_side_by_side(banyan, slurm, tmp_path):
    wireup = f"{BANYAN_BENCH} wireup --pattern all"
    (tmp_path / "script").write_text(
        f"#!/bin/sh -e\n{BANYAN} run --spawn slurm --nodes-per-host 24 --ppn 1 {wireup}\n"
        f"{BANYAN} run sh -c 'until [ -e go ]; do sleep 0.1; done' &\n"
        f"{BANYAN} run --hosts nid03 touch go\nwait $!\n"
        "while squeue --steps --format=%j | grep -q banyan; do sleep 0.1; done\ntouch finished\n"
    )
    command = ["sbatch", *SALLOC[1:], "--cpus-per-task=2", "script"]
    banyan.start_command(*command, prefix=slurm.prefix, cwd=tmp_path).wait_for_exit()
    wait_until(lambda: not slurm.run_query("squeue"), "the batch job ends", timeout_s=60)
    assert (tmp_path / "finished").exists(), (tmp_path / "slurm-1.out").read_text()


@pytest.mark.cpu_count(4)  # A step whose tasks get no CPU for 0.4 s is split.
def test_one_step_lasts_for_the_job_and_survives_a_lost_node(banyan, slurm, tmp_path):
    script = "echo ready; until [ -e go ]; do sleep 0.1; done"
    job = banyan.start_job(
        "--members", 3, "sh", "-c", script, prefix=[*slurm.prefix, *SALLOC], cwd=tmp_path
    )
    job.wait_for_output("ready", 6)
    daemon = job.find_daemon(0)
    for process in (daemon.parent().parent(), daemon):
        process.kill()
    wait_until(lambda: "lost" in job.read_stderr(), "a member fails")
    assert slurm.list_steps() == ["banyan"]
    (tmp_path / "go").touch()
    assert job.wait_for_exit().assert_failure(125, "lost nid0").stderr.count("succeeded") == 2


def test_step_of_a_resident_tree_outlives_its_first_root(banyan, slurm, tmp_path):
    """A killed srun may cancel its step. This one also reports a lost task to a closed stderr."""

    def run_tree_command(subcommand, *arguments):
        command = [BANYAN, subcommand, "--tree", tmp_path / "tree", *arguments]
        job = banyan.start_command(*command, prefix=slurm.prefix, cwd=tmp_path)
        return job.wait_for_exit().assert_success().stdout

    script = f"{BANYAN} start --tree tree && echo ready && read line <release"
    os.mkfifo(tmp_path / "release")
    allocation = banyan.start_command(
        *SALLOC, "sh", "-c", script, prefix=slurm.prefix, cwd=tmp_path
    )
    allocation.wait_for_output("ready", 1)
    root = psutil.Process(json.loads(run_tree_command("status", "--json"))["trees"][0]["root_pid"])
    (srun,) = root.children()
    daemon = psutil.Process(int(run_tree_command("run", "-n", 1, "printenv", "BANYAN_DAEMON_PID")))
    task = daemon.parent().parent()
    root.kill()
    run_tree_command("run", "-n", 6, "true")
    for process in (task, daemon):
        process.kill()
    wait_until(lambda: "node_dead" in (tmp_path / "tree.log").read_text(), "the node is dead")
    run_tree_command("run", "-n", 4, "sleep", 1)
    is_srun_running = srun in allocation.find_processes()
    run_tree_command("stop")
    wait_until(lambda: not slurm.list_steps(), "the step ends")
    (tmp_path / "release").write_text("\n")
    allocation.wait_for_exit().assert_success()
    assert is_srun_running


def test_dead_node_returns_in_a_step_of_its_own(banyan, slurm, tmp_path):
    run = f"{BANYAN} run --tree tree"
    script = (
        f"{BANYAN} start --tree tree;"
        f"set -- $({run} -n 1 sh -c 'echo $SLURMD_NODENAME $BANYAN_DAEMON_PID'); kill -KILL $2;"
        "until grep -q node_dead tree.log; do sleep 0.05; done;"
        f"{BANYAN} nodes add --tree tree $1; {run} sh -c '{PRINT_HOST}'; {BANYAN} stop --tree tree"
    )
    job = banyan.start_command(*SALLOC, "sh", "-ec", script, prefix=slurm.prefix, cwd=tmp_path)
    assert job.wait_for_exit().assert_success().get_sorted_lines() == sorted(NODES * 2)


def start_tree_workflow(banyan, slurm, directory, allocation_command):
    """Returns once a resident tree runs one job, and has queued another that truncates `output`."""
    (directory / "output").write_text("previous\n")
    (directory / "workflow").write_text(
        f"#!/bin/sh -e\n{BANYAN} start --tree tree\n"
        f"first=$({BANYAN} run --tree tree --detach sh -c 'until [ -e go ]; do sleep 0.1; done')\n"
        f"second=$({BANYAN} run --tree tree --detach --no-wait --output output true)\n"
        f"touch ready; {BANYAN} wait --tree tree $first $second\n"
        f"{BANYAN} stop --tree tree; touch finished\n"
    )
    (directory / "workflow").chmod(0o755)
    command = [allocation_command, *SALLOC[1:], "./workflow"]
    job = banyan.start_command(*command, prefix=slurm.prefix, cwd=directory)
    wait_until((directory / "ready").exists, "both jobs are submitted")
    return job


@pytest.mark.parametrize("allocation_command", ["sbatch", "salloc"])
def test_resident_tree_outlasts_a_suspension(banyan, slurm, tmp_path, allocation_command):
    """Slurm stops a job 2 s after its SIGTSTP. Under salloc the root keeps running."""
    job = start_tree_workflow(banyan, slurm, tmp_path, allocation_command)
    subprocess.run([*slurm.prefix, "scontrol", "suspend", "1"], check=True)
    time.sleep(12)
    subprocess.run([*slurm.prefix, "scontrol", "resume", "1"], check=True)
    (tmp_path / "go").touch()
    wait_until(lambda: not slurm.run_query("squeue"), "the allocation ends")
    job.wait_for_exit()
    assert (tmp_path / "finished").exists(), (tmp_path / "tree.log").read_text()
    assert "node_dead" not in (tmp_path / "tree.log").read_text()


def test_root_outside_the_allocation_starts_no_job_after_scancel(banyan, slurm, tmp_path):
    job = start_tree_workflow(banyan, slurm, tmp_path, "salloc")
    subprocess.run([*slurm.prefix, "scancel", "1"], check=True)
    job.wait_for_exit()
    wait_until(lambda: "tree_stopped" in (tmp_path / "tree.log").read_text(), "the tree stops")
    assert "Slurm has ended the allocation" in (tmp_path / "tree.log").read_text()
    assert (tmp_path / "output").read_text() == "previous\n"


def test_signal_to_only_the_task_reaches_its_ranks(banyan, slurm, tmp_path):
    """That is how proctrack/cgroup signals a step."""
    script = "trap 'echo checkpoint' USR1; echo ready; until [ -e go ]; do sleep 0.1 & wait; done"
    job = banyan.start_job("sh", "-c", script, prefix=[*slurm.prefix, *SALLOC], cwd=tmp_path)
    job.wait_for_output("ready", 6)
    task = job.find_daemon(0).parent().parent()
    for count in (2, 4):
        task.send_signal(signal.SIGUSR1)
        job.wait_for_output("checkpoint", count)
    (tmp_path / "go").touch()
    assert job.wait_for_exit().assert_success().stdout.count("checkpoint") == 4


def test_ranks_handle_the_signals_of_scancel(banyan, slurm, tmp_path):
    (tmp_path / "rank").write_text(
        "trap 'echo checkpoint' USR1\n"
        "trap 'trap \"\" TERM; sleep 2; echo saved; exit' TERM\n"
        "echo ready; while :; do sleep 0.1 & wait; done\n"
    )
    script = f"trap : TERM; {BANYAN} run sh rank; echo status $?"
    command = ["sbatch", *SALLOC[1:], "--output=log", f"--wrap={script}"]
    banyan.start_command(*command, prefix=slurm.prefix, cwd=tmp_path).wait_for_exit()

    def wait_for_lines(line, count):
        log = tmp_path / "log"
        wait_until(lambda: log.exists() and log.read_text().splitlines().count(line) == count, line)

    wait_for_lines("ready", 6)
    subprocess.run([*slurm.prefix, "scancel", "--signal=USR1", "1"], check=True)
    wait_for_lines("checkpoint", 6)
    subprocess.run([*slurm.prefix, "scancel", "1"], check=True)
    wait_for_lines("saved", 6)
    wait_for_lines("status 143", 1)


@pytest.mark.parametrize(
    ("option", "expected_status", "expected_text"),
    [
        ("--spare-nodes=1", 0, "spare host nid03 replaces nid02"),
        ("--members=3", 125, "member 1: launch failed on host nid02"),
    ],
)
def test_hung_slurmd_affects_only_its_own_host(
    banyan, slurm, option, expected_status, expected_text
):
    slurmd_pid = slurm.node_daemons["nid02"].process.pid
    script = f'kill -STOP {slurmd_pid}; "$@"; status=$?; kill -CONT {slurmd_pid}; exit $status'
    prefix = [*slurm.prefix, *SALLOC, "sh", "-c", script, "sh"]
    result = banyan.run_job(
        option, "--ppn=1", "--launch-timeout=12", "sh", "-c", PRINT_HOST, prefix=prefix
    )
    assert result.exit_status == expected_status
    assert expected_text in result.stderr
    assert result.get_sorted_lines() == ["nid01", "nid03"]


@pytest.mark.parametrize(
    ("option", "expected_status", "expected_text", "expected_hosts"),
    [
        ("--spare-nodes=1", 0, "spare host nid03 replaces nid02", ["nid01", "nid03"]),
        ("--members=3", 125, "member 1: launch failed on host nid02", ["nid01", "nid03"]),
        ("--spare-nodes=0", 125, "launch failed on host nid02", []),
    ],
)
def test_node_that_is_down_affects_only_its_own_host(
    banyan, slurm, option, expected_status, expected_text, expected_hosts
):
    script = 'scontrol update nodename=nid02 state=down reason=test && "$@"'
    prefix = [*slurm.prefix, *SALLOC, "--no-kill", "sh", "-c", script, "sh"]
    result = banyan.run_job(option, "--ppn=1", "sh", "-c", PRINT_HOST, prefix=prefix)
    assert result.exit_status == expected_status
    assert expected_text in result.stderr
    assert "Slurm has removed the node" in result.stderr
    assert result.get_sorted_lines() == expected_hosts


@pytest.mark.parametrize(
    ("step_options", "options", "expected_hosts"),
    [
        ("--nodes=2 --ntasks=4 --relative=1", "", ["nid02", "nid02", "nid03", "nid03"]),
        ("--nodes=1 --ntasks=2", "--hosts=nid[01-03]", NODES),
        ("--nodes=1 --ntasks=2 --preserve-env", "--ppn=1", NODES),
    ],
)
def test_launch_inside_a_smaller_step(banyan, slurm, step_options, options, expected_hosts):
    first_task_only = ["sh", "-c", '[ "$SLURM_PROCID" != 0 ] || exec "$@"', "sh"]
    prefix = [*slurm.prefix, *SALLOC, "srun", *step_options.split(), *first_task_only]
    result = banyan.run_job(*options.split(), "sh", "-c", PRINT_HOST, prefix=prefix)
    assert result.assert_success().get_sorted_lines() == expected_hosts


def test_failure_of_one_task_is_reported_before_the_timeout(banyan, slurm):
    """The root and two of the three daemons get a port."""
    result = banyan.run_job("--port-range", "7100-7102", "true", prefix=[*slurm.prefix, *SALLOC])
    result.assert_failure(125, "launch failed on host nid0", "7100")


def test_expired_allocation_is_reported(banyan, slurm):
    variables = {"SLURM_JOB_ID": "99", "SLURM_JOB_NODELIST": "nid[01-03]"}
    result = banyan.run_job("true", prefix=slurm.prefix, environment=variables)
    result.assert_failure(125, "srun exited", "99")


def test_ranks_get_the_variables_of_their_node(banyan, slurm, tmp_path):
    """Another job has GPU 0 of the batch host."""
    other_job = ["salloc", "--quiet", "--nodelist=nid01", "--gres=gpu:1"]
    (tmp_path / "rank").write_text(
        "echo $SLURM_PROCID/$SLURM_NTASKS $SLURM_LOCALID $SLURM_GTIDS $SLURM_NODEID/$SLURM_NNODES"
        " $SLURMD_NODENAME $CUDA_VISIBLE_DEVICES $SLURM_JOB_GPUS $NODE_DIRECTORY"
        " ${REMOVED_BY_PROLOG-unset} $SETTING $SLURM_JOB_NAME $SLURM_CPUS_PER_TASK\n"
    )
    (tmp_path / "script").write_text(
        f"#!/bin/sh\nREMOVED_BY_PROLOG=1 SETTING=user {BANYAN} run -n 3 sh rank\n"
        f"{BANYAN} run --ppn 1 --genv CUDA_VISIBLE_DEVICES=7 printenv CUDA_VISIBLE_DEVICES\n"
        f"{BANYAN} run --ppn 1 --export NONE printenv CUDA_VISIBLE_DEVICES\n: >finished\n"
    )
    options = "-Jmodel --nodelist=nid[01-02] --ntasks-per-node=2 -c1 --gres=gpu:1 --output=log"
    script = 'sbatch "$@" script && until [ -e finished ]; do sleep 0.1; done'
    # sbatch would inherit the other job's variables.
    kept = [f"{name}={value}" for name, value in os.environ.items() if name.endswith("SAN_OPTIONS")]
    command = ["env", "-i", "PATH=/usr/bin", *kept, slurm.prefix[-1], "sh", "-c", script, "sh"]
    job = banyan.start_command(
        *other_job, *command, *options.split(), prefix=slurm.prefix, cwd=tmp_path
    )
    job.wait_for_exit().assert_success()
    assert sorted((tmp_path / "log").read_text().splitlines()) == [
        "0",
        "0/3 0 0,1 0/2 nid01 1 1 /scratch/nid01 unset user model 1",
        "1",
        "1/3 1 0,1 0/2 nid01 1 1 /scratch/nid01 unset user model 1",
        "2/3 0 2 1/2 nid02 0 0 /scratch/nid02 unset user model 1",
        "7",
        "7",
    ]


def test_resident_tree_gives_its_node_variables_to_each_job(banyan, slurm, tmp_path):
    """The first job is submitted from outside the allocation, with a TMPDIR of its own."""
    run = f"{BANYAN} run --tree tree --members 2 sh -c"
    rank = "echo $SLURM_PROCID $SLURMD_NODENAME $CUDA_VISIBLE_DEVICES $TMPDIR"
    script = (
        f"unset TMPDIR; {BANYAN} start --tree tree\n"
        f"env -i PATH=$PATH TMPDIR=/user {run} '{rank}'\n"
        f"{run} 'echo $NODE_DIRECTORY'\n{BANYAN} stop --tree tree"
    )
    options = "--nodes=2 --ntasks-per-node=1 --gres=gpu:2 --error=errors"
    assert slurm.run_batch_script(banyan, tmp_path, options, script) == [
        "/scratch/nid01",
        "/scratch/nid02",
        "0 nid01 0,1 /user",
        "0 nid02 0,1 /user",
    ]


@pytest.mark.parametrize(
    ("options", "variables", "expected_cpu_count", "expected_gpu_count"),
    [
        ("--ntasks-per-node=4 --gpus-per-task=1", "", 8, 8),
        ("--ntasks=8 --ntasks-per-gpu=2", "", 8, 4),
        ("--ntasks-per-node=2 --gpus=5", "", 4, 5),
        (
            "--ntasks-per-node=2 --cpus-per-task=2 --gres=gpu:3",
            "SRUN_CPUS_PER_TASK=2 SLURM_EXACT=1 SLURM_GRES=gpu:1 SLURM_DEBUG=1",
            8,
            6,
        ),
    ],
)
def test_daemons_get_the_whole_allocation(
    banyan, slurm, options, variables, expected_cpu_count, expected_gpu_count
):
    prefix = [*slurm.prefix, *SALLOC[:2], "--nodes=2", *options.split(), "env", *variables.split()]
    script = "echo $SLURM_CPUS_ON_NODE $CUDA_VISIBLE_DEVICES"
    result = banyan.run_job(
        "--ppn=1", "--gpu-bind=none", "sh", "-c", script, prefix=prefix
    ).assert_success()
    nodes = [line.split() for line in result.get_sorted_lines()]
    assert sum(int(cpu_count) for cpu_count, _ in nodes) == expected_cpu_count
    assert sum(len(gpus.split(",")) for _, gpus in nodes) == expected_gpu_count


def test_heterogeneous_job_has_one_program_per_component(banyan, slurm, tmp_path):
    rank = "sh -c 'echo $SLURM_PROCID $SLURMD_NODENAME $0 $CUDA_VISIBLE_DEVICES'"
    script = f"{BANYAN} run {rank} model : {rank} server"
    options = "--nodes=2 --ntasks-per-node=1 : --ntasks=2 --nodes=1 --gpus-per-task=1"
    assert slurm.run_batch_script(banyan, tmp_path, options, script) == [
        "0 nid01 model",
        "1 nid02 model",
        "2 nid03 server 0",
        "3 nid03 server 1",
    ]


def test_host_file_gives_the_order_of_ranks(banyan, slurm, tmp_path):
    hosts = ["nid03", "nid01", "nid03", "nid02"]
    (tmp_path / "layout").write_text("\n".join(hosts))
    prefix = [*slurm.prefix, *SALLOC, "env", "SLURM_HOSTFILE=layout", "SLURM_LABELIO=1"]
    result = banyan.run_job("sh", "-c", PRINT_HOST, prefix=prefix, cwd=tmp_path).assert_success()
    assert result.get_sorted_lines() == [f"{rank}: {host}" for rank, host in enumerate(hosts)]


def test_ranks_get_the_gpus_that_the_job_and_the_user_select(banyan, slurm, tmp_path):
    run = f"{BANYAN} run -l"
    script = (
        f"{run} sh -c 'echo bound $CUDA_VISIBLE_DEVICES'\n"
        f"CUDA_VISIBLE_DEVICES=3,2 {run} -n 2 sh -c 'echo user $CUDA_VISIBLE_DEVICES'\n"
        f"CUDA_VISIBLE_DEVICES= {run} -n 1 sh -c 'echo hidden =$CUDA_VISIBLE_DEVICES'"
    )
    lines = slurm.run_batch_script(banyan, tmp_path, "-N1 -n4 --gpus-per-task=1", script)
    bound_lines = [f"{rank}: bound {rank}" for rank in range(4)]
    assert lines == sorted([*bound_lines, "0: user 3", "1: user 2", "0: hidden ="])


def test_exclusive_gpus_are_those_of_the_allocation(banyan, slurm, tmp_path):
    run = f"{BANYAN} run -l --ppn 2 --gpus-per-rank"
    script = (
        f"{run} 1 sh -c 'echo $SLURMD_NODENAME $CUDA_VISIBLE_DEVICES'\n"
        f"{run} 2 true 2>&1 | grep -c 'may use only CUDA_VISIBLE_DEVICES=0,1,2$'"
    )
    lines = slurm.run_batch_script(banyan, tmp_path, "-N2 --ntasks-per-node=2 --gres=gpu:3", script)
    assert lines == ["0: nid01 0", "1", "1: nid01 1", "2: nid02 0", "3: nid02 1"]


@pytest.mark.parametrize(("first", "last"), [("--nodes 1", ""), ("--hosts nid01", "--hosts nid01")])
def test_concurrent_launches_take_free_slots(banyan, slurm, tmp_path, first, last):
    launches = [("a", f"{first} -n 2"), ("b", "--nodes 1 -n 2"), ("c", f"{last} -n 1")]
    rank = "echo $0 $SLURMD_NODENAME; : >started.$0; until [ -e started.c ]; do sleep 0.1; done"
    script = "".join(
        f"{BANYAN} run {options} sh -c '{rank}' {name} &\n"
        f"until [ -e started.{name} ]; do sleep 0.1; done\n"
        for name, options in launches
    )
    lines = slurm.run_batch_script(banyan, tmp_path, "-N2 --ntasks-per-node=2", f"{script}wait")
    note = "banyan: the ranks share slots with another launch of this Slurm job"
    assert [line.split(",")[0] for line in lines] == [
        *["a nid01"] * 2,
        *["b nid02"] * 2,
        note,
        "c nid01",
    ]


def test_job_submitted_in_a_step_ignores_that_step(banyan, slurm, tmp_path):
    rank = "echo $SLURM_PROCID $SLURMD_NODENAME $SLURM_STEP_NODELIST $SLURM_STEP_TASKS_PER_NODE"
    options = "--nodelist=nid[01-02] --ntasks-per-node=2 -n4 --distribution=cyclic --output=log"
    command = ["srun", "--label", "--nodelist=nid03", "sbatch", *options.split()]
    script = f"{BANYAN} run sh -c '{rank}'"
    job = banyan.start_command(*command, "--wrap", script, prefix=slurm.prefix, cwd=tmp_path)
    job.wait_for_exit().assert_success()
    wait_until(lambda: not slurm.run_query("squeue"), "the batch job ends", timeout_s=60)
    assert sorted((tmp_path / "log").read_text().splitlines()) == [
        f"{rank} {NODES[rank % 2]} nid01,nid02 2(x2)" for rank in range(4)
    ]
