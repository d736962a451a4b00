"""The module that completes the short writes of a rank's unbuffered Python."""

import sys

import pytest

PREFIX = ["env", "--unset=PYTHONUNBUFFERED"]

# A timer interrupts the write many times.
INTERRUPTED_WRITE = """
import signal, sys
signal.signal(signal.SIGALRM, lambda *_: None)
signal.setitimer(signal.ITIMER_REAL, 0.001, 0.001)
sys.{stream}.write("line\\n" * 4_000_000)
signal.setitimer(signal.ITIMER_REAL, 0)
"""


@pytest.mark.parametrize("stream", ["stdout", "stderr"])
def test_signal_does_not_truncate_a_write(banyan, stream):
    script = INTERRUPTED_WRITE.format(stream=stream)
    result = banyan.run_job("-n", 1, sys.executable, "-c", script, prefix=PREFIX).assert_success()
    assert len(getattr(result, stream)) == 20_000_000


@pytest.mark.parametrize(
    ("option", "wrapper", "python_option"),
    [
        ("--pmix-client=auto", "PYTHONPATH=/modules", "-B"),
        ("--pmix-client=auto", "NAME=value", "-S"),
        ("--pmix-client=auto", "--unset=PYTHONUNBUFFERED", "-Iu"),
        ("--pmix-client=system", "NAME=value", "-B"),
    ],
)
def test_hook_or_path_completes_a_write(banyan, option, wrapper, python_option):
    script = INTERRUPTED_WRITE.format(stream="stdout")
    command = ["env", wrapper, sys.executable, python_option, "-c", script]
    result = banyan.run_job("-n", 1, option, *command, prefix=PREFIX).assert_success()
    assert len(result.stdout) == 20_000_000


def test_users_path_and_sitecustomize_still_apply(banyan, tmp_path):
    (tmp_path / "sitecustomize.py").write_text("NAME = 'own module'\n")
    script = "import sys; print(sys.modules['sitecustomize'].NAME, sys.path[1])"
    options = ["-n", 1, "-x", f"PYTHONPATH={tmp_path}"]
    result = banyan.run_job(*options, sys.executable, "-c", script, prefix=PREFIX).assert_success()
    assert (result.stdout, result.stderr) == (f"own module {tmp_path}\n", "")


def test_users_buffering_leaves_the_path_unchanged(banyan):
    options = ["-n", 1, "-x", "PYTHONPATH=/modules", "-x", "PYTHONUNBUFFERED=1"]
    assert banyan.run_job(*options, "printenv", "PYTHONPATH").stdout == "/modules\n"
