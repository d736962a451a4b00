"""banyan's own PMIx client: its calls, and jobs that also have libpmix's client."""

import os
import sys
from pathlib import Path

import pytest
from harness import BUILD_DIRECTORY, IS_TSAN_BUILD
from harness.mpi import (
    ALL_COMPILERS,
    CONDA_DIRECTORY,
    compile_program,
    compile_source,
    describe_ranks,
    find_helpers,
)

TWO_BY_TWO = ("--local-nodes=2", "--ppn=2")
PROGRAM_DIRECTORY = BUILD_DIRECTORY / "tests/programs"
# Without the variable, odd ranks use libpmix's client.
MIXING_WRAPPER = (
    "sh",
    "-c",
    '[ $((PMIX_RANK % 2)) = 0 ] || unset BANYAN_PMIX_SOCKET; exec "$@"',
    "sh",
)
LIBRARY_PATHS = {
    "4.2": "",
    "5.0": CONDA_DIRECTORY / "openmpi5/lib",
    "6.1": CONDA_DIRECTORY / "pmix6/lib",
}
with_each_release = pytest.mark.parametrize("release", LIBRARY_PATHS)
with_server_releases = pytest.mark.parametrize("release", ["4.2", "5.0"])


def make_command(release, *arguments, program="pmix_calls"):
    """libpmix and the programs leak memory."""
    assert Path(LIBRARY_PATHS[release]).is_dir()
    variables = ("ASAN_OPTIONS=detect_leaks=0", f"LD_LIBRARY_PATH={LIBRARY_PATHS[release]}")
    return ("env", *variables, PROGRAM_DIRECTORY / program, *arguments)


@pytest.fixture(scope="session")
def programs(tmp_path_factory):
    return {
        name: compile_program(ALL_COMPILERS[name], "scenarios.c", tmp_path_factory.mktemp("mpi"))
        for name in ("openmpi", "openmpi4", "openmpi5")
    }


@with_each_release
@pytest.mark.parametrize(
    "scenario",
    [
        *("values", "utilities", "handlers", "invitation"),
        pytest.param(
            "topology",
            marks=pytest.mark.skipif(IS_TSAN_BUILD, reason="TSan's shadow memory has its address"),
        ),
    ],
)
def test_calls(mpi, release, scenario):
    result = mpi.run_job(*TWO_BY_TWO, *make_command(release, scenario)).assert_success()
    assert (result.stdout, result.stderr) == (4 * "passed\n", "")


def test_fence_replaces_the_contact_data_of_local_ranks(mpi):
    result = mpi.run_job("-n", 4, *make_command("4.2", "contacts")).assert_success()
    assert result.stdout == 4 * "passed\n"


@with_each_release
@pytest.mark.release_only
def test_blocking_calls_start_no_thread(mpi, release):
    result = mpi.run_job(*TWO_BY_TWO, *make_command(release, "threads")).assert_success()
    assert set(result.stdout.split()) == {"threads=1", "passed"}


@pytest.mark.parametrize(
    ("library", "option", "helper_count"),
    [
        ("openmpi", "auto", 0),
        ("openmpi5", "auto", 0),
        ("openmpi4", "auto", 1),
        ("openmpi", "system", 1),
    ],
)
def test_server_runs_only_for_libpmix_clients(mpi, programs, library, option, helper_count):
    """The wrapper closes the inherited descriptors."""
    mpi.pmix_client = option
    wrapper = (sys.executable, "-c", "import subprocess, sys; subprocess.run(sys.argv[1:])")
    job = mpi.start_job("-n", 2, *wrapper, programs[library], "wait")
    job.wait_for_output("ready", 2)
    assert len(find_helpers(job)) == helper_count
    job.process.terminate()
    job.wait_for_exit()


@pytest.mark.release_only
def test_client_replaces_a_libpmix_behind_several_links(mpi, tmp_path):
    (tmp_path / "libpmix.so.2").symlink_to(LIBRARY_PATHS["5.0"] / "libpmix.so.2")
    command = ("env", f"LD_LIBRARY_PATH={tmp_path}", PROGRAM_DIRECTORY / "pmix_calls", "threads")
    assert mpi.run_job("-n", 1, *command).assert_success().stdout == "threads=1\npassed\n"


def test_mpi4py_gets_the_client(mpi):
    script = (
        "from mpi4py import MPI\n"
        "print(MPI.COMM_WORLD.size, 'libpmix-client' in open('/proc/self/maps').read())"
    )
    assert (
        mpi.run_job("-n", 2, sys.executable, "-c", script).assert_success().stdout == 2 * "2 True\n"
    )


@with_server_releases
def test_both_clients_exchange_values(mpi, release):
    result = mpi.run_job(*TWO_BY_TWO, *MIXING_WRAPPER, *make_command(release, "values"))
    assert result.assert_success().stdout == 4 * "passed\n"


