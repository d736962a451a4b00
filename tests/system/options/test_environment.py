"""What a rank receives: its placement, arguments, variables and working directory."""

import os

import pytest
from harness import BANYAN, wait_until
from harness.mpi import ALL_COMPILERS, compile_program, describe_ranks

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


def test_position_variables_of_other_launchers(banyan):
    """Two members of two programs, placed cyclically inside a Slurm job."""
    script = (
        "echo $OMPI_COMM_WORLD_RANK/$OMPI_COMM_WORLD_SIZE $SLURM_PROCID/$SLURM_NTASKS"
        " $OMPI_COMM_WORLD_LOCAL_RANK/$OMPI_COMM_WORLD_LOCAL_SIZE $MPI_LOCALRANKID/$MPI_LOCALNRANKS"
        " $SLURM_LOCALID $SLURM_NODEID $SLURM_GTIDS $SLURM_TASK_PID"
    )
    batch_variables = dict.fromkeys(["SLURM_JOB_ID", "SLURM_PROCID", "SLURM_TASK_PID"], "9")
    options = ["--local-nodes=4", "--members=2", "--map-by=node"]
    programs = ["-n2", "sh", "-c", script, ":", "sh", "-c", script]
    result = banyan.run_job(*options, *programs, environment=batch_variables).assert_success()
    assert result.get_sorted_lines() == sorted(
        2 * ["0/3 0/3 0/2 0/2 0 0 0,2", "1/3 1/3 0/1 0/1 0 1 1", "2/3 2/3 1/2 1/2 1 0 0,2"]
    )


@pytest.mark.parametrize(
    "options",
    [
        "",
        "--export=NONE",
        "--export=ALL,SLURM_PROCID,PALS_RANKID=9",
        "-x SLURM_STEP_ID -x SLURM_NTASKS",
    ],
)
def test_no_variable_describes_an_enclosing_step(banyan, options):
    name_list = (
        "SLURM_PROCID SLURM_NTASKS SLURM_STEP_ID SLURM_STEP_NODELIST SLURM_STEP_TASKS_PER_NODE"
        " SLURM_NTASKS_PER_NODE SLURM_SRUN_COMM_PORT SLURM_CPU_BIND_LIST PALS_RANKID PALS_APID"
        " PALS_LOCAL_RANKID PALS_LOCAL_SIZE PALS_NODEID PALS_NRANKS PALS_DEPTH PMI_LOCAL_RANK"
    )
    names = name_list.split()
    variables = dict.fromkeys(names, "9") | {"SLURM_JOB_ID": "1"}
    script = " ".join(["echo", *(f"${{{name}--}}" for name in names)])
    arguments = ["--spawn=local", "--hosts=a:2,b", *options.split(), "sh", "-c", script]
    assert banyan.run_job(
        *arguments, environment=variables
    ).assert_success().get_sorted_lines() == [
        "0 3 - a,b 2,1 - - - 0 - 0 2 0 - 1 0",
        "1 3 - a,b 2,1 - - - 1 - 1 2 0 - 1 1",
        "2 3 - a,b 2,1 - - - 2 - 0 1 1 - 1 0",
    ]


def test_task_prolog_runs_for_each_rank(banyan, tmp_path):
    prolog = tmp_path / "prolog"
    prolog.write_text(
        '#!/bin/sh\necho "export NAME=run $BANYAN_RANK"; echo unset OTHER; echo print text\n'
        "[ $STATUS != 0 ] || sleep 50 2>/dev/null & exit $STATUS\n"
    )
    prolog.chmod(0o755)
    variables = {"SLURM_TASK_PROLOG": str(prolog), "NAME": "old", "OTHER": "1"}
    result = banyan.run_job(
        "-n2", "sh", "-c", "echo $NAME$OTHER", environment=variables | {"STATUS": "0"}, timeout_s=20
    )
    assert result.assert_success().get_sorted_lines() == ["run 0", "run 1", "text", "text"]
    result = banyan.run_job("true", environment=variables | {"STATUS": "3"}, timeout_s=20)
    result.assert_failure(125, "task prolog", "exit code 3")


