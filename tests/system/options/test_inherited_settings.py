"""Variables and MCA parameters that steer srun, mpirun or Hydra."""

import os
import shlex

import pytest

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


def get_rank_hosts(dry_run):
    hosts = {}
    for line in dry_run.assert_success().stdout.splitlines()[1:]:
        index, host, ranges = line.split()[:3]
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
        ("SLURM_GPU_BIND=closest", "", "SLURM_GPU_BIND=closest: this setting is not supported"),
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
