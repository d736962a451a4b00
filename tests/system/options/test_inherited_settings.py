"""Variables and MCA parameters that steer srun, mpirun or Hydra."""

import os
import shlex

import pytest
from harness import BANYAN
from harness.resident_tree import ResidentTree

SLURM_JOB = (
    "SLURM_JOB_ID=7 SLURM_JOB_NODELIST=n[1-3] SLURM_JOB_NUM_NODES=3 SLURM_NTASKS=6"
    " SLURM_TASKS_PER_NODE=2(x3) SLURM_JOB_CPUS_PER_NODE=4(x3)"
)
HETEROGENEOUS_JOB = (
    "SLURM_JOB_ID=7 SLURM_HET_SIZE=2 SLURM_NTASKS=6"
    " SLURM_JOB_NODELIST_HET_GROUP_0=n[1-2] SLURM_TASKS_PER_NODE_HET_GROUP_0=2(x2)"
    " SLURM_JOB_NODELIST_HET_GROUP_1=n3 SLURM_TASKS_PER_NODE_HET_GROUP_1=2"
)
RANK_VARIABLES = "BANYAN_RANK=0 BANYAN_SIZE=3 SLURM_NTASKS=3"
STEP_VARIABLES = "ENVIRONMENT=BATCH SLURM_STEP_NUM_TASKS=1 SLURM_STEP_NUM_NODES=1"
BLOCK_HOSTS = "n1 n1 n2 n2 n3 n3"
CYCLIC_HOSTS = "n1 n2 n3 n1 n2 n3"
COUNT_CPUS = "sh -c 'unset OMP_NUM_THREADS; nproc'"


@pytest.fixture
def run_with(banyan, network, tmp_path):
    """Runs `banyan run` with additional variables, in a directory with the host file `layout`."""
    (tmp_path / "layout").write_text("n3\nn1\nn3\nn2\n")

    def run_command_line(variables, command_line):
        prefix = [*network.launch_host.prefix, "env", *shlex.split(variables)]
        return banyan.run_job(*shlex.split(command_line), prefix=prefix, cwd=tmp_path)

    return run_command_line


def get_rank_hosts(dry_run, first_column=0):
    hosts = {}
    for line in dry_run.assert_success().stdout.splitlines()[1:]:
        index, host, ranges = line.split()[first_column:][:3]
        if not index.isdigit() or ranges == "-":
            continue
        for ends in (text.split("-") for text in ranges.split(",")):
            hosts |= dict.fromkeys(range(int(ends[0]), int(ends[-1]) + 1), host)
    return " ".join(hosts[rank] for rank in range(len(hosts)))