@pytest.mark.parametrize("redirection", ["", ">/dev/null"])
def test_hanging_task_prolog_ends_with_its_job(banyan, tmp_path, redirection):
    prolog = tmp_path / "prolog"
    prolog.write_text(f"#!/bin/sh\n: >started; exec sleep 50 {redirection}\n")
    prolog.chmod(0o755)
    job = banyan.start_job("-n2", "--task-prolog", prolog, "true", cwd=tmp_path)
    wait_until((tmp_path / "started").exists, "a prolog runs")
    job.process.terminate()
    job.wait_for_exit(5).assert_failure(143, "SIGTERM")


def test_no_variable_describes_an_enclosing_mpirun(banyan):
    names = ["OMPI_UNIVERSE_SIZE", "OMPI_APP_CTX_NUM_PROCS", "MV2_COMM_WORLD_LOCAL_RANK"]
    variables = dict.fromkeys([*names, "OMPI_COMM_WORLD_RANK"], "9")
    lines = banyan.run_job("env", environment=variables).assert_success().get_sorted_lines()
    assert not {f"{name}=9" for name in variables} & set(lines)


@pytest.mark.parametrize("library", ALL_COMPILERS)
@pytest.mark.parametrize("is_nested", [False, True])
def test_mpi_none_gives_each_rank_its_own_world(mpi, tmp_path, library, is_nested):
    program = compile_program(ALL_COMPILERS[library], "scenarios.c", tmp_path)
    if is_nested:
        result = mpi.run_job(BANYAN, "run", "--mpi=none", "-n2", program, "describe")
    else:
        result = mpi.run_job("-n2", program, "describe", SLURM_MPI_TYPE="none")
    lines = result.assert_success().get_sorted_lines()
    assert [line.split()[:2] for line in lines] == 2 * [["rank=0", "size=1"]]


def test_options_override_only_the_variables_of_other_launchers(banyan):
    options = ["--genv=MPI_LOCALNRANKS=7", "--env=OMPI_COMM_WORLD_RANK=8", "--env=BANYAN_RANK=9"]
    result = banyan.run_job(*options, "env").assert_success()
    names = ("MPI_LOCALNRANKS=", "OMPI_COMM_WORLD_RANK=", "BANYAN_RANK=", "SLURM_")
    lines = [line for line in result.get_sorted_lines() if line.startswith(names)]
    assert lines == ["BANYAN_RANK=0", "MPI_LOCALNRANKS=7", "OMPI_COMM_WORLD_RANK=8"]


@pytest.mark.parametrize(
    ("options", "expected_counts"), [("--ppn=2", "2(x2)"), ("--ppn=1", ""), ("-n4 -m cyclic", "")]
)
def test_ranks_get_slurm_task_counts_only_if_they_are_true(banyan, options, expected_counts):
    variables = {"SLURM_JOB_ID": "1", "SLURM_TASKS_PER_NODE": "2(x2)"}
    arguments = ["--local-nodes=2", *options.split(), "sh", "-c", "echo =$SLURM_TASKS_PER_NODE"]
    result = banyan.run_job(*arguments, environment=variables).assert_success()
    assert set(result.get_sorted_lines()) == {f"={expected_counts}"}


@pytest.mark.parametrize(
    ("launcher_variables", "options", "expected_line"),
    [
        ("", "", "node /node"),
        ("CUDA_VISIBLE_DEVICES=user TMPDIR=/user", "", "user /user"),
        ("PBS_JOBID=1 CUDA_VISIBLE_DEVICES=first TMPDIR=/first", "", "node /node"),
        ("PBS_JOBID=1 CUDA_VISIBLE_DEVICES=2", "", "2 /node"),
        ("LSB_JOBID=1 CUDA_VISIBLE_DEVICES_ORIG=2,3 CUDA_VISIBLE_DEVICES=1", "", "1 /node"),
        ("LSB_JOBID=1 CUDA_VISIBLE_DEVICES_ORIG=2,3 CUDA_VISIBLE_DEVICES=0,1", "", "node /node"),
        ("LSB_JOBID=1 CUDA_VISIBLE_DEVICES=first", "-x CUDA_VISIBLE_DEVICES", "first /node"),
    ],
)
def test_login_gives_the_resources_of_a_node(
    banyan, mock_ssh, launcher_variables, options, expected_line
):
    mock_ssh.set_login_script("a", "export CUDA_VISIBLE_DEVICES=node TMPDIR=/node SETTING=login")
    prefix = ["env", "-u", "TMPDIR", "-u", "CUDA_VISIBLE_DEVICES", *launcher_variables.split()]
    arguments = [*options.split(), "sh", "-c", "echo $CUDA_VISIBLE_DEVICES $TMPDIR $SETTING"]
    result = banyan.run_job(*mock_ssh.get_options("a"), *arguments, prefix=prefix)
    assert result.assert_success().stdout == f"{expected_line}\n"


