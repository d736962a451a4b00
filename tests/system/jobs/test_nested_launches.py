"""A program sees the same in a plain launch, in a step, and in a job that a rank has launched."""

import os
import signal
import sys

import pytest
from harness import BANYAN, ResidentTree, wait_until

PATH = {"PATH": f"{BANYAN.parent}:{os.environ['PATH']}"}
# They identify the job or a socket or directory of it, or the harness or a shell sets them.
JOB_SPECIFIC_PREFIXES = (
    *(
        "BANYAN_JOB_ID",
        "BANYAN_SESSION_",
        "BANYAN_PMIX_",
        "SYSTEM_TEST_",
        "BANYAN_VARIABLE_ORIGINS",
        "MASTER_PORT",
    ),
    *(
        "PMIX_NAMESPACE",
        "PMIX_SERVER_URI",
        "I_MPI_SHM_FILE_PREFIX",
        "OMPI_MCA_btl_",
        "OMPI_MCA_osc_",
    ),
    *("PWD", "OLDPWD", "SHLVL", "_=", "LD_AUDIT", "LD_PRELOAD", "OMPI_COMM_WORLD_NODE_RANK"),
)
SAVE_ENVIRONMENT = ("sh", "-c", "cat /proc/$$/environ >$0.$BANYAN_RANK")
SLURM_JOB = "SLURM_JOB_ID=7 SLURM_JOB_NODELIST=a,b SLURM_TASKS_PER_NODE=3(x2)"


def read_environment(path):
    entries = path.read_text().split("\0")
    # The shell that submits the successor drops variables with other names.
    entries = [entry for entry in entries if entry.partition("=")[0].isidentifier()]
    return {entry for entry in entries if not entry.startswith(JOB_SPECIFIC_PREFIXES)}


@pytest.mark.parametrize(
    ("variables", "options"),
    [
        ("RANK=user PYTHONUNBUFFERED= OMPI_MCA_orte_base_help_aggregate=0", ""),
        ("", "--gpus-per-rank 1 --framework torch"),
        ("CUDA_VISIBLE_DEVICES=6,5,4,3,2,1 TMPDIR=/tmp", "--gpu-bind map_gpu:2,3"),
        ("PBS_JOBID=1 PBS_NODENUM=0 CUDA_VISIBLE_DEVICES=GPU-first TMPDIR=/tmp", ""),
        (f"{SLURM_JOB} SLURM_GPU_BIND=map_gpu:2,1 SLURM_DISTRIBUTION=cyclic", ""),
        (f"{SLURM_JOB} SLURM_MPI_TYPE=none SLURM_NTASKS_PER_NODE=3", ""),
        (SLURM_JOB, "--export NONE"),
    ],
)
def test_ranks_get_the_same_variables(banyan, mock_ssh, network, tmp_path, variables, options):
    for host in "ab":
        gpus = ",".join(f"GPU-{host}{index}" for index in range(3))
        (tmp_path / host).mkdir()
        mock_ssh.set_login_script(
            host, f"export CUDA_VISIBLE_DEVICES={gpus} TMPDIR={tmp_path / host} PBS_NODENUM={host}"
        )
    prefix = network.launch_host.prefix
    with ResidentTree(
        banyan, tmp_path, *mock_ssh.get_options("a,b"), "--ppn", 3, prefix=prefix
    ) as tree:
        run = (BANYAN, "run", "--tree", tree.path)
        job = ("-n", 4, "--ppn", 2, *options.split(), *SAVE_ENVIRONMENT)
        gpu_options = () if "SLURM_GPU_BIND" in variables else ("--gpus-per-rank", 1)
        successor = (
            "sh",
            "-c",
            '"$0" run --after $BANYAN_JOB_ID "$@"',
            BANYAN,
            *run[2:],
            "--detach",
        )
        commands = {
            "plain": (*run, *job),
            "step": (*run, "--reserve", 4, "--ppn", 2, BANYAN, "run", *job),
            "nested": (*run, "-n", 1, "--framework", "torch", *run, *job),
            "successor": (*run, "-n", 1, *gpu_options, *successor, "--no-wait", *job),
        }
        for name, command in commands.items():
            result = banyan.start_command(
                *("env", "-u", "TMPDIR", "-u", "CUDA_VISIBLE_DEVICES", *variables.split()),
                *(*command, name),
                prefix=prefix,
                cwd=tmp_path,
            ).wait_for_exit()
            job_ids = result.assert_success().stdout.split()
        tree.run_command("wait", *job_ids).assert_success()
    for name in ("step", "nested", "successor"):
        for rank in range(4):
            differences = read_environment(tmp_path / f"{name}.{rank}") ^ read_environment(
                tmp_path / f"plain.{rank}"
            )
            assert sorted(differences) == [], f"rank {rank} of the {name} job"