@pytest.mark.parametrize(
    ("variables", "options", "expected_hosts"),
    [
        ("SLURM_HOSTFILE=layout", "", "n3 n1 n3 n2"),
        ("SLURM_HOSTFILE=layout SLURM_DISTRIBUTION=block", "-n 3", "n3 n1 n3"),
        ("SLURM_HOSTFILE=layout", "--hosts n2", "n2"),
        (
            "SLURM_DISTRIBUTION=arbitrary SLURM_NTASKS=3 SLURM_ARBITRARY_NODELIST=n2,n1,n2",
            "",
            "n2 n1 n2",
        ),
        ("SLURM_DISTRIBUTION=cyclic", "", CYCLIC_HOSTS),
        ("SLURM_DISTRIBUTION=cyclic", "-m block", BLOCK_HOSTS),
        (
            "SLURM_DISTRIBUTION=cyclic SLURM_STEP_NUM_TASKS=3 SLURM_STEP_NUM_NODES=3",
            "",
            BLOCK_HOSTS,
        ),
        ("SLURM_DISTRIBUTION=plane SLURM_DIST_PLANESIZE=1", "", CYCLIC_HOSTS),
        ("SLURM_NTASKS=3", "", "n1 n1 n2"),
        ("SLURM_NTASKS=9", "", "n1 n1 n1 n2 n2 n2 n3 n3 n3"),
        ("SLURM_NTASKS=3", "--ppn 2", BLOCK_HOSTS),
        ("SLURM_NTASKS=5 SLURM_NTASKS_PER_NODE=2", "--ppn 2", "n1 n1 n2 n2 n3"),
        ("SLURM_NTASKS=1", "--nodes 3", BLOCK_HOSTS),
        ("SLURM_NTASKS=5", "--nodes 3", "n1 n1 n2 n2 n3"),
        ("SLURM_NTASKS=5", "--nodes 2", "n1 n1 n2 n2"),
        ("SLURM_NTASKS=5", "--ppn 1", "n1 n2 n3"),
        ("SLURM_NTASKS=3", "--spare-nodes 1", "n1 n1 n2"),
        ("SLURM_NTASKS_PER_NODE=1 SLURM_NTASKS=3", "", "n1 n2 n3"),
        ("SLURM_NTASKS_PER_NODE=1", "-n 3", "n1 n2 n3"),
        ("SLURM_NTASKS_PER_NODE=1", "", BLOCK_HOSTS),
        (f"{RANK_VARIABLES} BANYAN_SLURM_JOB_ID=7 SLURM_NTASKS_PER_NODE=2", "", BLOCK_HOSTS),
        (f"{RANK_VARIABLES} BANYAN_SLURM_JOB_ID=6 SLURM_NTASKS_PER_NODE=2", "", "n1 n1 n2"),
        (f"{RANK_VARIABLES} BANYAN_SLURM_JOB_ID=6 SLURM_NTASKS_PER_NODE=1", "", BLOCK_HOSTS),
        (f"{RANK_VARIABLES} BANYAN_SLURM_JOB_ID=6", "", BLOCK_HOSTS),
        (f"{RANK_VARIABLES} SLURM_NTASKS_PER_NODE=2", "", "n1 n1 n2"),
        ("SLURM_JOB_NUM_NODES=2", "", "n1 n1 n2 n2"),
        ("SRUN_CPUS_PER_TASK=4", "", "n1 n2 n3"),
        ("", "--spare-nodes 1", "n1 n1 n2 n2"),
        ("OMPI_MCA_rmaps_base_mapping_policy=node", "", CYCLIC_HOSTS),
        ("OMPI_MCA_rmaps_base_bynode=1", "--mca rmaps_base_bynode 0", BLOCK_HOSTS),
        ("", "--mca rmaps_base_n_pernode 1", "n1 n2 n3"),
        ("PRTE_MCA_rmaps_default_mapping_policy=:oversubscribe", "-n 7", "n1 n1 n1 n2 n2 n2 n3"),
        ("OMPI_MCA_orte_default_hostfile=layout I_MPI_PERHOST=1", "", BLOCK_HOSTS),
        ("I_MPI_PERHOST=1 I_MPI_JOB_RESPECT_PROCESS_PLACEMENT=off", "", "n1 n2 n3"),
        ("PALS_NRANKS=2 PALS_PPN=1", "", "n1 n2"),
        ("PALS_NRANKS=2 PALS_PPN=1 PALS_RANKID=0", "", BLOCK_HOSTS),
        ("PALS_HOSTLIST=n3,n2", "", "n3 n2"),
        ("LSB_DJOB_RANKFILE=layout", "", "n3 n1 n3 n2"),
        ("MPICH_RANK_REORDER_METHOD=0", "", CYCLIC_HOSTS),
        ("PRTE_MCA_mapby=node", "", CYCLIC_HOSTS),
        (f"{STEP_VARIABLES} SLURM_DISTRIBUTION=cyclic", "", CYCLIC_HOSTS),
        (f"{STEP_VARIABLES} SLURM_DISTRIBUTION=cyclic SLURM_UMASK=0022", "", BLOCK_HOSTS),
        (f"{STEP_VARIABLES} SLURM_NTASKS=1", "", BLOCK_HOSTS),
        ("SLURM_TRES_PER_TASK=gres/shard:1 SLURM_TRES_BIND=gres/shard:per_task:1", "", BLOCK_HOSTS),
        ("HYDRA_HOST_FILE=layout", "--ppn 1", "n3 n1 n2"),
    ],
)
def test_placement_in_a_slurm_job(run_with, variables, options, expected_hosts):
    result = run_with(f"{SLURM_JOB} {variables}", f"--dry-run {options} model")
    assert get_rank_hosts(result) == expected_hosts


