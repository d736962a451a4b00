"""--broadcast: ranks run private copies of the program and its libraries."""

import json
import os
import random
import shlex
import signal
import subprocess
from pathlib import Path

import pytest
from harness import BANYAN_BENCH, IS_SANITIZER_BUILD, wait_until
from harness.resident_tree import ResidentTree

LIBRARY_SOURCE = "int get_answer(void) { return 42; }"
PROGRAM_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <unistd.h>
int get_answer(void);
int main(void) {
  char executable[4096] = {0};
  Dl_info library, system_library;
  if (readlink("/proc/self/exe", executable, sizeof executable - 1) < 0) return 1;
  dladdr(dlsym(RTLD_DEFAULT, "get_answer"), &library);
  dladdr(dlsym(RTLD_DEFAULT, "puts"), &system_library);
  printf("%d|%s|%s|%s\n", get_answer(), executable, library.dli_fname, system_library.dli_fname);
}
"""


@pytest.fixture(scope="module")
def program(tmp_path_factory):
    directory = tmp_path_factory.mktemp("with blank")
    command = ("cc", "-x", "c", "-", "-x", "none", "-o")
    library = ("libanswer.so", "-shared", "-fPIC")
    executable = ("model", "-L.", "-lanswer", f"-Wl,--enable-new-dtags,-rpath,{directory}")
    for options, source in ((library, LIBRARY_SOURCE), (executable, PROGRAM_SOURCE)):
        subprocess.run([*command, *options], input=source, text=True, cwd=directory, check=True)
    with (directory / "model").open("ab") as file:
        file.write(random.randbytes(11 << 20))  # more parts than a node requests at once
    return directory / "model"


def get_private_directories(output):
    """Checks the lines of `program`."""
    directories = set()
    for line in output.splitlines():
        answer, executable, library, system_library = line.split("|")
        directory = Path(executable).parents[2]
        assert answer == "42"
        assert directory.name.startswith("banyan-broadcast-")
        assert Path(library).is_relative_to(directory)
        assert not Path(system_library).is_relative_to(directory)
        directories.add(directory)
    return directories


@pytest.mark.parametrize(("node_count", "fence_data"), [(1, "auto"), (20, "stream")])
def test_each_node_runs_its_own_copy_until_the_job_ends(banyan, program, node_count, fence_data):
    options = (f"--local-nodes={node_count}", "--ppn=2", f"--fence-data={fence_data}")
    output = banyan.run_job(*options, "--broadcast", program).assert_success().stdout
    assert len(output.splitlines()) == 2 * node_count
    directories = get_private_directories(output)
    assert len(directories) == node_count
    assert not any(directory.exists() for directory in directories)


def make_daemon_options(tmp_path, setup_script):
    """Returns options for ssh launches that run setup_script in a private mount namespace."""
    ssh = tmp_path / "ssh"
    ssh.write_text(
        "#!/bin/bash\nwhile [[ $1 != 127.0.0.? ]]; do shift; done; shift\n"
        f"exec unshare --map-root-user --mount bash -ec {shlex.quote(setup_script + '; eval $0')} "
        '"$*"\n'
    )
    ssh.chmod(0o755)
    return ("--hosts=127.0.0.2,127.0.0.3", "--ppn=1", "--spawn=ssh", f"--ssh-command={ssh}")


@pytest.mark.parametrize("node_file", ["missing", "different"])
def test_nodes_get_the_file_of_the_launch_host(banyan, program, tmp_path, node_file):
    setup_script = f"mount -t tmpfs tmpfs '{program.parent}'"
    if node_file == "different":
        setup_script += f"; truncate --size={program.stat().st_size} '{program}'"
    result = banyan.run_job(*make_daemon_options(tmp_path, setup_script), "--broadcast", program)
    assert len(get_private_directories(result.assert_success().stdout)) == 2


@pytest.mark.parametrize("node_file", ["missing", "identical", "different", "earlier", "invalid"])
@pytest.mark.parametrize("is_relative", [False, True])
def test_rpath_loads_only_the_library_of_the_launch_host(
    banyan, program, tmp_path, node_file, is_relative
):
    first, second = tmp_path / "first", tmp_path / "second"
    first.mkdir()
    second.mkdir()
    library = program.parent / "libanswer.so"
    (second / library.name).write_bytes(library.read_bytes())
    rpath = "first:second" if is_relative else f"{first}:{second}"
    command = ["cc", "-xc", "-", "-Lsecond", "-lanswer", f"-Wl,--disable-new-dtags,-rpath,{rpath}"]
    subprocess.run(command, input=PROGRAM_SOURCE, text=True, cwd=tmp_path, check=True)
    path = (first if node_file == "earlier" else second) / library.name
    setup_script = f"mount -t tmpfs tmpfs {path.parent}"
    if node_file not in ("missing", "invalid"):
        setup_script += f"; cp '{library}' {path}"
    is_usable = node_file in ("missing", "identical")
    if not is_usable:
        setup_script += f"; echo >>{path}"
    options = make_daemon_options(tmp_path, setup_script)
    result = banyan.run_job(*options, "--broadcast", "--wdir", tmp_path, "./a.out")
    if is_usable:
        assert [line[:3] for line in result.assert_success().get_sorted_lines()] == 2 * ["42|"]
    else:
        result.assert_failure(
            125, "ldd cannot load" if node_file == "invalid" else f"'{path}' differs"
        )
        assert result.stdout == ""


def test_file_that_changes_during_the_launch_starts_no_rank(banyan, tmp_path):
    script = tmp_path / "script"
    script.write_text("#!/bin/sh\necho first\n")
    script.chmod(0o755)
    options = make_daemon_options(tmp_path, f"sed -i s/first/other/ {script}")
    result = banyan.run_job(*options, "--broadcast", script)
    result.assert_failure(125, "wrong checksum")
    assert result.stdout == ""


def test_directory_is_private_and_ends_with_a_killed_daemon(banyan):
    script = "echo $BANYAN_DAEMON_PID $(readlink /proc/$$/exe); exec sleep 60"
    job = banyan.start_job("--local-nodes=2", "-n", 1, "--broadcast", "sh", "-c", script)
    job.wait_for_output("\n")
    daemon_pid, executable = job.read_stdout().split()
    directory = Path(executable).parents[2]
    assert directory.name.startswith("banyan-broadcast-")
    assert directory.stat().st_mode & 0o777 == 0o700
    os.kill(int(daemon_pid), signal.SIGKILL)
    assert job.wait_for_exit().exit_status == 125
    wait_until(lambda: not directory.exists(), "the removal of the directory")


def test_each_program_of_a_job_gets_its_files(banyan, program):
    programs = ("-n", 1, program, ":", "-n", 1, "echo", "text", ":", "-n", 1, program)
    result = banyan.run_job("--local-nodes=2", "--ppn=2", "--broadcast", *programs)
    *lines, text = result.assert_success().get_sorted_lines()
    assert text == "text"
    assert len(get_private_directories("\n".join(lines))) == 2


def test_later_fences_exchange_the_values_of_ranks(banyan):
    options = ("--local-nodes=20", "--ppn=2", "--fence-data=stream", "--broadcast")
    banyan.run_job(*options, BANYAN_BENCH, "wireup", "--pattern=all").assert_success()


@pytest.mark.skipif(IS_SANITIZER_BUILD, reason="a sanitizer adds to the daemon's memory")
def test_peak_memory_of_a_rank_excludes_the_files(banyan, tmp_path):
    program, report_path = tmp_path / "true", tmp_path / "report.json"
    program.write_bytes(Path("/bin/true").read_bytes() + bytes(128 << 20))
    program.chmod(0o755)
    options = ("--local-nodes=4", "--ppn=1", "--report", report_path, "--broadcast")
    banyan.run_job(*options, program).assert_success()
    largest_rank = json.loads(report_path.read_text())["largest_ranks"][0]
    assert largest_rank["peak_memory_bytes"] < 100 << 20


def test_files_past_the_store_limit_fail_the_launch(banyan, program):
    result = banyan.run_job("--local-nodes=2", "--store-limit=2M", "--broadcast", program)
    result.assert_failure(125, "the files exceed --store-limit")


def test_missing_program_is_reported(banyan, tmp_path):
    banyan.run_job("-n", 1, "--broadcast", tmp_path / "missing").assert_failure(127, "launch host")


def test_resident_tree_removes_the_copies_of_each_job(banyan, program, tmp_path):
    with ResidentTree(banyan, tmp_path, "--local-nodes", 3, "--ppn", 1) as tree:
        output = tree.run_command("run", "--broadcast", program).assert_success().stdout
        directories = get_private_directories(output)
        assert len(directories) == 3
        assert not any(directory.exists() for directory in directories)
