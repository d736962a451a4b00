"""The PMI-1 and PMIx servers, through minimal clients."""

import contextlib
import ctypes
import os
import shutil
import signal
import sys
import sysconfig
import textwrap
import time
from pathlib import Path

import psutil
import pytest
from harness import BANYAN, BUILD_DIRECTORY, scale_repeat_count, wait_until
from harness.mpi import (
    COMPILERS,
    CONDA_DIRECTORY,
    SOURCE_DIRECTORY,
    compile_program,
    describe_ranks,
    find_helpers,
)

PMI1_CLIENT = (sys.executable, SOURCE_DIRECTORY / "pmi1_client.py")
PMIX_CLIENT = BUILD_DIRECTORY / "tests/programs/pmix_client"
PMI1_INIT = 'echo "cmd=init pmi_version=1 pmi_subversion=1" >&$PMI_FD; read -u $PMI_FD'


@pytest.fixture(scope="session", params=[name for name in COMPILERS if name.startswith("openmpi")])
def pmix_program(request, tmp_path_factory):
    return compile_program(COMPILERS[request.param], "scenarios.c", tmp_path_factory.mktemp("mpi"))


@pytest.mark.parametrize(
    ("options", "rank_count", "expected_mapping"),
    [
        ("--local-nodes=3 --ppn=2 -n 5", 5, "(vector,(0,2,2),(2,1,1))"),
        ("--local-nodes=2 --ppn=2 --distribution=cyclic", 4, "(vector,(0,2,1),(0,2,1))"),
        ("--local-nodes=20 --ppn=1 --fence-data=stream", 20, "(vector,(0,20,1))"),
    ],
)
def test_pmi1_gets_see_the_puts_before_each_barrier(mpi, options, rank_count, expected_mapping):
    lines = mpi.run_job(*options.split(), *PMI1_CLIENT).assert_success().stdout.splitlines()
    assert lines == rank_count * [lines[0]]
    assert lines[0].split()[0] == expected_mapping


@pytest.mark.parametrize(
    ("hosts", "expected_output"),
    [
        ("a:90,b:89", "rc=0 value=(vector,(0,2,1)) pmi_alltoall"),
        ("a:90,b:90,c:1", "rc=-1 msg=key_not_found"),
    ],
)
def test_long_cyclic_mapping_is_periodic_or_absent(mpi, hosts, expected_output):
    script = f"""
        call() {{ echo "cmd=$1" >&$PMI_FD; read -u $PMI_FD; }}
        {PMI1_INIT}; call get_my_kvsname; call "get kvsname=${{REPLY##*=}} key=PMI_process_mapping"
        echo $REPLY $I_MPI_NODEMAP_ALGORITHM; call finalize
    """
    placement = ("--spawn=local", f"--hosts={hosts}", "--distribution=cyclic")
    result = mpi.run_job(*placement, "bash", "-c", script).assert_success()
    assert set(result.stdout.splitlines()) == {f"cmd=get_result {expected_output}"}


def test_pmi1_data_past_the_store_limit_ends_the_job(mpi):
    result = mpi.run_job("--local-nodes=4", "--ppn=2", "--store-limit=64KiB", *PMI1_CLIENT)
    result.assert_failure(1, "--store-limit")


def test_pmi1_protocol_error_ends_the_job(mpi):
    result = mpi.run_job("-n", 1, "bash", "-c", f"{PMI1_INIT}; echo invalid >&$PMI_FD; sleep 60")
    result.assert_failure(1, "rank 0: PMI protocol error")


def test_process_that_requests_an_abort_is_stopped(mpi):
    """MPI_Abort of MPICH 5 returns. The wrapper prints the first change of its child's state."""
    wrapper = textwrap.dedent("""
        import signal, subprocess, sys
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGCHLD, signal.SIGTERM])
        child = subprocess.Popen(sys.argv[1:], close_fds=False)
        print(signal.sigwaitinfo([signal.SIGCHLD]).si_code)
        child.kill()
    """)
    script = f"{PMI1_INIT}; echo cmd=abort exitcode=9 >&$PMI_FD; read -t 4 -u $PMI_FD"
    result = mpi.run_job("-n", 1, sys.executable, "-c", wrapper, "bash", "-c", script)
    assert result.assert_failure(9, "rank 0").stdout == f"{os.CLD_STOPPED}\n"