@pytest.mark.parametrize(
    ("command_line", "expected_hosts"),
    [
        ("model : server", BLOCK_HOSTS),
        ("-n 2 model : -n 1 server", "n1 n1 n3"),
        ("--ppn 1 model : server", "n1 n2 n3"),
        ("model", "n1 n1 n2 n2"),
        ("-n 5 model", "n1 n1 n2 n2 n3"),
        ("--hosts n3 model", "n3"),
    ],
)
def test_placement_in_a_heterogeneous_job(run_with, command_line, expected_hosts):
    result = run_with(HETEROGENEOUS_JOB, f"--dry-run {command_line}")
    assert get_rank_hosts(result) == expected_hosts


def test_defaults_of_slurm_and_of_sites_change_nothing(run_with):
    variables = (
        "SLURM_MPI_TYPE=pmix SLURM_EXPORT_ENV=NONE SLURM_CPUS_PER_TASK=2 SLURM_NTASKS_PER_NODE=2"
        " SLURM_TRES_BIND=gres/gpu:per_task:1 SLURM_MEM_BIND=quiet,none SLURM_OPEN_MODE=a"
        " SLURM_CPU_BIND=quiet,mask_cpu:0x1 SLURM_CPU_BIND_VERBOSE=quiet SLURM_WAIT=0"
        " HYDRA_BOOTSTRAP=slurm HYDRA_LAUNCHER_EXTRA_ARGS=--external-launcher MPIEXEC_TIMEOUT=-1"
        " OMPI_MCA_plm_slurm_args=--external-launcher OMPI_MCA_plm_rsh_agent=false"
        " I_MPI_PIN_DOMAIN=auto I_MPI_PERHOST=allcores MPICH_PORT_RANGE=0:0"
    )
    assert get_rank_hosts(run_with(f"{SLURM_JOB} {variables}", "--dry-run model")) == BLOCK_HOSTS
    result = run_with(variables, f"-n 1 {COUNT_CPUS}").assert_success()
    assert (result.stdout, result.stderr) == (f"{len(os.sched_getaffinity(0))}\n", "")


@pytest.mark.parametrize(
    "variables", ["MPIEXEC_TIMEOUT=1", "I_MPI_JOB_TIMEOUT=1", "SLURM_TIMELIMIT=0:01"]
)
def test_timeout_ends_the_job(run_with, variables):
    run_with(variables, "sleep 50").assert_failure(124, "time limit")


@pytest.mark.parametrize(
    ("variables", "options", "expected_output"),
    [
        ("SLURM_LABELIO=1 SETTING=a", "", "0: a\n"),
        ("SETTING=a", "--mca orte_tag_output true", "0: a\n"),
        ("SETTING=a HYDRA_ENV=none", "", "\n"),
        ("SETTING=a SRUN_EXPORT_ENV=ALL,SETTING=b", "", "b\n"),
        ("", "--mca mca_base_env_list 'OTHER=1;SETTING=b'", "b\n"),
        ("OMPI_MCA_mca_base_env_list=SETTING=b", "--genv SETTING=c", "c\n"),
        ("MPIEXEC_TIMEOUT=invalid SETTING=a", "--time-limit 50", "a\n"),
    ],
)
def test_output_and_environment(run_with, variables, options, expected_output):
    result = run_with(variables, f"{options} sh -c 'echo $SETTING'")
    assert result.assert_success().stdout == expected_output


