"""Output that is still on its way when a rank ends: in a filter, or in a runtime's buffer."""

import gzip
import os
import random
import signal
import subprocess
import sys
import time

import psutil
import pytest
from harness import ResidentTree, wait_until
from harness.mpi import COMPILERS, compile_program

NUMBERS = "".join(f"{number}\n" for number in range(1, 1001))
# Each outlasts the grace period of other descendants, and compresses NUMBERS to result.RANK.gz.
FILTER_SCRIPTS = {
    "substitution": "seq 1000 > >(sleep 1.5; gzip >$RESULT)",
    "chain": "exec > >(cat > >(sleep 1.5; gzip >$RESULT)); seq 1000",
    "fifo": "mkfifo $$; (sh -c 'sleep 1.5; gzip' <$$ >$$.gz; sleep 0.2; mv $$.gz $RESULT) &"
    "seq 1000 >$$",
    "renamed": "seq 1000 > >(exec env -i setsid sh -c 'sleep 1.5; gzip' >$RESULT)",
    "closed_stdin": "seq 1000 > >(text=$(cat); exec <&- >$RESULT; sleep 1.5; gzip <<<$text)",
    "reused_stdin": "seq 1000 > >(text=$(cat); exec 0>$$.gz &>/dev/null; sleep 1.5;"
    "gzip <<<$text >$RESULT)",
}
# perl buffers its stdout unless that is a terminal.
PRINT_AND_DIE = ("perl", "-e", r'print "line\n"; kill 9, $$')


def read_compressed_text(path):
    return gzip.decompress(path.read_bytes()).decode()


def test_filters_finish_after_their_ranks(banyan, tmp_path):
    jobs = {}
    for name, script in FILTER_SCRIPTS.items():
        for mode, options in {"pipes": [], "files": ["--output", "log.%t"]}.items():
            directory = tmp_path / f"{name}-{mode}"
            directory.mkdir()
            command = ["bash", "-c", f"RESULT=result.$BANYAN_RANK.gz; {script}"]
            jobs[directory] = banyan.start_job("-n", 2, *options, *command, cwd=directory)
    for directory, job in jobs.items():
        assert job.wait_for_exit(20).assert_success().stderr == ""
        for rank in range(2):
            assert (
                gzip.decompress((directory / f"result.{rank}.gz").read_bytes()).decode() == NUMBERS
            )


@pytest.mark.parametrize("options", [[], ["--unbuffered"]])
def test_filter_that_has_closed_stdin_still_writes_stdout(banyan, options):
    script = 'exec > >(text=$(tac); exec <&-; sleep 1.5; echo "$text"); seq 1000 -1 1'
    result = banyan.run_job(*options, "bash", "-c", script).assert_success()
    assert (result.stdout, result.stderr) == (NUMBERS, "")


# The child reads the rank's line from the master, and prints it after the grace period.
TERMINAL_FILTER = """
import os, time
master, slave = os.openpty()
if os.fork() == 0:
    os.close(slave)
    line = os.read(master, 100)
    time.sleep(1.5)
    print(line.decode().strip())
else:
    os.write(slave, b"line")
"""


@pytest.mark.parametrize("options", [[], ["--unbuffered"]])
def test_filter_that_reads_a_terminal_finishes(banyan, options):
    result = banyan.run_job(*options, sys.executable, "-c", TERMINAL_FILTER).assert_success()
    assert (result.stdout, result.stderr) == ("line\n", "")


@pytest.mark.parametrize(
    ("options", "script"),
    [
        (["--output", "log.%t"], "echo > >(read; exec sleep 600 <&-)"),
        ([], "echo > >(read; exec sleep 600 <&- &>result)"),
    ],
)
def test_filter_with_closed_stdin_fails_the_job_at_the_timeout(banyan, tmp_path, options, script):
    result = banyan.run_job(*options, "--filter-timeout", 1.2, "bash", "-c", script, cwd=tmp_path)
    result.assert_failure(125, "'sleep'", "--filter-timeout")


def test_filter_of_a_detached_job_finishes_beside_another_job(banyan, tmp_path):
    with ResidentTree(banyan, tmp_path, "--local-nodes", 1, "--ppn", 2) as tree:
        tree.start_detached_job("-n", 1, "sleep", 600)
        command = ["bash", "-c", "exec > >(sleep 1.5; gzip); seq 1000"]
        job_id = tree.start_detached_job("-n", 1, "--output", "log.%t", *command)
        tree.run_command("wait", job_id).assert_success()
    assert gzip.decompress((tmp_path / "log.0").read_bytes()).decode() == NUMBERS


