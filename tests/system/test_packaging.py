"""An installed banyan, used from outside the checkout."""

import os
import shlex
import subprocess
from pathlib import Path

import pytest
from harness import BUILD_DIRECTORY

pytestmark = pytest.mark.release_only

PLACEMENT = ("--local-nodes", 2, "--ppn", 2)


def run_command(*command, **options):
    return subprocess.run(command, check=True, text=True, stdout=subprocess.PIPE, **options).stdout


def run_installed(banyan, prefix, *arguments):
    return banyan.start_command(prefix / "bin/banyan", "run", *arguments).wait_for_exit()


def run_main_job(banyan, prefix):
    run_installed(
        banyan, prefix, *PLACEMENT, prefix / "bin/banyan-bench", "wireup", "--pattern", "all"
    ).assert_success()


def query_pkg_config(prefix, *options):
    environment = {**os.environ, "PKG_CONFIG_PATH": prefix / "lib/pkgconfig"}
    return shlex.split(run_command("pkg-config", *options, "banyan", env=environment))


def get_python_command(prefix):
    return ("env", f"PYTHONPATH={prefix}/lib/python3/dist-packages", "/usr/bin/python3")


@pytest.fixture(scope="module")
def prefix(tmp_path_factory):
    directory = tmp_path_factory.mktemp("prefix")
    run_command("cmake", "--install", BUILD_DIRECTORY, "--prefix", directory)
    return directory


@pytest.fixture(scope="module")
def package(tmp_path_factory):
    directory = tmp_path_factory.mktemp("package")
    run_command("cpack", "--config", BUILD_DIRECTORY / "CPackConfig.cmake", "-B", directory)
    (path,) = directory.glob("banyan_*.deb")
    return path


@pytest.fixture
def examples(prefix):
    return prefix / "share/doc/banyan/examples"


def test_installation_runs_the_main_job(banyan, prefix):
    run_main_job(banyan, prefix)


def test_installed_daemon_selects_its_libpmi(banyan, prefix):
    result = run_installed(banyan, prefix, "-n", 1, "printenv", "I_MPI_PMI_LIBRARY")
    assert result.assert_success().stdout == f"{prefix}/lib/banyan/libpmi.so.0\n"
    assert (prefix / "include/banyan/pmi.h").is_file()


def test_debian_package_runs_the_main_job(banyan, package, tmp_path):
    assert "libc6" in run_command("dpkg-deb", "--field", package, "Depends")
    run_command("dpkg-deb", "--extract", package, tmp_path / "root")
    run_main_job(banyan, tmp_path / "root/usr")


def test_purging_the_debian_package_leaves_no_file(package, tmp_path):
    dpkg = ["unshare", "--map-root-user", "dpkg", f"--root={tmp_path}", "--log=/dev/null"]
    dpkg += ["--force-depends,script-chrootless,bad-path"]
    (tmp_path / "var/lib/dpkg").mkdir(parents=True)
    # The maintainer scripts must not run this machine's ldconfig.
    (tmp_path / "ldconfig").symlink_to("/bin/true")
    environment = {"PATH": f"{tmp_path}:{os.environ['PATH']}"}
    run_command(*dpkg, "--install", package, env=environment)
    run_command(*get_python_command(tmp_path / "usr"), "-c", "import banyan", env=environment)
    assert list(tmp_path.rglob("__pycache__"))
    run_command(*dpkg, "--purge", "banyan", env=environment)
    assert list(tmp_path.rglob("*banyan*")) == []


def test_cmake_package_builds_a_program(banyan, prefix, examples, tmp_path):
    (tmp_path / "CMakeLists.txt").write_text(
        "cmake_minimum_required(VERSION 3.25)\nproject(user C)\nfind_package(banyan 0.1 REQUIRED)\n"
        f"add_executable(ring {examples}/ring.c)\ntarget_link_libraries(ring banyan::banyan)\n"
    )
    run_command("cmake", "-B", "build", f"-DCMAKE_PREFIX_PATH={prefix}", cwd=tmp_path)
    run_command("cmake", "--build", "build", cwd=tmp_path)
    result = run_installed(banyan, prefix, *PLACEMENT, tmp_path / "build/ring")
    assert result.stdout.count("greets") == 4


def test_fortran_example_builds_with_pkg_config(banyan, prefix, examples, tmp_path):
    module = query_pkg_config(prefix, "--variable=fortran_module")
    libraries = query_pkg_config(prefix, "--libs")
    run_command(
        "gfortran",
        "-std=f2018",
        "-Wall",
        "-Werror",
        *module,
        examples / "mean.f90",
        *libraries,
        cwd=tmp_path,
    )
    result = run_installed(banyan, prefix, *PLACEMENT, tmp_path / "a.out")
    result.assert_success()
    assert result.stdout == "mean 281.5\n"


def test_python_example(banyan, prefix, examples):
    result = run_installed(
        banyan, prefix, *PLACEMENT, *get_python_command(prefix), examples / "mean.py"
    )
    result.assert_success()
    assert result.stdout == "mean 281.5\n"


def test_python_package_covers_the_api(banyan, prefix):
    program = Path(__file__).parent / "programs/python_api.py"
    result = run_installed(
        banyan, prefix, "--local-nodes", 3, "--ppn", 1, *get_python_command(prefix), program
    )
    assert result.stdout == "survivors [0, 1]\n" * 2, result.stderr


@pytest.mark.parametrize("command", ["banyan", "mpiexec.banyan", "srun.banyan"])
def test_manual_page_names_the_options(prefix, command):
    page = (prefix / f"share/man/man1/{command}.1").read_text()
    assert '.TH "BANYAN" "1"' in page
    assert "launch-timeout" in page
    assert "#placement" not in page


@pytest.mark.parametrize(
    ("words", "expected"), [(["ag"], "agent"), (["run", "--launch-t"], "--launch-timeout")]
)
def test_bash_completion(prefix, words, expected):
    script = 'source "$0"; COMP_WORDS=("$@"); COMP_CWORD=$(($# - 1)); _banyan "$1" "${!#}"'
    output = run_command(
        "bash",
        "-c",
        script + '; echo "${COMPREPLY[*]}"',
        prefix / "share/bash-completion/completions/banyan",
        prefix / "bin/banyan",
        *words,
    )
    assert output.strip() == expected
