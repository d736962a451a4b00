"""Runs the scripts of docs/recipes.md."""

import os
import re
import shlex
import subprocess

import pytest
from harness import BANYAN, wait_until
from harness.mpi import ALL_COMPILERS
from harness.paths import PROJECT_DIRECTORY

TOOL_DIRECTORY = PROJECT_DIRECTORY / "build-recipes/bin"
HEAT_OUTPUT = "{} ranks, mean {:.1f} K\n"

pytestmark = pytest.mark.release_only


def write_script(heading, directory):
    page = (PROJECT_DIRECTORY / "docs/recipes.md").read_text()
    path = directory / "recipe"
    path.write_text(re.search(rf"(?s)\n## {heading}\n\n```sh\n(.*?)```", page)[1])
    path.chmod(0o755)
    return path


def compile_example(name, directory, library="mpich"):
    compiler, *options = shlex.split(ALL_COMPILERS[library])
    source = PROJECT_DIRECTORY / f"examples/{name}.c"
    subprocess.run(
        [compiler, source, *options, "-Wall", "-Werror", "-o", directory / name], check=True
    )


def make_search_path(*directories):
    return ":".join(map(str, [BANYAN.parent, *directories, os.environ["PATH"]]))


@pytest.fixture
def start_command(banyan, mpi, tmp_path):
    def start_in_sandbox(*command, **variables):
        variables = {"PATH": make_search_path(TOOL_DIRECTORY), "HOME": str(tmp_path)} | variables
        options = mpi.make_runner_options(**variables)
        return banyan.start_command("env", "--chdir", tmp_path, *command, **options)

    return start_in_sandbox


@pytest.fixture
def run_recipe(start_command, tmp_path):
    return lambda heading, **variables: start_command(
        write_script(heading, tmp_path), **variables
    ).wait_for_exit()


def test_slurm_job(banyan, slurm, tmp_path):
    compile_example("heat", tmp_path)
    script = write_script("Slurm job", tmp_path)
    # The nodes share a machine but no user namespace, so UCX must open shared memory by name.
    ucx_variables = ["UCX_TLS=posix,self", "UCX_POSIX_USE_PROC_LINK=n"]
    command = [
        "env",
        *ucx_variables,
        f"PATH={make_search_path()}",
        "sbatch",
        "--output=log",
        script,
    ]
    banyan.start_command(
        *command, prefix=slurm.prefix, cwd=tmp_path
    ).wait_for_exit().assert_success()
    wait_until(lambda: not slurm.run_query("squeue"), "the batch job ends", timeout_s=60)
    assert (tmp_path / "log").read_text() == HEAT_OUTPUT.format(6, 281)


def test_pbs_job(run_recipe, mock_ssh, tmp_path):
    compile_example("heat", tmp_path)
    (tmp_path / "nodes").write_text("a\na\nb\nb\nc\nc\n")
    result = run_recipe(
        "PBS job",
        PBS_JOBID="1.server",
        PBS_NODEFILE=str(tmp_path / "nodes"),
        PBS_O_WORKDIR=str(tmp_path),
        PATH=make_search_path(mock_ssh.path.parent),
    )
    assert result.assert_success().stdout == HEAT_OUTPUT.format(6, 281)
    assert sorted(mock_ssh.get_contacted_hosts()) == ["a", "b", "c"]


def test_ensemble(run_recipe, tmp_path):
    compile_example("heat", tmp_path)
    expected_output = "".join(HEAT_OUTPUT.format(2, 281 + member) for member in range(3))
    assert run_recipe("Ensemble").assert_success().stdout == expected_output


def test_members_with_steps(run_recipe, tmp_path):
    compile_example("heat", tmp_path)
    steps = [(4, 281), (4, 282), (3, 291), (1, 301)]
    expected_output = "".join(HEAT_OUTPUT.format(*step) for step in steps)
    assert run_recipe("Members with several steps").assert_success().stdout == expected_output


def test_coupled_model(run_recipe, tmp_path):
    compile_example("coupled", tmp_path)
    lines = run_recipe("Coupled model").assert_success().get_sorted_lines()
    assert lines == ["./atmosphere has 4 of 6 ranks", "./ocean has 2 of 6 ranks"]


def test_ecflow_cycle(start_command, run_recipe, tmp_path):
    def run_client(*arguments):
        return start_command("ecflow_client", *arguments).wait_for_exit()

    compile_example("heat", tmp_path)
    server = start_command("ecflow_server", "--ecfinterval=1", ECF_HOST="localhost")
    wait_until(lambda: run_client("--ping").exit_status == 0, "the ecFlow server answers")
    run_client("--restart").assert_success()
    run_recipe("ecFlow cycle").assert_success()
    wait_until(
        lambda: run_client("--query", "state", "/forecast").stdout.strip() == "complete",
        "the suite is complete",
        timeout_s=60,
    )
    start_command(BANYAN, "stop", "--tree", "suite.tree").wait_for_exit().assert_success()
    run_client("--terminate=yes").assert_success()
    server.wait_for_exit()
    assert {path.name: path.read_text() for path in tmp_path.glob("2030*.log")} == {
        f"{date}.{member}.log": HEAT_OUTPUT.format(2, 281 + member)
        for date in (20300101, 20300102)
        for member in range(2)
    }


@pytest.mark.parametrize("library", ["mpich", "openmpi"])
def test_container(run_recipe, tmp_path, library):
    """The image has only this machine's /usr and /etc, so it lacks banyan."""
    compile_example("heat", tmp_path, library)
    for name in ("usr", "etc", "dev", "proc", "sys", "tmp", "var/tmp"):
        (tmp_path / "image" / name).mkdir(parents=True)
    for name in ("bin", "lib", "lib64"):
        (tmp_path / "image" / name).symlink_to(f"usr/{name}")
    result = run_recipe("Container", APPTAINER_BIND="/usr,/etc")
    assert result.assert_success().stdout == HEAT_OUTPUT.format(4, 281)


def test_ulfm(run_recipe, tmp_path):
    compile_example("shrink", tmp_path, "openmpi5")
    result = run_recipe("Surviving a death with ULFM")
    assert result.assert_success().stdout == "3 survivors\n"
    assert "continued without rank 1" in result.stderr


def test_ulfm_with_respawn(run_recipe, tmp_path):
    compile_example("respawn", tmp_path, "openmpi5")
    result = run_recipe("Replacing a dead rank with ULFM").assert_success()
    assert result.stdout == "step 0: 4 ranks add up to 6\nstep 2: 4 ranks add up to 6\n"
    assert "continued without rank 1" in result.stderr


def test_jax(run_recipe):
    result = run_recipe("JAX", JAX_PLATFORMS="cpu")
    assert "the ranks add up to 3" in result.assert_success().stdout.splitlines()