def test_filter_timeout_fails_the_job_without_ending_other_ranks(banyan):
    script = "if [ $BANYAN_RANK = 1 ]; then echo > >(exec sleep 600); else sleep 1; echo end; fi"
    result = banyan.run_job("--local-nodes", 2, "--filter-timeout", 0.3, "bash", "-c", script)
    result.assert_failure(125, "rank 1", "'sleep'", "--filter-timeout")
    assert result.stdout == "end\n"


def test_slow_reader_does_not_count_against_the_filter_timeout(banyan):
    command = ["bash", "-c", "echo 2000000 > >(xargs seq)"]
    job = banyan.start_job("--filter-timeout", 2, *command, stdout=subprocess.PIPE)
    time.sleep(3)
    assert job.process.communicate(timeout=60)[0].count(b"\n") == 2000000
    job.wait_for_exit().assert_success()


@pytest.mark.parametrize(
    "options", [[], ["--unbuffered"], ["--output", "log.%t"], ["--output", "none"]], ids=str
)
def test_job_waits_for_a_descendant_that_holds_its_output(banyan, tmp_path, options):
    script = "setsid sh -c 'sleep 2.5; echo done' >result &"
    result = banyan.run_job(*options, "-n", 1, "sh", "-c", script, cwd=tmp_path).assert_success()
    assert ((tmp_path / "result").read_text(), result.stderr) == ("done\n", "")


def test_idle_writer_fails_the_job_at_the_timeout_and_its_filter_finishes(banyan, tmp_path):
    script = "exec > >(gzip >result.gz); sleep 600 & seq 1000"
    result = banyan.run_job("--filter-timeout", 1.5, "-n", 1, "bash", "-c", script, cwd=tmp_path)
    result.assert_failure(125, "'sleep'", "--filter-timeout")
    assert read_compressed_text(tmp_path / "result.gz") == NUMBERS


def test_endless_writer_fails_the_job_at_the_timeout(banyan):
    command = ["--filter-timeout", 0.3, "-n", 1, "sh", "-c", "yes &"]
    banyan.run_job(*command, stdout=subprocess.DEVNULL).assert_failure(125, "'yes'")


@pytest.mark.parametrize("options", [[], ["--unbuffered"]])
def test_other_descendants_do_not_get_the_filter_timeout(banyan, options):
    script = "exec &>/dev/null; sleep 600 | cat & (sleep 600 | cat) & setsid --fork sleep 600;"
    script += "sleep 600 <&- & script -qc 'sleep 600' /dev/null &"
    job = banyan.start_job(*options, "bash", "-c", script, stdin=subprocess.PIPE)
    job.wait_for_exit(20).assert_success()


@pytest.mark.parametrize(
    ("options", "script"),
    [
        ([], "sleep 600 &>result &"),
        (["--output", "log.%t"], "sleep 600 >result 2>/dev/null &"),
        ([], "echo > >(read; exec sleep 600 </dev/null &>result)"),
        ([], "echo > >(read; exec sleep 600 </dev/null &>/dev/null 3>result)"),
    ],
)
def test_killed_descendant_that_could_still_write_is_named(banyan, tmp_path, options, script):
    result = banyan.run_job(*options, "bash", "-c", script, cwd=tmp_path, timeout_s=20)
    assert "killed 'sleep'" in result.assert_success().stderr


def test_killed_descendant_without_output_is_not_named(banyan):
    result = banyan.run_job("bash", "-c", "sleep 600 &>/dev/null &", timeout_s=20)
    assert result.assert_success().stderr == ""


@pytest.fixture(
    scope="session",
    params=[(compiler, "print_and_wait.c") for compiler in COMPILERS.values()]
    + [("mpifort.openmpi", "print_and_wait.f90")],
    ids=[*COMPILERS, "fortran"],
)
def mpi_program(request, tmp_path_factory):
    return compile_program(*request.param, tmp_path_factory.mktemp("mpi"))


@pytest.mark.parametrize("pattern", ["log", "log.%t"])
def test_killed_mpi_ranks_lose_no_line(mpi, mpi_program, tmp_path, pattern):
    job = mpi.start_job("-n", 2, "--chdir", tmp_path, "--output", tmp_path / pattern, mpi_program)
    wait_until(lambda: len(list(tmp_path.glob("ready.*"))) == 2, "the ranks have printed")
    job.process.terminate()
    job.wait_for_exit()
    lines = [line for path in tmp_path.glob("log*") for line in path.read_text().splitlines()]
    assert (lines.count("before"), lines.count("after")) == (2, 2)


