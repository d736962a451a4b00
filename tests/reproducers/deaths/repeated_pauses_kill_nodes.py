#!/usr/bin/env python3
# CPUs: 2
"""Each of 200 daemons repeatedly pauses for 2.8 s and runs for 0.3 s, at a phase of its own.
Nobody may die. CONTROL=1 uses a cold tree, whose leases need no commit."""

import random
import signal
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "support"))

from cluster import IS_CONTROL, PREFIX, get_time, run_case, run_command, send_signal, sleep_until

NODE_COUNT = 200
PAUSE_S, PERIOD_S, PERIOD_COUNT = 2.8, 3.1, 6


def find_bug():
    run_command("ip", "link", "set", "lo", "up")
    script = "echo $BANYAN_RANK $BANYAN_DAEMON_PID; exec sleep 600"
    options = ["--local-nodes", str(NODE_COUNT), "--ppn", "1"]
    if not IS_CONTROL:
        run_command(f"{PREFIX}/bin/banyan", "start", "--tree", "tree", *options)
        options = ["--tree", "tree", "-n", str(NODE_COUNT)]
    options += ["--on-failure", "abort"]
    launcher = subprocess.Popen(
        [f"{PREFIX}/bin/banyan", "run", *options, "sh", "-c", script], stdout=subprocess.PIPE
    )
    rows = sorted(tuple(map(int, launcher.stdout.readline().split())) for _ in range(NODE_COUNT))
    generator, signals = random.Random(1), []
    for _, pid in rows:
        phase_s = generator.uniform(0, PERIOD_S)
        for index in range(PERIOD_COUNT):
            offset_s = phase_s + index * PERIOD_S
            signals += [(offset_s, signal.SIGSTOP, pid), (offset_s + PAUSE_S, signal.SIGCONT, pid)]
    start_time = get_time() + 1
    for offset_s, signal_number, pid in sorted(signals):
        sleep_until(start_time + offset_s)
        send_signal([pid], signal_number)
        assert get_time() < start_time + offset_s + 0.2, "a signal is late"
    sleep_until(get_time() + 2)
    launcher.terminate()
    print(f"status {launcher.wait(30)}, expected {128 + signal.SIGTERM}")
    return launcher.returncode != 128 + signal.SIGTERM


run_case(find_bug)