def test_gpus_and_name_of_the_launch_host_reach_no_other_host(banyan, mock_ssh, network):
    login = "unset CUDA_VISIBLE_DEVICES PBS_NODENUM"
    mock_ssh.set_login_script("a", login)
    mock_ssh.set_login_script("b", f'{login}; exec unshare --uts sh -c "hostname b; exec $*"')
    variables = {"PBS_JOBID": "1", "PBS_NODENUM": "0", "CUDA_VISIBLE_DEVICES": "GPU-5e"}
    result = banyan.run_job(
        *mock_ssh.get_options("a,b"),
        *["-l", "sh", "-c", "echo $HOSTNAME $PBS_NODENUM $CUDA_VISIBLE_DEVICES"],
        prefix=network.launch_host.prefix,
        environment=variables | {"HOSTNAME": os.uname().nodename},
    )
    assert result.assert_success().get_sorted_lines() == [
        f"0: {os.uname().nodename} 0 GPU-5e",
        "1: b",
    ]


def test_h5py_selects_its_parallel_build(mpi, tmp_path):
    script = (
        "import sys, h5py; from mpi4py.MPI import COMM_WORLD as world\n"
        "with h5py.File(sys.argv[1], 'w', driver='mpio', comm=world) as file:\n"
        "    file.create_dataset('ranks', (world.size,), 'i')[world.rank] = world.rank + 1\n"
        "world.barrier()\n"
        "print(*h5py.File(sys.argv[1], 'r')['ranks'])\n"
    )
    result = mpi.run_job("--local-nodes=2", "/usr/bin/python3", "-c", script, tmp_path / "data")
    assert result.assert_success().get_sorted_lines() == ["1 2", "1 2"]


@pytest.mark.parametrize("library", ALL_COMPILERS)
def test_mpi_takes_its_placement_from_banyan_inside_a_slurm_step(mpi, tmp_path, library):
    program = compile_program(ALL_COMPILERS[library], "scenarios.c", tmp_path)
    variables = dict.fromkeys(["SLURM_JOB_ID", "SLURM_JOBID", "SLURM_STEP_ID", "SLURM_STEPID"], "1")
    variables |= {"SLURM_NODELIST": "n[1-2]", "SLURM_TASKS_PER_NODE": "2(x2)"}
    options = ["--local-nodes=2", "-n4", "--map-by=node"]
    result = mpi.run_job(*options, program, "describe", **variables).assert_success()
    assert result.get_sorted_lines() == describe_ranks([[0, 2], [1, 3]])


@pytest.mark.parametrize(
    ("options", "expected_text"),
    [("", "cpu=2 none"), ("--cpus-per-rank=1", "none"), ("--gpu-bind=none", "")],
)
def test_ranks_do_not_get_the_task_request_that_an_option_overrides(banyan, options, expected_text):
    variables = {
        "SLURM_CPUS_PER_TASK": "2",
        "SLURM_TRES_PER_TASK": "cpu=2",
        "SLURM_GPU_BIND": "none",
    }
    arguments = [*options.split(), "sh", "-c", "echo $SLURM_TRES_PER_TASK $SLURM_GPU_BIND"]
    assert (
        banyan.run_job(*arguments, environment=variables).assert_success().stdout.strip()
        == expected_text
    )
