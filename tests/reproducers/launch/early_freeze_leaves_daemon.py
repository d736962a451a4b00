#!/usr/bin/env python3
"""A daemon freezes in listen(), before it has set a lease, and `banyan start` is killed. No process
may remain after 30 s. CONTROL=1 omits the freeze."""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "support"))

from cluster import IS_CONTROL, PREFIX, read_file, run_case, run_command, wait_until

SSH_SCRIPT = f"""#!/bin/sh
while [ "$1" != -- ]; do shift; done
host=$2
shift 2
[ $host = slow ] && exec sleep 600
exec strace -f -o trace -e trace=listen {"" if IS_CONTROL else "-e inject=listen:signal=STOP"} \\
  sh -c "exec $*"
"""


def list_daemon_pids():
    return [
        path.name
        for path in Path("/proc").glob("[0-9]*")
        if read_file(path / "cmdline").split("\0")[1:2] == ["daemon"]
    ]


def find_bug():
    run_command("ip", "link", "set", "lo", "up")
    ssh = Path("ssh").resolve()
    ssh.write_text(SSH_SCRIPT)
    ssh.chmod(0o755)
    options = ["--ssh-command", ssh, "--interface", "lo", "--hosts", "fast,slow"]
    starter = subprocess.Popen([f"{PREFIX}/bin/banyan", "start", "--tree", "tree", *options])
    trigger = "listen(" if IS_CONTROL else "stopped by SIGSTOP"
    assert wait_until(lambda: trigger in read_file("trace"), 10), "no daemon has called listen()"
    starter.kill()
    wait_until(lambda: not list_daemon_pids(), 30)
    print(f"remaining processes: {list_daemon_pids()}, expected none")
    return bool(list_daemon_pids())


run_case(find_bug)
