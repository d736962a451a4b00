"""The signal that ends a job, and programs that have left their rank's process group."""

import signal
import sys

import pytest
from harness import wait_until

# It counts its signals during a checkpoint that outlasts the second of other descendants.
MODEL = """
import signal, time
signals = []
signal.signal(signal.SIGTERM, lambda *_: signals.append(1))
open("ready", "w").close()
while not signals:
    time.sleep(0.01)
time.sleep(1.5)
open("checkpoint", "w").write(str(len(signals)))
"""


@pytest.mark.parametrize(
    "script",
    [
        "setsid -w $MODEL >log 2>&1; true",
        "(setsid $MODEL &); sleep 600",
        "setsid $MODEL & trap 'kill $!; wait' TERM; wait",
    ],
    ids=["redirected", "orphan", "forwarding_parent"],
)
def test_program_gets_the_signal_once_and_has_the_kill_timeout(banyan, tmp_path, script):
    (tmp_path / "model.py").write_text(MODEL)
    options = {"cwd": tmp_path, "environment": {"MODEL": f"{sys.executable} model.py"}}
    job = banyan.start_job("-n", 1, "--kill-timeout", 600, "sh", "-c", script, **options)
    wait_until((tmp_path / "ready").exists, "the model has its handler")
    job.process.terminate()
    assert job.wait_for_exit().exit_status == 128 + signal.SIGTERM
    assert (tmp_path / "checkpoint").read_text() == "1"


def test_writer_that_a_handler_starts_in_its_own_session_gets_no_signal(banyan):
    writer = 'setsid sh -c "sleep 1.5; echo saved"'
    script = f"trap '{writer} & exit' TERM; echo ready; while :; do sleep 0.1 & wait; done"
    job = banyan.start_job("-n", 1, "--kill-timeout", 600, "sh", "-c", script)
    job.wait_for_output("ready")
    job.process.terminate()
    assert job.wait_for_exit().stdout == "ready\nsaved\n"