def test_exit_after_init_always_gives_its_status(mpi):
    script = f"{PMI1_INIT}; [ $PMI_RANK = 3 ] && exit 3; echo cmd=barrier_in >&$PMI_FD; sleep 60"
    arguments = ["--local-nodes=2", "--ppn=2", "bash", "-c", script]
    batch_size = 5
    for _ in range(max(50, scale_repeat_count(500)) // batch_size):
        for job in [mpi.start_job(*arguments) for _ in range(batch_size)]:
            job.wait_for_exit().assert_failure(3, "rank 3")


ABORT = "echo cmd=abort exitcode=42 >&$PMI_FD; sleep 60"


def run_pmi1_pair(mpi, node_count, first_script, second_script, *wrapper):
    """Both ranks pass a barrier first."""
    script = f"""
        {PMI1_INIT}; echo cmd=barrier_in >&$PMI_FD; read -u $PMI_FD
        if [ $PMI_RANK = 0 ]; then {first_script}; else {second_script}; fi
    """
    return mpi.run_job(f"--local-nodes={node_count}", "-n", 2, *wrapper, "bash", "-c", script)


@pytest.mark.parametrize("node_count", [1, 2])
@pytest.mark.release_only
def test_abort_is_the_cause_and_not_a_later_exit(mpi, tmp_path, node_count):
    """The daemon stops the aborting process when it has the request."""
    later_exit = f"""
        cd {tmp_path}
        until [ -s pid ] && grep -q 'T (stopped)' /proc/$(<pid)/status; do :; done
        sleep 0.2; exit 7"""
    result = run_pmi1_pair(mpi, node_count, f"echo $$ >{tmp_path}/pid; {ABORT}", later_exit)
    result.assert_failure(42, "rank 0", "(node 0)")


@pytest.mark.parametrize("node_count", [1, 2])
@pytest.mark.release_only
def test_crash_behind_a_wrapper_is_the_cause_and_not_a_later_abort(mpi, tmp_path, node_count):
    path = tmp_path / "crashed"
    os.mkfifo(path)
    wrapper = ("sh", "-c", f'"$@"; status=$?; echo >{path}; sleep 0.03; exit $status', "sh")
    result = run_pmi1_pair(mpi, node_count, f"read <{path}; {ABORT}", "exit 7", *wrapper)
    result.assert_failure(7, "rank 1")


def test_users_variables_are_respected(mpi):
    variables = {"MPIR_CVAR_PMI_VERSION": "x", "OMPI_MCA_btl_sm_backing_directory": "/data"}
    result = mpi.run_job("-n", 1, "printenv", *variables, **variables).assert_success()
    assert result.stdout == "x\n/data\n"


@pytest.mark.parametrize("option", ["-x", "--env"])
def test_variable_of_one_program_replaces_the_default_for_that_program(mpi, option):
    command = ("printenv", "MPIR_CVAR_PMI_VERSION")
    result = mpi.run_job("-l", option, "MPIR_CVAR_PMI_VERSION=x", *command, ":", *command)
    assert result.assert_success().get_sorted_lines() == ["0: x", "1: 1"]


@pytest.mark.parametrize(
    ("options", "has_ipv4_interface", "expected_list"),
    [
        ("", False, "lo"),
        ("", True, ""),
        ("--mca btl_tcp_if_include eth7", False, "eth7"),
        ("--mca btl_tcp_if_exclude sppp", False, ""),
        ("-x OMPI_MCA_btl_tcp_if_exclude=sppp", False, ""),
    ],
)
def test_open_mpi_gets_loopback_only_without_another_interface_or_list(
    banyan, network, options, has_ipv4_interface, expected_list
):
    if has_ipv4_interface:
        network.add_host()
    command = ("sh", "-c", "echo $OMPI_MCA_btl_tcp_if_include")
    result = banyan.run_job(
        "--local-nodes=2", *options.split(), *command, prefix=network.launch_host.prefix
    )
    assert result.assert_success().stdout.splitlines() == 2 * [expected_list]


@pytest.mark.parametrize(
    ("variable", "path", "content", "expected_list"),
    [
        ("HOME={}", ".openmpi/mca-params.conf", "btl_tcp_if_exclude = sppp", ""),
        ("HOME={}", ".openmpi/mca-params.conf", "btl_tcp_if_include = eth7", ""),
        ("HOME={}", ".openmpi/mca-params.conf", "# btl_tcp_if_exclude = sppp", "lo"),
        ("OPAL_PREFIX={}", "etc/openmpi-mca-params.conf", "btl_tcp_if_exclude=sppp", ""),
        ("PATH=/bin:{}/bin", "etc/openmpi-mca-params.conf", "btl_tcp_if_exclude=sppp", ""),
        ("OMPI_MCA_mca_base_param_files=a,b", "b", "btl_tcp_if_exclude=sppp", ""),
    ],
)
def test_open_mpi_gets_no_loopback_list_if_a_parameter_file_has_a_list(
    banyan, network, tmp_path, variable, path, content, expected_list
):
    for name in ("bin", "etc", ".openmpi"):
        (tmp_path / name).mkdir()
    (tmp_path / path).write_text(content)
    options = ("--local-nodes=2", "--wdir", tmp_path, "-x", variable.format(tmp_path))
    command = ("sh", "-c", "echo $OMPI_MCA_btl_tcp_if_include")
    result = banyan.run_job(*options, *command, prefix=network.launch_host.prefix)
    assert result.assert_success().stdout.splitlines() == 2 * [expected_list]


@pytest.mark.parametrize(("rank_count", "expected_line"), [(1, ""), (2, "1 1 1")])
def test_libraries_yield_only_if_ranks_share_a_cpu(banyan, rank_count, expected_line):
    script = (
        "echo $OMPI_MCA_mpi_oversubscribe $MPIR_CVAR_CH4_PROGRESS_THROTTLE "
        "$MPIR_CVAR_ENABLE_HEAVY_YIELD"
    )
    one_cpu = ["taskset", "--cpu-list", str(max(os.sched_getaffinity(0)))]
    result = banyan.run_job("-n", rank_count, "sh", "-c", script, prefix=one_cpu)
    assert result.assert_success().stdout.splitlines() == rank_count * [expected_line]


# The last job is too large for the server to describe its remote ranks.
@pytest.mark.parametrize(
    ("node_count", "node_size", "fence_data"),
    [(2, 2, "collect"), (40, 2, "stream"), (4, 65, "collect")],
)
@pytest.mark.usefixtures("each_pmix_client")
def test_pmix_fences_and_gets(mpi, node_count, node_size, fence_data):
    options = (f"--local-nodes={node_count}", f"--ppn={node_size}", f"--fence-data={fence_data}")
    # libpmix leaks memory.
    result = mpi.run_job(*options, "env", "ASAN_OPTIONS=detect_leaks=0", PMIX_CLIENT)
    size = node_count * node_size
    assert result.assert_success().get_sorted_lines() == sorted(
        f"rank={rank} size={size} node={rank // node_size} node_size={node_size}"
        for rank in range(size)
    )


def test_open_mpi_graph_communicator_may_be_reordered(mpi, pmix_program):
    result = mpi.run_job("--local-nodes=2", "--ppn=2", pmix_program, "reorder").assert_success()
    assert result.get_sorted_lines() == describe_ranks([[0, 1], [2, 3]])


@pytest.mark.usefixtures("each_pmix_client")
def test_wrapper_script_runs_two_pmix_programs_in_turn(mpi, pmix_program):
    script = '"$0" describe && "$0" describe'
    result = mpi.run_job("--local-nodes=2", "--ppn=2", "sh", "-c", script, pmix_program)
    assert result.assert_success().get_sorted_lines() == sorted(
        2 * describe_ranks([[0, 1], [2, 3]])
    )


@pytest.mark.parametrize(
    ("setup", "directory_count"), [("true", 0), (PMI1_INIT, 1)], ids=["plain", "pmi1"]
)
def test_job_without_pmix_starts_no_server(mpi, setup, directory_count):
    # read returns when the daemon closes the connection.
    connection = "exec 3<>/dev/tcp/127.0.0.1/${PMIX_SERVER_URI4##*:}; echo invalid >&3; read -u 3"
    script = f"{setup}; {connection}; echo ready; exec sleep 60"
    job = mpi.start_job("-n", 2, "bash", "-c", script)
    job.wait_for_output("ready", 2)
    assert find_helpers(job) == []
    # The PMI-1 client has a session directory, which is empty.
    assert [list(path.iterdir()) for path in mpi.list_files()] == [[]] * directory_count
    job.process.terminate()
    job.wait_for_exit()


@pytest.mark.parametrize("has_helper", [False, True])
@pytest.mark.usefixtures("system_pmix_client")
def test_missing_pmix_fails_the_job_and_says_so(mpi, pmix_program, tmp_path, has_helper):
    banyan = shutil.copy(BANYAN, tmp_path)
    if has_helper:
        helper = tmp_path / "banyan-pmix"
        helper.write_text("#!/bin/sh\necho 'libpmix.so.2: cannot open' >&2; exit 127\n")
        helper.chmod(0o755)
    result = mpi.run_job("--local-nodes=2", "--ppn=2", pmix_program, "describe", banyan=banyan)
    result.assert_failure(125, "needs PMIx", "libpmix.so.2" if has_helper else "banyan-pmix")
    assert result.stdout == ""
    mpi.run_job("-n", 2, *PMI1_CLIENT, banyan=banyan).assert_success()


@pytest.mark.parametrize("is_loadable", [True, False])
@pytest.mark.usefixtures("system_pmix_client")
def test_pmix_server_prefers_the_library_of_the_ranks(mpi, tmp_path, is_loadable):
    system_library = Path(sysconfig.get_config_var("LIBDIR"), "libpmix.so.2").resolve()
    library = Path(shutil.copy(system_library, tmp_path))
    if is_loadable:
        (tmp_path / "libpmix.so.2").symlink_to(library)
    else:
        (tmp_path / "libpmix.so.2").write_text("invalid")
    program = compile_program(COMPILERS["openmpi"], "scenarios.c", tmp_path)
    job = mpi.start_job("-n", 1, "env", f"LD_PRELOAD={library}", program, "wait")
    job.wait_for_output("ready", 1)
    paths = {Path(mapping.path) for mapping in find_helpers(job)[0].memory_maps()}
    assert (library if is_loadable else system_library) in paths
    job.process.terminate()
    job.wait_for_exit()


def suspend_all_threads(process):
    """Other threads run on until the main thread has been scheduled and has taken SIGSTOP."""
    process.suspend()
    threads = [psutil.Process(thread.id) for thread in process.threads()]
    wait_until(
        lambda: all(thread.status() == psutil.STATUS_STOPPED for thread in threads),
        "all threads are stopped",
    )


@pytest.fixture(params=["system", "openmpi5"])
def make_waiting_client_command(request):
    """The client, and so the server, has the system's OpenPMIx or release 5."""
    directory = CONDA_DIRECTORY / request.param / "lib"
    prefix = [] if request.param == "system" else ["env", f"LD_LIBRARY_PATH={directory}"]

    def make_command(path, mode):
        """The client's stdin ends when `path` exists."""
        script = 'until [ -e "$0" ]; do sleep 0.05; done | ASAN_OPTIONS=detect_leaks=0 "$@"'
        return ["sh", "-c", script, path, *prefix, PMIX_CLIENT, mode]

    return make_command


@pytest.mark.parametrize("function", ["PMIx_Fence", "banyan_fence"])
@pytest.mark.usefixtures("system_pmix_client")
def test_exit_inside_a_fence_fails_it_while_the_pmix_server_is_paused(
    mpi, tmp_path, make_waiting_client_command, function
):
    command = make_waiting_client_command(tmp_path / "paused", function)
    job = mpi.start_job("--local-nodes=2", "--ppn=1", *command)
    job.wait_for_output("ready", 2)
    time.sleep(0.5)  # PMIx_Fence_nb returns before the daemon has the request
    (helper,) = (helper for helper in find_helpers(job) if helper.parent() == job.find_daemon(0))
    suspend_all_threads(helper)
    (tmp_path / "paused").touch()
    result = job.wait_for_exit()
    result.assert_failure(1, "before it finalized")
    assert "fence succeeded" not in result.stdout


@pytest.mark.parametrize(
    ("mode", "is_resumed"),
    [("finalize", True), ("finalize", False), ("exit", True), ("exit", False)],
)
@pytest.mark.usefixtures("system_pmix_client")
def test_rank_ends_while_the_pmix_server_is_paused(
    mpi, tmp_path, make_waiting_client_command, mode, is_resumed
):
    job = mpi.start_job("-n", 1, *make_waiting_client_command(tmp_path / "paused", mode))
    job.wait_for_output("ready", 1)
    (helper,) = find_helpers(job)
    suspend_all_threads(helper)
    (tmp_path / "paused").touch()
    if is_resumed:
        time.sleep(3)  # PMIx_Finalize returns after 2 s without a response
        helper.resume()
    if mode == "finalize":
        job.wait_for_exit().assert_success()
    else:
        job.wait_for_exit().assert_failure(1, "before it finalized")


@contextlib.contextmanager
def stall_threads(process):
    """Stops the threads as a debugger does, so that SIGCONT has no effect."""
    ptrace_detach, ptrace_seize, ptrace_interrupt, wait_all_threads = 17, 0x4206, 0x4207, 1 << 30
    ptrace = ctypes.CDLL(None).ptrace
    # The main thread is reaped last, because waitpid blocks on it while others are unreaped.
    thread_ids = [process.pid, *({thread.id for thread in process.threads()} - {process.pid})]
    for thread_id in thread_ids:
        assert ptrace(ptrace_seize, thread_id, None, None) == 0
        assert ptrace(ptrace_interrupt, thread_id, None, None) == 0
        os.waitpid(thread_id, wait_all_threads)
    try:
        yield
    finally:
        for thread_id in reversed(thread_ids):
            if ptrace(ptrace_detach, thread_id, None, None) != 0:
                os.waitpid(thread_id, wait_all_threads)  # it was killed


@pytest.mark.usefixtures("system_pmix_client")
def test_pmix_server_that_stalls_in_finalize_only_delays_the_job(
    mpi, tmp_path, make_waiting_client_command
):
    job = mpi.start_job("-n", 1, *make_waiting_client_command(tmp_path / "stalled", "finalize"))
    job.wait_for_output("ready", 1)
    with stall_threads(*find_helpers(job)):
        (tmp_path / "stalled").touch()
        time.sleep(10)
    job.wait_for_exit().assert_success()


@pytest.mark.usefixtures("system_pmix_client")
def test_signal_ends_a_job_that_waits_for_a_stalled_pmix_server(
    mpi, tmp_path, make_waiting_client_command
):
    job = mpi.start_job("-n", 1, *make_waiting_client_command(tmp_path / "stalled", "finalize"))
    job.wait_for_output("ready", 1)
    (helper,) = find_helpers(job)
    with stall_threads(helper):
        (tmp_path / "stalled").touch()
        wait_until(lambda: not job.find_ranks(), "the rank exits")
        job.process.terminate()
        wait_until(lambda: helper.status() == psutil.STATUS_ZOMBIE, "the server is killed")
    assert job.wait_for_exit().exit_status == 128 + signal.SIGTERM


@pytest.mark.usefixtures("system_pmix_client")
def test_pmix_server_ignores_the_signals_of_a_scheduler(mpi, tmp_path, make_waiting_client_command):
    job = mpi.start_job("-n", 1, *make_waiting_client_command(tmp_path / "gate", "finalize"))
    job.wait_for_output("ready", 1)
    (helper,) = find_helpers(job)
    for signal_number in (signal.SIGTERM, signal.SIGUSR1, signal.SIGUSR2):
        helper.send_signal(signal_number)
    (tmp_path / "gate").touch()
    job.wait_for_exit().assert_success()


@pytest.mark.usefixtures("system_pmix_client")
def test_killed_pmix_server_ends_the_job(mpi, pmix_program):
    job = mpi.start_job("--local-nodes=2", "--ppn=1", pmix_program, "wait")
    job.wait_for_output("ready", 2)
    find_helpers(job)[0].kill()
    job.wait_for_exit().assert_failure(125, "banyan-pmix was killed by signal 9")
    assert mpi.list_files() == []


@pytest.mark.usefixtures("system_pmix_client")
@pytest.mark.parametrize(
    "library_path", ["", CONDA_DIRECTORY / "openmpi5/lib"], ids=["system", "openmpi5"]
)
def test_killed_server_is_the_cause_and_not_its_clients(mpi, library_path):
    variables = ("ASAN_OPTIONS=detect_leaks=0", f"LD_LIBRARY_PATH={library_path}")
    program = BUILD_DIRECTORY / "tests/programs/pmix_services"
    for _ in range(5):
        job = mpi.start_job("--local-nodes=2", "--ppn=8", "env", *variables, program, "until-error")
        job.wait_for_output("ready", 16)
        find_helpers(job)[0].kill()
        job.wait_for_exit().assert_failure(125, "banyan-pmix was killed by signal 9")


@pytest.mark.usefixtures("system_pmix_client")
def test_invalid_connections_to_the_pmix_port_do_not_disturb_the_job(mpi):
    script = """
        port=/dev/tcp/127.0.0.1/${PMIX_SERVER_URI4##*:}
        : <>$port; exec 3<>$port 4<>$port; printf invalid >&4
        ASAN_OPTIONS=detect_leaks=0 "$0"
    """
    result = mpi.run_job("--local-nodes=2", "--ppn=2", "bash", "-ec", script, PMIX_CLIENT)
    assert result.assert_success().stdout.count("size=4") == 4