@pytest.mark.parametrize(
    ("variables", "options", "expected_cpu_count"),
    [
        ("SLURM_CPU_BIND=threads", "", 1),
        ("OMPI_MCA_hwloc_base_binding_policy=hwthread", "", 1),
        pytest.param(f"I_MPI_PIN_PROCESSOR_LIST={min(os.sched_getaffinity(0))}", "", 1, id="list"),
        ("HYDRA_BINDING=hwthread", "", 1),
        (
            "I_MPI_PIN_DOMAIN=omp OMP_NUM_THREADS=2 OMPI_MCA_hwloc_base_use_hwthreads_as_cpus=1",
            "",
            2,
        ),
        (
            "SLURM_JOB_NODELIST=localhost SLURM_TASKS_PER_NODE=1 SLURM_CPUS_PER_TASK=2",
            "--bind-to hwthread",
            2,
        ),
    ],
)
def test_binding(run_with, variables, options, expected_cpu_count):
    result = run_with(variables, f"{options} {COUNT_CPUS}").assert_success()
    assert result.stdout == f"{expected_cpu_count}\n"


@pytest.mark.parametrize("name", ["OMPI_MCA_plm_rsh_agent", "HYDRA_LAUNCHER_EXEC"])
def test_ssh_command_is_used_only_for_remote_hosts(run_with, mock_ssh, name):
    for options in ("", "--interface lo --hosts a"):
        run_with(f"{name}={mock_ssh.path}", f"{options} true").assert_success()
    assert mock_ssh.get_contacted_hosts() == ["a"]


@pytest.mark.parametrize(
    ("variables", "options", "expected_text"),
    [
        ("SLURM_GPU_BIND=closest", "", 'SLURM_GPU_BIND: "closest" is not supported'),
        ("SLURM_TRES_BIND=gres/gpu:per_task:1+gres/nic:closest", "", "SLURM_TRES_BIND"),
        ("I_MPI_PIN_PROCESSOR_EXCLUDE_LIST=0", "", "I_MPI_PIN_PROCESSOR_EXCLUDE_LIST=0"),
        ("OMPI_MCA_hwloc_base_cpu_list=0", "", "hwloc_base_cpu_list=0"),
        ("SLURM_HOSTFILE=layout", "--tree absent", "a resident tree selects each rank's host"),
        (SLURM_JOB, "--members 2 --member-indexes 1 --exclude n1", "--member-indexes needs -n"),
        ("SLURM_TASK_EPILOG=clean", "", "SLURM_TASK_EPILOG"),
        ("PALS_MEM_BIND=list:0:1", "", "PALS_MEM_BIND"),
        ("LSB_AFFINITY_HOSTFILE=absent", "", "LSB_AFFINITY_HOSTFILE=absent"),
        ("", "--env I_MPI_PERHOST 1 other :", "I_MPI_PERHOST differs between the programs"),
        ("", "--env I_MPI_PIN_DOMAIN 2 other :", "gives only some programs a CPU count"),
        ("SLURM_MEM_BIND=map_mem:0", "", "numactl"),
        ("", "--mca rmaps_rank_file_path ranks", "rmaps_rank_file_path=ranks"),
        ("I_MPI_PIN_DOMAIN=cache1", "", "I_MPI_PIN_DOMAIN=cache1"),
        ("MPIEXEC_TIMEOUT=soon", "", "MPIEXEC_TIMEOUT=soon: --time-limit"),
        ("SLURM_HOSTFILE=absent", "", "SLURM_HOSTFILE=absent"),
        (f"{SLURM_JOB} SLURM_NTASKS=13", "", "SLURM_NTASKS"),
        (f"{SLURM_JOB} SLURM_ARBITRARY_NODELIST=n[1-3]", "", "fewer than the 6 tasks"),
        ("SLURM_OPEN_MODE=append", "--output log", "SLURM_OPEN_MODE"),
    ],
)
def test_unsupported_setting_is_refused_by_name(run_with, variables, options, expected_text):
    run_with(variables, f"--dry-run {options} model").assert_failure(2, expected_text)


PRINT_CPUS = "sh -c 'echo $BANYAN_RANK $(grep Cpus_allowed_list /proc/self/status | cut -f2)'"


