"""PMI-1's keys, long process mappings, and libpmi."""

import os
import subprocess
import sys
from collections import Counter

import pytest
from harness import BUILD_DIRECTORY, IS_SANITIZER_BUILD
from harness.mpi import (
    ALL_COMPILERS,
    CONDA_DIRECTORY,
    CONDA_LIBRARIES,
    SOURCE_DIRECTORY,
    compile_program,
    describe_ranks,
)

LIBPMI = BUILD_DIRECTORY / "lib/banyan/libpmi.so.0"
LIBPMI_CLIENT = (sys.executable, SOURCE_DIRECTORY / "libpmi_client.py")


def make_irregular_placement(directory, rank_count):
    """Returns options that give each rank a block of the mapping, and each node's ranks."""
    hosts = ["a", "b", *(rank_count // 2 - 1) * ["c", "a"]]
    hosts[3] = "b"
    (directory / "hosts").write_text("\n".join(hosts))
    nodes = [[rank for rank, host in enumerate(hosts) if host == name] for name in "abc"]
    return ("--spawn=local", f"--hostfile={directory}/hosts", "--distribution=arbitrary"), nodes


@pytest.mark.parametrize("fence_data", ["stream", "collect"])
def test_gets_find_the_latest_put_of_every_kind_of_key(mpi, fence_data):
    options = ("--local-nodes=24", "--ppn=2", f"--fence-data={fence_data}")
    result = mpi.run_job(*options, sys.executable, SOURCE_DIRECTORY / "pmi1_keys.py", 1)
    assert result.assert_success().stdout.splitlines() == 48 * ["verified"]


@pytest.mark.skipif(IS_SANITIZER_BUILD, reason="a sanitizer needs an unlimited address space")
def test_gets_follow_a_store_whose_mapping_moves(banyan):
    """With a limited address space, a daemon maps only the used part of the store."""
    command = (sys.executable, SOURCE_DIRECTORY / "pmi1_keys.py", 1000)
    prefix = ["prlimit", f"--as={8 << 30}"]
    result = banyan.run_job("--local-nodes=2", "--ppn=1", *command, prefix=prefix)
    assert result.assert_success().stdout.splitlines() == 2 * ["verified"]


@pytest.mark.parametrize("library", sorted(CONDA_LIBRARIES.keys() & {"mpich5", "intel"}))
def test_library_gets_a_long_irregular_mapping(mpi, tmp_path, library):
    """After an exchange of host names, all ranks would be on one node."""
    program = compile_program(ALL_COMPILERS[library], "scenarios.c", tmp_path)
    options, nodes = make_irregular_placement(tmp_path, 88)
    result = mpi.run_job(*options, program, "describe")
    assert result.assert_success().get_sorted_lines() == describe_ranks(nodes)


def test_value_capacity_grows_with_the_mapping(mpi, tmp_path):
    script = """
        call() { echo "cmd=$1" >&$PMI_FD; read -u $PMI_FD; }
        call "init pmi_version=1 long_lines=1"; call get_maxes; capacity=${REPLY##*=}
        if ((PMI_RANK == 0)); then
            call get_my_kvsname; name=${REPLY##*=}
            call "get kvsname=$name key=PMI_process_mapping"; mapping=${REPLY##*=}
            call "put kvsname=$name key=k0 value=$mapping"
        fi
        call barrier_in
        if ((PMI_RANK == 0)); then
            call "get kvsname=$name key=k0"; echo $capacity $mapping ${REPLY##*=}
        fi
        call finalize
    """
    options, _ = make_irregular_placement(tmp_path, 540)
    result = mpi.run_job(*options, "bash", "-c", script).assert_success()
    capacity, mapping, stored_mapping = result.stdout.split()
    assert (
        mapping == stored_mapping == f"(vector,(0,3,1),(1,2,1),(0,1,1){267 * ',(2,1,1),(0,1,1)'})"
    )
    assert int(capacity) == len(mapping) + 1 > 4096


GET_TOPOLOGY_FILE = """
    call() { echo "cmd=$1" >&$PMI_FD; read -u $PMI_FD; }
    call "init pmi_version=1"; call get_my_kvsname
    call "get kvsname=${REPLY##*=} key=PMI_hwloc_xmlfile"; result=${REPLY##*=}
    echo $result $(grep -sc 'type="Package"' $result)
    call finalize
"""


def test_ranks_of_a_node_share_a_topology_file(mpi):
    options = ("--local-nodes=2", "--ppn=3", "bash", "-c", GET_TOPOLOGY_FILE)
    result = mpi.run_job(*options, HWLOC_SYNTHETIC="package:5 pu:2").assert_success()
    line_counts = Counter(result.stdout.splitlines())
    assert [(line.split()[1], count) for line, count in line_counts.items()] == 2 * [("5", 3)]
    assert mpi.list_files() == []


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2, reason="requires a CPU per rank")
def test_topology_file_is_written_before_mpich_asks(mpi):
    library = CONDA_DIRECTORY / "mpich5/lib/libmpi.so.12"
    script = "until [ -s $I_MPI_SHM_FILE_PREFIX_4K/complete-topology.xml ]; do :; done"
    options = ("-n", 2, "--time-limit=20s", "--env", f"LD_PRELOAD={library}")
    mpi.run_job(*options, "sh", "-c", script).assert_success()


def test_truncated_topology_file_is_not_offered(mpi):
    prefix = mpi.make_runner_options()["prefix"]
    subprocess.run([*prefix, "mount", "-t", "tmpfs", "-osize=4k", "tmpfs", "/dev/shm"], check=True)
    options = ("-n", 2, "bash", "-c", GET_TOPOLOGY_FILE)
    result = mpi.run_job(*options, HWLOC_SYNTHETIC="package:32 pu:1").assert_success()
    assert result.stdout == 2 * "key_not_found\n"


@pytest.mark.parametrize("fence_data", ["stream", "collect"])
def test_libpmi_implements_the_interface(mpi, fence_data):
    options = ("--local-nodes=20", "--ppn=2", f"--fence-data={fence_data}")
    result = mpi.run_job(*options, *LIBPMI_CLIENT).assert_success()
    assert result.get_sorted_lines() == sorted(
        f"{rank} 0 {[rank & ~1, rank | 1]} (vector,(0,20,2))" for rank in range(40)
    )


def test_libpmi_aborts_the_job(mpi):
    mpi.run_job("-n", 2, *LIBPMI_CLIENT, "abort").assert_failure(42, "code 42: first line")


def test_libpmi_abort_reports_the_output_that_it_drops(mpi):
    result = mpi.run_job("-n", 1, *LIBPMI_CLIENT, "abort-with-stalled-pipe")
    result.assert_failure(42, "(dropped the buffered output of a stalled pipe) first line")


def test_libpmi_needs_only_libc():
    output = subprocess.check_output(["readelf", "--dynamic", LIBPMI], text=True)
    assert [line.split()[-1] for line in output.splitlines() if "(NEEDED)" in line] == [
        "[libc.so.6]"
    ]


@pytest.mark.parametrize(
    ("variables", "expected_output"),
    [({"I_MPI_PMI_LIBRARY": "/own"}, "/own\n"), ({"I_MPI_PMI": "pmix"}, "\n")],
)
def test_own_choice_of_intel_mpi_interface_is_kept(mpi, variables, expected_output):
    result = mpi.run_job("-n", 1, "sh", "-c", "echo $I_MPI_PMI_LIBRARY", **variables)
    assert result.assert_success().stdout == expected_output


def test_intel_mpi_interface_from_an_option_is_kept(mpi):
    result = mpi.run_job("-x", "I_MPI_PMI=pmix", "-n", 1, "sh", "-c", "echo $I_MPI_PMI_LIBRARY")
    assert result.assert_success().stdout == "\n"


@pytest.mark.parametrize("library", sorted(CONDA_LIBRARIES.keys() & {"intel"}))
def test_intel_mpi_uses_the_socket_if_it_cannot_open_libpmi(mpi, tmp_path, library):
    """As in a container that lacks the library."""
    program = compile_program(ALL_COMPILERS[library], "scenarios.c", tmp_path)
    options = ("--local-nodes=2", "--ppn=1")
    result = mpi.run_job(*options, program, "describe", I_MPI_PMI_LIBRARY="/missing/libpmi.so.0")
    lines = [line for line in result.assert_success().get_sorted_lines() if "rank=" in line]
    assert lines == describe_ranks([[0], [1]])
