"""Names, connections and spawns of real MPI programs."""

import pytest
from harness import ResidentTree
from harness.mpi import ALL_COMPILERS, compile_program

TIMEOUT_S = 120
OPEN_MPI_LIBRARIES = sorted(name for name in ALL_COMPILERS if name.startswith("openmpi"))
# conda-forge's Open MPI 4.1 has its own PMIx 3.2, and so always uses libpmix's client.
CLIENTS = [(name, "auto") for name in OPEN_MPI_LIBRARIES] + [("openmpi5", "system")]
# smcuda in that build crashes if a message arrives during MPI_Init.
VARIABLES = {"OMPI_MCA_btl": "^smcuda,openib,ofi,uct", "OMPI_MCA_pml": "ob1"}
OFI_OPTIONS = ["-x", "MPIR_CVAR_CH4_NETMOD=ofi", "-x", "FI_PROVIDER=tcp"]

with_each_client = pytest.mark.parametrize(("program", "client"), CLIENTS, indirect=["program"])
with_open_mpi_5 = pytest.mark.parametrize(
    ("program", "client"), [("openmpi5", "auto")], indirect=["program"]
)
with_mpich_5 = pytest.mark.parametrize(
    ("program", "client"), [("mpich5", "auto")], indirect=["program"]
)


@pytest.fixture(scope="session")
def program(request, tmp_path_factory):
    directory = tmp_path_factory.mktemp("mpi")
    return compile_program(ALL_COMPILERS[request.param], "dynamic.c", directory)


@pytest.fixture
def tree(banyan, mpi, tmp_path):
    options = mpi.make_runner_options(**VARIABLES)
    with ResidentTree(banyan, tmp_path, "--local-nodes=4", "--ppn=2", **options) as tree:
        yield tree


@pytest.fixture
def start_job(tree, program, client):
    def start(options, *arguments):
        return tree.start_command("run", f"--pmix-client={client}", *options, program, *arguments)

    return start


def describe_side(role, size, remote_size):
    total = sum(range(size + remote_size))
    return [f"{role} {rank}: remote_size={remote_size} sum={total}" for rank in range(size)]


def get_lines(job):
    return job.wait_for_exit(TIMEOUT_S).assert_success().get_sorted_lines()


def start_server(start_job, options, *arguments):
    server = start_job(options, "server", *arguments)
    server.wait_for_output("published", timeout_s=TIMEOUT_S)
    return server


@with_each_client
def test_concurrent_clients_connect_to_one_server(start_job):
    server = start_server(start_job, ["-n", 3], 3)
    clients = {size: start_job(["-n", size], "client") for size in (1, 2, 3)}
    server_lines = ["published"]
    for size, client in clients.items():
        assert get_lines(client) == describe_side("client", size, 3)
        server_lines += describe_side("server", 3, size)
    assert get_lines(server) == sorted(server_lines)
    assert get_lines(start_job(["-n", 1], "missing-name")) == []


@with_mpich_5
def test_mpich_finds_a_port_by_its_name(start_job):
    options = ["-n", 2, *OFI_OPTIONS]
    server = start_server(start_job, options, 1)
    assert get_lines(start_job(options, "client")) == describe_side("client", 2, 2)
    assert get_lines(server) == ["published", *describe_side("server", 2, 2)]
    assert get_lines(start_job(options, "missing-name")) == []


@with_open_mpi_5
def test_members_of_an_ensemble_connect_to_a_server(start_job):
    server = start_server(start_job, ["-n", 1], 3)
    members = start_job(["--members=3", "-n", 6], "client")
    assert sum(line.endswith("remote_size=1 sum=3") for line in get_lines(members)) == 6
    assert get_lines(server) == ["published", *3 * describe_side("server", 1, 2)]


@with_each_client
def test_jobs_join_over_a_socket(start_job):
    listener = start_job(["-n", 1], "join", "socket", "listen")
    listener.wait_for_output("listening", timeout_s=TIMEOUT_S)
    assert get_lines(start_job(["-n", 1], "join", "socket")) == describe_side("joined", 1, 1)
    assert get_lines(listener) == [*describe_side("joined", 1, 1), "listening"]


@with_each_client
def test_death_ends_a_connected_job(start_job):
    server = start_server(start_job, ["-n", 2], 1, "stay")
    client = start_job(["-n", 2], "client", "stay")
    for job in (server, client):
        job.wait_for_output("remote_size", count=2, timeout_s=TIMEOUT_S)
    client.process.terminate()
    server.wait_for_exit(TIMEOUT_S).assert_failure(1, "to which this job is connected, died")
    client.wait_for_exit(TIMEOUT_S)


