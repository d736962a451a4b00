"""--framework, with conda-forge's PyTorch and JAX."""

import sys

import pytest
from harness.mpi import ALL_COMPILERS, compile_program, describe_ranks
from harness.paths import PROJECT_DIRECTORY

TORCH_PYTHON = PROJECT_DIRECTORY / "build-torch/bin/python3"
JAX_PYTHON = PROJECT_DIRECTORY / "build-recipes/bin/python3"
ENSEMBLE_OPTIONS = ("--local-nodes=2", "--ppn=3", "--members=2", "--distribution=cyclic")
MEET_AT_RANK_0 = """
import os, socket, time
address = os.environ["MASTER_ADDR"], int(os.environ["MASTER_PORT"])
names = "RANK WORLD_SIZE LOCAL_RANK LOCAL_WORLD_SIZE GROUP_RANK GROUP_WORLD_SIZE".split()
line = " ".join(os.environ[name] for name in names)
if os.environ["RANK"] == "0":
    server = socket.create_server(("", address[1]))
    lines = [server.accept()[0].recv(99).decode() for _ in range(int(os.environ["WORLD_SIZE"]) - 1)]
    print(line, *sorted(lines), sep=", ")
else:
    while (client := socket.socket()).connect_ex(address):
        time.sleep(0.01)
    client.send(line.encode())
"""


def test_ranks_of_other_hosts_reach_rank_0(banyan, mock_ssh, network):
    options = (*mock_ssh.get_options("a,b"), "--ppn=2", "--framework=torch")
    result = banyan.run_job(
        *(*options, sys.executable, "-c", MEET_AT_RANK_0),
        prefix=network.launch_host.prefix,
        environment={"MASTER_ADDR": "stale", "RANK": "9"},
    )
    assert result.assert_success().stdout == "0 4 0 2 0 2, 1 4 1 2 0 2, 2 4 0 2 1 2, 3 4 1 2 1 2\n"


def test_members_of_one_node_have_different_ports(mpi, tmp_path):
    script = (
        f"cd {tmp_path}; mkdir $MASTER_PORT && until [ $(ls -d [0-9]* | wc -l) = 8 ]; do :; done"
    )
    options = ("-n", 8, "--members=8", "--framework=torch", "--time-limit=20s")
    mpi.run_job(*options, "sh", "-c", script).assert_success()


def test_option_overrides_a_variable(mpi):
    options = ("-n", 1, "--framework=torch", "-x", "MASTER_PORT=29500")
    result = mpi.run_job(*options, "sh", "-c", "echo $MASTER_ADDR $MASTER_PORT")
    assert result.assert_success().stdout == "127.0.0.1 29500\n"


@pytest.mark.release_only
def test_torch_members_reduce_separately(mpi):
    script = """
import os, torch, torch.distributed as distributed
distributed.init_process_group("gloo")
total = torch.tensor(distributed.get_rank() + 10 * int(os.environ["BANYAN_MEMBER_INDEX"]))
distributed.all_reduce(total)
os.write(1, b"%d\\n" % total)
distributed.destroy_process_group()
"""
    result = mpi.run_job(*ENSEMBLE_OPTIONS, "--framework=torch", TORCH_PYTHON, "-c", script)
    assert result.assert_success().get_sorted_lines() == 3 * ["3"] + 3 * ["33"]


@pytest.mark.release_only
def test_jax_members_gather_separately(mpi):
    script = """
import os, jax
from jax.experimental.multihost_utils import process_allgather
jax.distributed.initialize()
value = jax.process_index() + 10 * int(os.environ["BANYAN_MEMBER_INDEX"])
os.write(2, b"total %d\\n" % process_allgather(jax.numpy.array(value)).sum())
"""
    options = ("-n", 4, "--members=2", "--framework=jax")
    result = mpi.run_job(*options, JAX_PYTHON, "-c", script, JAX_PLATFORMS="cpu").assert_success()
    lines = sorted(line for line in result.stderr.splitlines() if line.startswith("total"))
    assert lines == 2 * ["total 1"] + 2 * ["total 21"]


@pytest.mark.parametrize("library", [name for name in ALL_COMPILERS if name.startswith("openmpi")])
def test_variables_of_jax_do_not_disturb_open_mpi(mpi, tmp_path, library):
    program = compile_program(ALL_COMPILERS[library], "scenarios.c", tmp_path)
    result = mpi.run_job("--local-nodes=2", "--ppn=1", "--framework=jax", program, "describe")
    assert result.assert_success().get_sorted_lines() == describe_ranks([[0], [1]])
