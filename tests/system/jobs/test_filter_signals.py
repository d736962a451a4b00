"""A signal reaches programs whose pipes resemble those of an output filter."""

import signal
import sys

import pytest

MODEL = "echo ready; exec sleep 600"
MODEL_WITH_HANDLER = "trap 'exit 7' USR1; echo ready; while :; do sleep 0.1 & wait; done"


def signal_job(banyan, command, model):
    job = banyan.start_job(*command, environment={"MODEL": model})
    job.wait_for_output("ready")
    job.process.send_signal(signal.SIGUSR1)
    return job.wait_for_exit(20)


@pytest.mark.parametrize(
    "script",
    [
        'sh -c "$MODEL" <<<input',
        'echo input | sh -c "cat; $MODEL" | cat',
    ],
    ids=["here_string", "finished_writer"],
)
def test_signal_kills_program_whose_input_has_ended(banyan, script):
    command = ["bash", "-o", "pipefail", "-c", f"trap : USR1; {script}"]
    signal_job(banyan, command, MODEL).assert_failure(128 + signal.SIGUSR1)


@pytest.mark.parametrize(
    "script", ['sh -c "$MODEL" <<<input &', 'coproc sh -c "$MODEL";'], ids=["here", "coproc"]
)
def test_signal_reaches_handler_of_background_program(banyan, script):
    script = f"trap : USR1; exec 3>&1; {script} pid=$!; sleep 600; wait $pid"
    model = "until pgrep -P $PPID -x sleep >&2; do sleep 0.05; done; exec >&3; "
    signal_job(banyan, ["bash", "-c", script], model + MODEL_WITH_HANDLER).assert_failure(7)


def test_signal_reaches_program_whose_driver_writes_its_stdin(banyan):
    driver = (
        "import os, signal, subprocess; signal.signal(signal.SIGUSR1, lambda *_: None);"
        "descriptors = [os.dup(0) for _ in range(10)];"
        "model = subprocess.Popen(os.environ['MODEL'], shell=True, stdin=subprocess.PIPE);"
        "raise SystemExit(model.wait())"
    )
    signal_job(banyan, [sys.executable, "-c", driver], MODEL_WITH_HANDLER).assert_failure(7)