def get_rank_cpus(result):
    """Returns the CPU numbers of each rank of PRINT_CPUS."""
    masks = []
    for line in result.assert_success().get_sorted_lines():
        ranges = [text.split("-") for text in line.split()[1].split(",")]
        masks.append({cpu for ends in ranges for cpu in range(int(ends[0]), int(ends[-1]) + 1)})
    return masks


@pytest.mark.cpu_count(2)
@pytest.mark.parametrize("variables", ["I_MPI_PIN_DOMAIN=auto", "I_MPI_PIN=on"])
def test_automatic_domain_divides_the_node(run_with, variables):
    first_cpus, second_cpus = get_rank_cpus(run_with(variables, f"-n 2 {PRINT_CPUS}"))
    assert len(first_cpus) == len(second_cpus)
    assert not first_cpus & second_cpus


def test_domain_follows_the_threads_of_each_program(run_with):
    programs = "--env OMP_NUM_THREADS 2 model : server : --env I_MPI_PIN_DOMAIN 3 coupler"
    result = run_with("I_MPI_PIN_DOMAIN=omp OMP_NUM_THREADS=1", f"--dry-run {programs}")
    rows = [line.split()[3:] for line in result.assert_success().stdout.splitlines()[1:]]
    assert rows == [["2", "model"], ["1", "server"], ["3", "coupler"]]


@pytest.mark.cpu_count(2)
@pytest.mark.parametrize("options", ["", "--bind-to hwthread"])
def test_ranks_get_the_cpus_that_lsf_has_assigned(run_with, tmp_path, options):
    cpu = max(os.sched_getaffinity(0))
    (tmp_path / "affinity").write_text(f"other 0\r\nLocalhost\t{cpu} 0 2\r\n")
    variables = "LSB_MCPU_HOSTS='localhost 1' LSB_AFFINITY_HOSTFILE=affinity"
    assert get_rank_cpus(run_with(variables, f"{options} {PRINT_CPUS}")) == [{cpu}]


@pytest.mark.parametrize(
    ("name", "content", "variables", "expected_output"),
    [
        (".openmpi/mca-params.conf", "\ufeffmca_base_env_list\t= SETTING=a b\r\n", "", "a b\n"),
        (
            ".openmpi/mca-params.conf",
            "orte_tag_output = 1 # ranks",
            "OMPI_MCA_orte_tag_output=",
            "\n",
        ),
        (".prte/mca-params.conf", "# output = xml\noutput = tag", "", "0: \n"),
        (
            "tune",
            '-x SETTING="a b" --mca orte_tag_output 1',
            "OMPI_MCA_mca_base_envar_file_prefix=tune",
            "0: a b\n",
        ),
        (".mpiexec.hydra.conf", "# defaults\n-l\n-genv SETTING a", "", "0: a\n"),
    ],
)
def test_settings_in_files(run_with, tmp_path, name, content, variables, expected_output):
    (tmp_path / name).parent.mkdir(exist_ok=True)
    (tmp_path / name).write_bytes(content.encode())
    result = run_with(f"HOME={tmp_path} {variables}", "sh -c 'echo $SETTING'")
    assert result.assert_success().stdout == expected_output


def test_unsupported_parameter_is_refused_with_its_file(run_with, tmp_path):
    (tmp_path / "parameters").write_text("orte_max_restarts = 2\n")
    result = run_with("OMPI_MCA_mca_param_files=parameters", "true")
    result.assert_failure(2, "orte_max_restarts=2 in parameters", "OMPI_MCA_orte_max_restarts=")
    variables = "OMPI_MCA_mca_param_files=parameters OMPI_MCA_orte_max_restarts="
    run_with(variables, "true").assert_success()