def test_both_clients_share_fences_and_groups(mpi):
    result = mpi.run_job(*TWO_BY_TWO, *MIXING_WRAPPER, *make_command("4.2", program="pmix_client"))
    assert result.assert_success().stdout.count("size=4") == 4


@with_server_releases
def test_both_clients_share_events(mpi, release):
    command = make_command(release, "unordered-event", program="pmix_services")
    result = mpi.run_job(*TWO_BY_TWO, *MIXING_WRAPPER, *command).assert_success()
    assert result.get_sorted_lines() == [f"{rank} from 0: hello" for rank in (1, 2, 3)]


@pytest.mark.parametrize(
    ("library", "scenario"), [("openmpi", "describe"), ("openmpi5", "session")]
)
def test_open_mpi_runs_with_both_clients(mpi, programs, library, scenario):
    result = mpi.run_job(*TWO_BY_TWO, *MIXING_WRAPPER, programs[library], scenario)
    assert result.assert_success().get_sorted_lines() == describe_ranks([[0, 1], [2, 3]])


@with_server_releases
def test_ranks_of_other_nodes_have_their_keys_in_a_large_job(mpi, release):
    placement = ("--spawn=local", "--hosts=a,b,c", "--ppn=86")
    mpi.run_job(*placement, *make_command(release, "remote-keys")).assert_success()


@pytest.mark.usefixtures("each_pmix_client")
@pytest.mark.parametrize("rank_count", [1, 2])
def test_open_mpi_5_yields_only_if_ranks_share_a_cpu(mpi, tmp_path, rank_count):
    source = """
        #include <mpi.h>
        #include <stdbool.h>
        extern bool ompi_mpi_yield_when_idle;
        int main(void) {
          MPI_Init(0, 0);
          int status = 10 + ompi_mpi_yield_when_idle;
          MPI_Finalize();
          return status;
        }
    """
    program = compile_source(source, tmp_path / "yields", *ALL_COMPILERS["openmpi5"].split()[1:])
    cpus = os.sched_getaffinity(0)
    os.sched_setaffinity(0, [max(cpus)])
    try:
        job = mpi.start_job("-n", rank_count, program)
    finally:
        os.sched_setaffinity(0, cpus)
    assert job.wait_for_exit().exit_status == 10 + (rank_count > 1)


def test_files_of_a_failed_program_are_removed(mpi, tmp_path):
    path = tmp_path / "registered"
    mpi.run_job("-n", 1, *make_command("4.2", "files", path)).assert_failure(7)
    assert (path.exists(), mpi.list_files()) == (False, [])


@pytest.mark.usefixtures("system_pmix_client")
def test_server_refuses_libpmix_6_1(mpi):
    command = (PROGRAM_DIRECTORY / "pmix_calls", "values")
    result = mpi.run_job("-n", 2, "--genv", f"LD_LIBRARY_PATH={LIBRARY_PATHS['6.1']}", *command)
    result.assert_failure(125, "libpmix is of release 6.1.0")


def test_libpmix_that_cannot_connect_ends_the_job(mpi, tmp_path):
    """Open MPI would continue as jobs of size 1. The mock has the behavior of release 7."""
    mock = """
        const char* PMIx_Get_version(void) { return "OpenPMIx 7.0.1 (PMIx Standard: 5.1)"; }
        const char* PMIx_Error_string(int status) { return "PMIX_ERR_NOT_SUPPORTED"; }
        int PMIx_Init(void* process, void* info, long count) { return -47; }
    """
    library = compile_source(
        mock, tmp_path / "libpmix.so.2.28.0", "-shared", "-Wl,-soname,libpmix.so.2"
    )
    (tmp_path / "libpmix.so.2").symlink_to(library.name)
    source = "int PMIx_Init(void*, void*, long); int main(void) { PMIx_Init(0, 0, 0); return 0; }"
    program = compile_source(source, tmp_path / "program", library, f"-Wl,-rpath,{tmp_path}")
    mpi.run_job("-n", 2, program).assert_failure(125, "libpmix 7.0.1 cannot connect")


def test_libpmix_waits_for_its_server_without_a_timeout(mpi):
    variable = "PMIX_MCA_ptl_base_handshake_wait_time"
    assert mpi.run_job("-n", 1, "printenv", variable, **{variable: "1"}).stdout == "0\n"


@pytest.mark.release_only
def test_debugger_reads_the_symbols_of_the_client(mpi):
    commands = (
        "set breakpoint pending on",
        "break PMIx_Fence",
        "run",
        "backtrace 1",
        "delete",
        "continue",
    )
    options = [word for command in commands for word in ("-ex", command)]
    debugger = ("gdb", "-batch", "-iex", "set debuginfod enabled off", *options, "--args")
    result = mpi.run_job("-n", 1, *debugger, *make_command("4.2", "threads")).assert_success()
    assert "collective_calls.cpp" in result.stdout
    assert "passed" in result.stdout
