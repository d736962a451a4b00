"""What a PMIx client gets besides fences: direct gets, events, logs and the job's keys."""

import os
import re

import pytest
from harness import BUILD_DIRECTORY
from harness.mpi import CONDA_DIRECTORY, make_topology_variables

# libpmix leaks memory.
CLIENT = ("env", "ASAN_OPTIONS=detect_leaks=0", BUILD_DIRECTORY / "tests/programs/pmix_services")
TWO_BY_TWO = ("--local-nodes=2", "--ppn=2")
MEBIBYTE = 1 << 20
# With more than 16 nodes, a stream leaves values on their owners.
STREAMED_JOB = ("--local-nodes=40", "--ppn=1", "--fence-data=stream")

pytestmark = pytest.mark.usefixtures("each_pmix_client")


@pytest.fixture(params=["system", "openmpi5"])
def client(request):
    """CLIENT with the system's OpenPMIx or with release 5."""
    if request.param == "system":
        return CLIENT
    return ("env", f"LD_LIBRARY_PATH={CONDA_DIRECTORY / request.param}/lib", *CLIENT)


def test_get_without_a_fence_waits_for_the_key(mpi):
    result = mpi.run_job(*TWO_BY_TWO, *CLIENT, "without-fence").assert_success()
    assert result.stdout == "first=1\nt=2\nabsent=NOT-FOUND\n"


def test_get_waits_for_a_node_without_a_client(mpi):
    script = '[ $BANYAN_RANK = 0 ] || sleep 0.5; exec "$@" without-fence'
    result = mpi.run_job("--local-nodes=2", "--ppn=1", "sh", "-c", script, "sh", *CLIENT)
    assert result.assert_success().stdout == "first=1\nt=2\nabsent=NOT-FOUND\n"


def test_committed_data_outlives_the_ranks_of_its_node(mpi):
    assert mpi.run_job(*TWO_BY_TWO, *CLIENT, "after-exit").assert_success().stdout == "second=2\n"


def test_fenced_data_is_readable_after_all_other_ranks_exit(mpi):
    assert mpi.run_job(*TWO_BY_TWO, *CLIENT, "last-client").assert_success().stdout == "number=1\n"


@pytest.mark.parametrize("placement", [TWO_BY_TWO, ("--local-nodes=3", "--ppn=86"), STREAMED_JOB])
def test_get_honours_its_directives(mpi, client, placement):
    result = mpi.run_job(*placement, *client, "directives").assert_success()
    lines = result.stdout.replace("PMIX_ERR_", "").splitlines()
    assert lines == ["number=1", "absent=TIMEOUT", "number=2", "late=3"]


def test_refresh_returns_replaced_values_of_local_and_remote_ranks(mpi, client):
    result = mpi.run_job(*TWO_BY_TWO, *client, "refresh").assert_success()
    assert result.stdout.split() == [f"number={number}" for number in (11, 12, 13, 21, 22, 23)]


def test_concurrent_large_responses_stay_intact(mpi):
    """With several pending gets, a client of OpenPMIx 5.0.8 reads memory that it has freed."""
    result = mpi.run_job(*TWO_BY_TWO, *CLIENT, "concurrent").assert_success()
    assert result.stdout == 4 * "verified\n"


def test_replaced_values_of_a_node_may_exceed_the_value_limit(mpi, client):
    result = mpi.run_job(*TWO_BY_TWO, *client, "large", 9 * MEBIBYTE).assert_success()
    assert result.get_sorted_lines() == [f"large={9 * MEBIBYTE} times {letter}" for letter in "ab"]


def test_data_of_a_rank_past_the_value_limit_ends_the_job(mpi):
    result = mpi.run_job(*TWO_BY_TWO, *CLIENT, "large", 16 * MEBIBYTE)
    result.assert_failure(1, "bytes of PMIx data, but the limit is 16 MiB")
    assert result.stdout == ""


def test_event_reaches_nodes_whose_clients_start_later(mpi, client, tmp_path):
    wait_script = 'until [ -e "$GATE_PATH" ]; do sleep 0.05; done; sleep 0.5'
    script = f'[ $BANYAN_RANK -lt 4 ] || {{ {wait_script}; }}; exec "$@" event'
    options = ("--local-nodes=3", "--ppn=2", f"--env=GATE_PATH={tmp_path}/gate")
    result = mpi.run_job(*options, "sh", "-c", script, "sh", *client)
    expected_lines = [f"{rank} from 0: hello" for rank in range(1, 6)]
    assert result.assert_success().get_sorted_lines() == expected_lines