def test_killed_python_rank_loses_no_line_unless_the_user_asks_for_buffering(banyan):
    command = [sys.executable, "-c", "import os; print('line'); os.kill(os.getpid(), 9)"]
    assert banyan.run_job(*command).stdout == "line\n"
    assert banyan.run_job("-x", "PYTHONUNBUFFERED=", *command).stdout == ""


@pytest.mark.parametrize("pattern", ["log", "log.%t"])
def test_unbuffered_keeps_the_lines_of_any_killed_program(banyan, tmp_path, pattern):
    options = ["-n", 2, "--on-failure", "continue", "--unbuffered", "--output", pattern]
    banyan.run_job(*options, *PRINT_AND_DIE, cwd=tmp_path).assert_failure(137)
    assert "".join(path.read_text() for path in tmp_path.glob("log*")) == "line\n" * 2


def test_unbuffered_detached_job_keeps_the_order_of_its_streams(banyan, tmp_path):
    command = ["perl", "-e", r'print "first\n"; warn "second\n"; kill 9, $$']
    with ResidentTree(banyan, tmp_path, "--local-nodes", 1) as tree:
        job_id = tree.start_detached_job("--unbuffered", *command)
        assert tree.run_command("wait", job_id).exit_status == 137
    assert (tmp_path / f"banyan-{job_id}.0.out").read_text() == "first\nsecond\n"


def test_unbuffered_forwards_partial_lines(banyan):
    job = banyan.start_job("-n", 2, "--unbuffered", "sh", "-c", "printf part; exec sleep 600")
    job.wait_for_output("part", 2)
    job.process.terminate()
    assert job.wait_for_exit().stdout == "partpart"


@pytest.mark.parametrize("pattern", ["log.0", "log.%t"])
def test_unbuffered_binary_output_is_unchanged(banyan, tmp_path, pattern):
    data = random.randbytes(3 << 20)
    (tmp_path / "data").write_bytes(data)
    command = ["--filter-timeout", 0.5, "sh", "-c", "sleep 600 & cat data"]
    result = banyan.run_job("--unbuffered", "--output", pattern, *command, cwd=tmp_path)
    result.assert_failure(125, "'sleep'")
    assert (tmp_path / "log.0").read_bytes() == data


def test_unbuffered_reports_a_full_disk(banyan, tmp_path):
    os.symlink("/dev/full", tmp_path / "log.0")
    result = banyan.run_job("--unbuffered", "--output", "log.%t", "echo", cwd=tmp_path)
    result.assert_failure(125, "rank 0", "No space left")


def test_unbuffered_warns_without_terminals(banyan):
    script = 'mount -t devpts -o newinstance,max=1 devpts /dev/pts && exec "$@"'
    prefix = ["unshare", "--map-root-user", "--mount", "sh", "-c", script, "sh"]
    command = ["sh", "-c", "echo line; sleep 0.5"]
    result = banyan.run_job("-n", 2, "--unbuffered", *command, prefix=prefix).assert_success()
    assert result.stdout == "line\n" * 2
    assert "kernel.pty.max" in result.stderr


def test_background_writer_beside_a_filter_is_named(banyan, tmp_path):
    script = "sleep 600 >checkpoint 2>&1 & seq 1000 > >(sleep 1.5; gzip >result.gz)"
    result = banyan.run_job("bash", "-c", script, cwd=tmp_path, timeout_s=20)
    assert "killed 'sleep'" in result.assert_success().stderr
    assert read_compressed_text(tmp_path / "result.gz") == NUMBERS


def test_background_writer_is_named_after_a_forwarded_sighup(banyan, tmp_path):
    script = "trap 'sleep 600 >checkpoint 2>&1 & exit 0' HUP; touch ready; sleep 600 & wait"
    with ResidentTree(banyan, tmp_path, "--local-nodes", 1) as tree:
        job = tree.start_command("run", "-n", 1, "sh", "-c", f"echo $BANYAN_JOB_ID; {script}")
        wait_until((tmp_path / "ready").exists, "the rank has set its trap")
        job.wait_for_output("\n")
        tree.run_command("kill", "--signal", "HUP", job.read_stdout().strip()).assert_success()
        assert "killed 'sleep'" in job.wait_for_exit(20).assert_success().stderr


@pytest.mark.parametrize(
    "script",
    [
        'exec > >(gzip >result.gz); exec sh -c "$MODEL"',
        'sh -c "$MODEL" > >(cat > >(gzip >result.gz)); true',
        "trap '' TERM; exec sh -c \"$MODEL\" > >(trap - TERM; gzip >result.gz)",
    ],
    ids=["rank", "wrapper", "ignored_signal"],
)
def test_filter_of_an_ended_job_finishes(banyan, tmp_path, script):
    model = "sleep 0.5; seq 1000; touch ready; exec sleep 600"
    job = banyan.start_job("bash", "-c", script, cwd=tmp_path, environment={"MODEL": model})
    wait_until((tmp_path / "ready").exists, "the model has printed")
    job.process.terminate()
    job.wait_for_exit(20).assert_failure(143)
    assert read_compressed_text(tmp_path / "result.gz") == NUMBERS