def test_values_that_a_script_sets_are_the_users(banyan):
    script = (
        "export CUDA_VISIBLE_DEVICES=5 RANK=script; unset SETTING; banyan run -n 1 "
        "sh -c 'echo $CUDA_VISIBLE_DEVICES $RANK ${WORLD_SIZE-none} ${SETTING-none}'"
    )
    result = banyan.run_job(
        *("--framework", "torch", "--gpu-bind", "map_gpu:1", "sh", "-c", script),
        environment=PATH | {"CUDA_VISIBLE_DEVICES": "0,1", "SETTING": "user"},
    )
    assert result.assert_success().stdout == "5 script none none\n"


@pytest.mark.parametrize("scheduler_variables", [{}, {"LSB_JOBID": "1", "SGE_HGR_gpu": "0 1"}])
def test_local_launch_in_a_rank_keeps_that_ranks_gpu(banyan, scheduler_variables):
    command = (BANYAN, "run", BANYAN, "run", "printenv", "CUDA_VISIBLE_DEVICES")
    variables = scheduler_variables | {"CUDA_VISIBLE_DEVICES": "0,1"}
    result = banyan.run_job("--gpu-bind", "map_gpu:1", *command, environment=variables)
    assert result.assert_success().stdout == "1\n"


def test_step_has_the_retry_count_and_the_options_of_its_member(banyan):
    rank_script = "echo $BANYAN_RETRY_COUNT; [ -t 1 ] && [ $BANYAN_RETRY_COUNT = 1 ]"
    options = ("--reserve", 1, "--retries", 1, "--unbuffered")
    result = banyan.run_job(*options, BANYAN, "run", "sh", "-c", rank_script)
    assert result.assert_success().stdout == "0\n1\n"


# With INT, QUIT or TERM, `banyan kill` ends the job.
SIGNAL_NAMES = ["HUP", "USR1", "USR2", "ALRM", "XCPU", "WINCH", "URG"]
# It takes each signal synchronously, so a repeated one would be printed before the last one.
PRINT_SIGNALS = """
import signal, sys
numbers = [signal.Signals["SIG" + name] for name in sys.argv[1:]]
signal.pthread_sigmask(signal.SIG_BLOCK, numbers)
print("ready")
while (number := signal.sigwait(numbers)) != numbers[-1]:
    print(signal.Signals(number).name)
"""


@pytest.mark.parametrize("wrapper", [(), ("timeout", 600)], ids=["direct", "other_group"])
def test_step_gets_each_signal_of_its_member_once(banyan, tmp_path, wrapper):
    script = ("sh", "-c", f'trap : {" ".join(SIGNAL_NAMES)}; "$@"; exit', "script", *wrapper)
    step = (BANYAN, "run", sys.executable, "-c", PRINT_SIGNALS, *SIGNAL_NAMES)
    with ResidentTree(banyan, tmp_path, "--local-nodes", 2, "--ppn", 1) as tree:
        job = tree.start_command("run", "--job-name", "member", "--reserve", 2, *script, *step)
        job.wait_for_output("ready", 2)
        for name in SIGNAL_NAMES:
            tree.run_command("kill", "--signal", name, "--name", "member").assert_success()
            if name != SIGNAL_NAMES[-1]:
                job.wait_for_output(f"SIG{name}", 2)
        expected_lines = ["ready", *(f"SIG{name}" for name in SIGNAL_NAMES[:-1])]
        assert job.wait_for_exit().assert_success().get_sorted_lines() == sorted(2 * expected_lines)


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGUSR1, signal.SIGALRM])
def test_script_can_signal_its_step(banyan, tmp_path, number):
    script = (
        "banyan run sh -c 'touch started; exec sleep 600' & "
        f"until [ -e started ]; do sleep 0.02; done; kill -{number:d} $!; wait $!; echo $?"
    )
    result = banyan.run_job("--reserve", 1, "sh", "-c", script, cwd=tmp_path, environment=PATH)
    assert result.assert_success().stdout == f"{128 + number}\n"


def test_step_of_a_stopped_detached_member_outlives_the_root(banyan, tmp_path):
    rank_script = "touch started; until [ -e end ]; do sleep 0.05; done"
    with ResidentTree(banyan, tmp_path, "--local-nodes", 3, "--ppn", 1) as tree:
        job_id = tree.start_detached_job("--reserve", 1, BANYAN, "run", "sh", "-c", rank_script)
        wait_until((tmp_path / "started").exists, "the step runs")
        tree.run_command("kill", "--signal", "STOP", job_id).assert_success()
        tree.find_root().kill()
        tree.wait_for_phases("running", "running")
        # It expires after the launcher's 15 s for finding a new root.
        assert tree.run_command("run", "-n", 1, "--time-limit", 18, "sleep", 60).exit_status == 124
        (tmp_path / "end").touch()
        tree.run_command("kill", "--signal", "CONT", job_id).assert_success()
        tree.run_command("wait", job_id).assert_success()