@with_each_client
def test_loss_of_the_servers_node_during_a_connection_ends_the_client(start_job):
    server = start_server(start_job, ["-n", 2], 1)
    client = start_job(["-n", 2], "client", "late")
    client.wait_for_output("late", timeout_s=TIMEOUT_S)
    server.find_daemon(0).kill()
    server.wait_for_exit(TIMEOUT_S).assert_failure(125, "lost")
    result = client.wait_for_exit(TIMEOUT_S)
    assert result.exit_status != 0
    assert "which already ended" in result.stderr or "aborted the job" in result.stderr


@pytest.mark.known_issue
@pytest.mark.xfail(reason="Open MPI 5 aborts when a TCP socket is reset")
@with_open_mpi_5
def test_death_between_a_disconnection_and_finalization_ends_no_other_job(start_job):
    server = start_server(start_job, ["-n", 2], 2)
    client = start_job(["-n", 2], "client", "early_crash")
    assert client.wait_for_exit(TIMEOUT_S).exit_status == 137
    start_job(["-n", 2], "client").wait_for_exit(TIMEOUT_S)
    server.wait_for_exit(TIMEOUT_S).assert_success()


@with_open_mpi_5
def test_death_after_a_disconnection_ends_no_other_job(start_job):
    server = start_server(start_job, ["-n", 2], 2)
    # With `auto`, the first crash ends the other rank inside MPI_Finalize. That resets its sockets,
    # and Open MPI 5 then aborts the server.
    client = start_job(["--on-failure=continue", "-n", 2], "client", "crash")
    assert client.wait_for_exit(TIMEOUT_S).exit_status == 137
    assert get_lines(start_job(["-n", 2], "client")) == describe_side("client", 2, 2)
    server.wait_for_exit(TIMEOUT_S).assert_success()


@with_mpich_5
def test_death_of_a_disconnected_mpich_client_ends_no_other_job(start_job):
    """The client sends the same PMI requests as one that dies while it is connected."""
    options = ["-n", 1, *OFI_OPTIONS]
    server = start_server(start_job, options, 2)
    assert start_job(options, "client", "early_crash").wait_for_exit(TIMEOUT_S).exit_status == 137
    assert get_lines(start_job(options, "client")) == describe_side("client", 1, 1)
    server.wait_for_exit(TIMEOUT_S).assert_success()


def run_cold_job(mpi, client, *arguments):
    mpi.pmix_client = client
    return mpi.start_job("--local-nodes=3", "--ppn=2", "--universe-size=6", *arguments, **VARIABLES)


@with_each_client
def test_spawned_children_reuse_the_free_slots(mpi, program, client):
    job = run_cold_job(mpi, client, "-n", 3, program, "spawn", 3, 2)
    round_lines = describe_side("parent", 3, 3) + describe_side("child", 3, 3)
    assert get_lines(job) == sorted(2 * round_lines)
    assert mpi.list_files() == []


@with_each_client
def test_spawn_of_two_programs(mpi, program, client, tmp_path):
    (directory := tmp_path / "other").mkdir()
    job = run_cold_job(
        mpi, client, "-n", 2, "--wdir", tmp_path, program, "spawn-multiple", directory
    )
    assert get_lines(job) == [
        *describe_side("child", 3, 2),
        *describe_side("parent", 2, 3),
        f"program 0: application=0 universe=6 argument=a b directory={tmp_path}",
        f"program 1: application=1 universe=6 argument=100% directory={directory}",
        f"program 2: application=1 universe=6 argument=100% directory={directory}",
    ]


@with_each_client
def test_siblings_communicate_without_a_connection(mpi, program, client):
    assert get_lines(run_cold_job(mpi, client, "-n", 1, program, "siblings", "parent")) == [
        "first 0: remote_size=1 sum=3",
        "parent 0: remote_size=1 sum=3",
        "second 0: remote_size=2 sum=3",
    ]


@with_each_client
def test_failed_spawn_leaves_no_rank_waiting(mpi, program, client, request):
    job = run_cold_job(mpi, client, "-n", 2, program, "spawn-error", "/missing", 1)
    result = job.wait_for_exit(TIMEOUT_S)
    assert "/missing" in result.stderr
    if request.node.callspec.params["program"] == "openmpi5":
        assert result.assert_success().stdout == 2 * "spawn failed\n"
    else:
        assert result.exit_status == 1
        assert "Open MPI 4 would tell only one" in result.stderr