@pytest.mark.parametrize(
    ("variables", "options", "expected_lists"),
    [
        ("SLURM_GPUS_PER_TASK=2", "-n 2", ["4,5", "6,7"]),
        ("SLURM_TRES_PER_TASK=cpu=2,gres/gpu:a100=2", "-n 2", ["4,5", "6,7"]),
        ("SLURM_NTASKS_PER_GPU=2", "-n 3", ["4", "4", "5"]),
        ("SLURM_TRES_BIND=gres/gpu:verbose,map:7,5*2", "-n 4", ["7", "5", "5", "7"]),
        ("SLURM_GPU_BIND=mask_gpu:0x90", "-n 1", ["4,7"]),
        ("SLURM_GPUS_PER_TASK=1", "-n 1 --gpu-bind none", ["4,5,6,7"]),
    ],
)
def test_gpu_binding(run_with, variables, options, expected_lists):
    variables += " SLURM_JOB_ID=7 SLURM_JOB_GPUS=4,5,6,7 CUDA_VISIBLE_DEVICES=4,5,6,7"
    result = run_with(variables, f"-l {options} printenv CUDA_VISIBLE_DEVICES").assert_success()
    assert [line.split()[1] for line in result.get_sorted_lines()] == expected_lists
    assert result.stderr == ""


def test_members_on_one_node_get_different_gpus(run_with):
    script = (
        "echo $CUDA_VISIBLE_DEVICES; : >m{member}; until [ -e m0 -a -e m1 ]; do sleep 0.1; done"
    )
    options = f"--gpu-bind per_task:1 -n 2 --members 2 sh -c '{script}'"
    assert run_with("CUDA_VISIBLE_DEVICES=0,1", options).get_sorted_lines() == ["0", "1"]


def test_shortage_of_gpus_is_reported(run_with):
    result = run_with("CUDA_VISIBLE_DEVICES=0", "--gpu-bind per_task:1 -n 2 true")
    assert "ranks share GPUs" in result.assert_success().stderr
    result = run_with("CUDA_VISIBLE_DEVICES=0", "--gpu-bind map_gpu:1 true")
    result.assert_failure(125, "lists GPU 1")


@pytest.mark.parametrize(
    ("variables", "expected_hosts"),
    [
        ("SLURM_JOB_ID=7 SLURM_TRES_PER_TASK=gres/gpu=1", "n1 n2 n2"),
        ("SLURM_JOB_ID=8 SLURM_GPUS_PER_TASK=a100:1", "n1 n1 n2"),
        ("SLURM_JOB_ID=9 SLURM_GPUS_PER_TASK=1", None),
    ],
)
def test_tasks_follow_the_gpus_of_their_own_job(run_with, tmp_path, variables, expected_hosts):
    (tmp_path / "scontrol").write_text(
        "#!/bin/sh\necho JobId=7 Nodes=n1 GRES=gpu:a100:1 Nodes=n2 GRES=gpu:a100:2\n"
        "echo JobId=8 Nodes=n1 GRES=gpu:a100:2 Nodes=n2 GRES=gpu:a100:1\n"
    )
    (tmp_path / "scontrol").chmod(0o755)
    variables += f" PATH={tmp_path} SLURM_JOB_NODELIST=n[1-2] SLURM_TASKS_PER_NODE=2,1"
    result = run_with(variables, "--dry-run model")
    if expected_hosts:
        assert get_rank_hosts(result) == expected_hosts
    else:
        result.assert_failure(2, "scontrol has not listed the GPUs")


@pytest.mark.parametrize(
    ("allocation", "cases"),
    [
        (
            SLURM_JOB,
            [
                ("SLURM_NTASKS=3", "model", "n1 n1 n2"),
                ("SLURM_JOB_NUM_NODES=2", "model", "n1 n1 n2 n2"),
                ("", "--cpus-per-rank 4 model", "n1 n2 n3"),
                ("", "-n 1 --cpus-per-rank 4 model : -n 2 server", "n1 n2 n2"),
            ],
        ),
        (
            HETEROGENEOUS_JOB,
            [
                ("", "model", "n1 n1 n2 n2"),
                ("", "model : server", BLOCK_HOSTS),
                ("", "-n 3 model : -n 1 server", "n1 n1 n2 n3"),
            ],
        ),
    ],
    ids=["homogeneous", "heterogeneous"],
)
def test_resident_tree_places_a_job_as_a_cold_launch_does(
    banyan, network, run_with, tmp_path, allocation, cases
):
    prefix = [*network.launch_host.prefix, "env", *allocation.split()]
    with ResidentTree(banyan, tmp_path, "--spawn=local", prefix=prefix):
        for variables, options, expected_hosts in cases:
            for tree_option in ("", "--tree tree"):
                result = run_with(f"{allocation} {variables}", f"--dry-run {tree_option} {options}")
                assert get_rank_hosts(result) == expected_hosts
        other_job = f"{SLURM_JOB} SLURM_JOB_NODELIST=m[1-3] SLURM_NTASKS=3"
        assert get_rank_hosts(run_with(other_job, "--dry-run --tree tree model")) == BLOCK_HOSTS