def test_program_that_reads_a_pipeline_gets_signals(banyan):
    model = "trap 'echo caught; exit 0' USR1; echo ready; while :; do sleep 0.1 & wait; done"
    # The model waits for the writer, which inherits the wrapper's handler until it first runs.
    wrapper = 'trap : USR1; (echo; exec sleep 600) | sh -c "read line; $0"'
    job = banyan.start_job("sh", "-c", wrapper, model)
    job.wait_for_output("ready")
    job.process.send_signal(signal.SIGUSR1)
    assert job.wait_for_exit(20).assert_success().stdout == "ready\ncaught\n"


def test_suspension_stops_an_exited_ranks_filter_and_its_timeout(banyan, tmp_path):
    script = (
        "seq 1000 > >(echo $BASHPID; until [ -e resumed ]; do sleep 0.1; done; gzip >result.gz)"
    )
    options = {"cwd": tmp_path, "start_new_session": False, "process_group": 0}
    job = banyan.start_job("--filter-timeout", 4, "bash", "-c", script, **options)
    job.wait_for_output("\n")
    filter_process = psutil.Process(int(job.read_stdout()))
    wait_until(lambda: "banyan" in filter_process.parent().name(), "the rank has exited")
    job.process.send_signal(signal.SIGTSTP)
    wait_until(lambda: filter_process.status() == psutil.STATUS_STOPPED, "the filter is stopped")
    time.sleep(4.5)
    (tmp_path / "resumed").touch()
    job.process.send_signal(signal.SIGCONT)
    job.wait_for_exit(20).assert_success()
    assert read_compressed_text(tmp_path / "result.gz") == NUMBERS


@pytest.mark.parametrize("signal_name", ["TERM", "HUP"])
def test_wrapped_program_of_an_ended_job_has_until_sigkill(banyan, signal_name):
    model = (
        f"trap 'sleep 2; echo saved; exec sleep 600' {signal_name}; echo ready; sleep 600 & wait"
    )
    prefix = ["env", "--default-signal"]
    job = banyan.start_job("sh", "-c", 'sh -c "$0"; true', model, prefix=prefix)
    job.wait_for_output("ready")
    job.process.send_signal(signal.Signals[f"SIG{signal_name}"])
    result = job.wait_for_exit(20)
    assert result.stdout == "ready\nsaved\n"
    assert "killed 'sleep'" in result.stderr


@pytest.mark.parametrize("is_stalled", [False, True], ids=["slow", "stalled"])
def test_kill_discards_only_the_output_of_a_stalled_reader(banyan, tmp_path, is_stalled):
    script = "trap 'echo last >&2; exit' TERM; echo $BANYAN_JOB_ID >job_id; yes & wait"
    with ResidentTree(banyan, tmp_path, "--local-nodes", 1) as tree:
        job = tree.start_command("run", "-n", 1, "sh", "-c", script, stdout=subprocess.PIPE)
        path = tmp_path / "job_id"
        wait_until(lambda: path.exists() and path.read_text(), "the rank has started")
        time.sleep(1)  # The output window fills.
        kill = tree.start_command("kill", path.read_text().strip())
        if is_stalled:
            kill.wait_for_exit(20)
        else:
            for _ in range(100):
                os.read(job.process.stdout.fileno(), 8192)
                time.sleep(0.05)
        job.process.communicate(timeout=60)
        result = job.wait_for_exit()
        assert result.exit_status == 143
        assert ("discarding" in result.stderr) == is_stalled
        assert is_stalled or "last" in result.stderr
        kill.wait_for_exit().assert_success()


def test_discarded_stream_does_not_wait_for_the_reader_of_the_other(banyan, tmp_path):
    # The background writer fills every buffer of stdout, which is not read.
    script = "yes & sleep 0.5; head -c 256M /dev/zero >&2; kill $!; touch finished"
    command = ["-n", 1, "--error", "none", "sh", "-c", script]
    job = banyan.start_job(*command, stdout=subprocess.PIPE, cwd=tmp_path)
    wait_until((tmp_path / "finished").exists, "the rank has written its stderr", 20)
    job.process.communicate(timeout=60)
    job.wait_for_exit().assert_success()