@pytest.mark.uses_threads
def test_event_that_races_with_registrations_arrives_once(mpi, client):
    script = '[ $BANYAN_RANK -lt 4 ] || sleep 0.5; exec "$@" unordered-event'
    result = mpi.run_job("--local-nodes=3", "--ppn=2", "sh", "-c", script, "sh", *client)
    expected_lines = [f"{rank} from 0: hello" for rank in range(1, 6)]
    assert result.assert_success().get_sorted_lines() == expected_lines


def test_log_entries_become_the_output_of_the_rank(mpi, client):
    result = mpi.run_job(*TWO_BY_TWO, "--label", *client, "log").assert_success()
    assert (result.stdout, result.stderr) == ("3: to stdout\n", "3: to stderr\n")


def test_log_is_refused_if_the_rank_writes_its_own_file(mpi, tmp_path):
    mpi.run_job("-n", 1, f"--output={tmp_path}/%t", *CLIENT, "log").assert_success()
    assert (tmp_path / "0").read_text() == "refused\n"


@pytest.mark.parametrize("node_count", [1, 2])
@pytest.mark.parametrize("service", ["death", "unordered-death"])
def test_survivors_get_an_event_and_failed_fences(mpi, client, node_count, service):
    options = (f"--local-nodes={node_count}", "-n", 4, "--on-failure=continue")
    result = mpi.run_job(*options, *client, service).assert_failure(3, "rank 1")
    assert result.get_sorted_lines() == ["0 from 1: ", "2 from 1: ", "3 from 1: ", "survivor=3"]


def test_ranks_of_one_job_can_connect(mpi):
    assert mpi.run_job(*TWO_BY_TWO, *CLIENT, "connect").assert_success().stdout == 4 * "connected\n"


@pytest.mark.parametrize("client", ["openmpi5"], indirect=True)
def test_peers_of_another_node_are_resolved_in_a_large_job(mpi, client):
    result = mpi.run_job("--spawn=local", "--hosts=a,b,c", "--ppn=86", *client, "peers")
    assert result.assert_success().stdout == "86 peers from 86\n"


def read_keys(mpi, *options, **variables):
    result = mpi.run_job(*options, *CLIENT, "keys", **variables).assert_success()
    return dict(line.split("=", 1) for line in result.stdout.splitlines())


@pytest.mark.parametrize("node_size", [2, 86])
def test_job_keys(mpi, tmp_path, node_size):
    keys = read_keys(
        mpi, "--spawn=local", "--hosts=a,b,c", f"--ppn={node_size}", "--wdir", tmp_path
    )
    assert re.fullmatch("[0-9a-f]{16}-[0-9a-f]{16}", keys.pop("pmix.cred"))
    assert re.fullmatch(f"/dev/shm/.*/{3 * node_size - 1}", keys.pop("pmix.pdir"))
    assert keys == {
        "pmix.nlist": "a,b,c",
        "pmix.anlmap": f"(vector,(0,3,{node_size}))",
        "pmix.lprocs": f"{node_size} elements",
        "pmix.wdir": str(tmp_path),
        "pmix.app.argv": " ".join(map(str, [*CLIENT, "keys"])),
        "pmix.offset": "0",
        "pmix.locstr": "",
        "pmix.cpuset": "NOT-FOUND",
        "pmix.pkgrank": "NOT-FOUND",
        "pmix.reinc": "0",
    }


@pytest.mark.parametrize("has_one_socket", [True, False])
def test_keys_of_a_bound_rank(mpi, has_one_socket):
    keys = read_keys(mpi, "-n", 2, "--bind-to=core", **make_topology_variables(has_one_socket))
    cpu = sorted(os.sched_getaffinity(0))[1]
    assert keys["pmix.cpuset"] == str(cpu)
    assert f"SK{0 if has_one_socket else cpu}:" in keys["pmix.locstr"]
    assert keys["pmix.pkgrank"] == ("1" if has_one_socket else "0")