def test_gpus_of_an_enclosing_rank_reach_no_other_host(run_with, mock_ssh):
    mock_ssh.set_login_script("a", "export CUDA_VISIBLE_DEVICES=2")
    variables = "SLURM_JOB_ID=7 SLURM_JOB_GPUS=4,5 CUDA_VISIBLE_DEVICES=4,5 SLURM_GPUS_PER_TASK=1"
    inner_command = shlex.join([str(BANYAN), "run", *mock_ssh.get_options("a")])
    result = run_with(variables, f"-n 1 {inner_command} printenv CUDA_VISIBLE_DEVICES")
    assert result.assert_success().stdout == "2\n"


@pytest.mark.parametrize(("options", "rank_count"), [("", 4), ("--oversubscribe -n 6", 6)])
def test_rank_files_of_an_ordinary_lsf_job_have_no_effect(run_with, tmp_path, options, rank_count):
    (tmp_path / "hosts").write_text("n1\nn1\nn2\nn2\n")
    (tmp_path / "ranks").write_text("rank 0=n1 slot=0\nrank 1=n1 slot=1\n")
    variables = "LSB_MCPU_HOSTS='n1 2 n2 2' LSB_DJOB_RANKFILE=hosts LSB_RANK_HOSTFILE=ranks"
    hosts = get_rank_hosts(run_with(variables, f"--dry-run {options} model")).split()
    assert hosts == sorted(["n1", "n2"] * (rank_count // 2))


def test_pinning_settings_are_ignored_without_pinning(run_with):
    variables = "I_MPI_PIN=off I_MPI_PIN_ORDER=scatter I_MPI_PIN_PROCESSOR_EXCLUDE_LIST=0"
    assert "unbound" in run_with(variables, "--dry-run model").assert_success().stdout


@pytest.mark.parametrize(
    ("options", "expected_hosts"),
    [
        ("--hosts n[1-4]:4 --members 4 --member-indexes 3", "n4 n4 n4 n4"),
        ("--hosts n[1-4]:2 --members 2 --member-indexes 1", "n3 n4 n3 n4"),
        ("--hosts n[1-4]:4 -n 16 --exclude n1 --members 4 --member-indexes 3", "n2 n2 n2 n2"),
        ("--hosts n[1-2]:2 -n 16 --members 4 --member-indexes 3", "n1 n2 n1 n2"),
    ],
)
def test_cyclic_rerun_keeps_the_nodes_of_a_member(run_with, options, expected_hosts):
    result = run_with("SLURM_DISTRIBUTION=cyclic", f"--dry-run {options} model")
    assert get_rank_hosts(result, first_column=1) == expected_hosts


@pytest.mark.cpu_count(4)
def test_bound_ranks_follow_the_tasks_per_socket(run_with):
    topology = f"package:{max(os.sched_getaffinity(0)) // 2 + 1} core:2 pu:1"
    variables = f"HWLOC_SYNTHETIC='{topology}' HWLOC_THISSYSTEM=1 SLURM_NTASKS_PER_SOCKET=1"
    masks = get_rank_cpus(run_with(variables, f"--bind-to core -n 2 {PRINT_CPUS}"))
    assert len({cpu // 2 for (cpu,) in masks}) == 2
