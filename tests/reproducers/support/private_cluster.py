"""Runs the calling script in private network, PID and mount namespaces, in a temporary
directory."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

PREFIX = os.environ.get("BANYAN_PREFIX", "")
BANYAN = os.path.join(os.path.abspath(PREFIX), "bin", "banyan")
IS_CONTROL = os.environ.get("CONTROL") == "1"
PROGRAMS = Path(__file__).resolve().parents[1] / "programs"


class SetupError(Exception):
    pass


def run_test(test_function):
    """Exits with the result of test_function, or with 2 if it raises an exception."""
    if os.getpid() != 1:
        os.environ["BANYAN_PREFIX"] = os.path.abspath(PREFIX)
        os.environ["PATH"] += ":/usr/sbin:/sbin"
        command = ["unshare", "--net", "--pid", "--mount", "--fork", "--mount-proc", "--kill-child"]
        if not os.access(BANYAN, os.X_OK) or subprocess.call([*command, "true"]) != 0:
            sys.exit(2)
        directory = tempfile.mkdtemp()
        try:
            status = subprocess.call(
                [*command, sys.executable, "-B", os.path.abspath(sys.argv[0])], cwd=directory
            )
        finally:
            shutil.rmtree(directory, ignore_errors=True)
        sys.exit(status)
    test_pid = os.fork()
    while test_pid:  # Process 1 reaps orphans, and its exit ends all processes of the namespace.
        pid, wait_status = os.wait()
        if pid == test_pid:
            os._exit(os.waitstatus_to_exitcode(wait_status))
    try:
        signal.alarm(170)
        run_checked("mount", "-t", "tmpfs", "tmpfs", "/dev/shm")
        run_checked("mount", "-t", "tmpfs", "tmpfs", "/run")
        run_checked("ip", "link", "set", "lo", "up")
        status = test_function()
    except Exception:
        traceback.print_exc()
        status = 2
    sys.stdout.flush()
    os._exit(status)


def run_checked(*command, input_text=None):
    return subprocess.run(
        list(map(str, command)), input=input_text, text=True, check=True, stdout=subprocess.PIPE
    ).stdout


def compile_program(name):
    prefix = os.path.abspath(PREFIX)
    run_checked(
        "cc",
        "-O2",
        "-pthread",
        next(PROGRAMS.glob(f"*/{name}.c")),
        f"-I{prefix}/include",
        f"-L{prefix}/lib",
        f"-Wl,-rpath,{prefix}/lib",
        "-lbanyan",
        "-o",
        name,
    )
    return os.path.abspath(name)


def wait_until(condition, description, timeout_s=30):
    deadline = time.monotonic() + timeout_s
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise SetupError(f"timeout after {timeout_s} s: {description}")
        time.sleep(0.01)
    return result


def start_banyan(*arguments, host=None, **options):
    prefix = [] if host is None else ["nsenter", f"--net=/run/netns/host{host}"]
    options.setdefault("stdin", subprocess.DEVNULL)
    return subprocess.Popen([*prefix, BANYAN, *map(str, arguments)], text=True, **options)


def run_banyan(*arguments, host=None):
    process = start_banyan(*arguments, host=host, stdout=subprocess.PIPE)
    output = process.communicate()[0]
    if process.returncode != 0:
        raise SetupError(f"banyan {arguments[0]} exited with {process.returncode}")
    return output


def get_status(tree_path, host=None):
    return json.loads(run_banyan("status", "--tree", tree_path, "--json", host=host))["trees"][0]


def list_daemon_pids():
    pids = set()
    for name in filter(str.isdigit, os.listdir("/proc")):
        try:
            is_daemon = Path(f"/proc/{name}/cmdline").read_text().split("\0")[1:2] == ["daemon"]
            if is_daemon and Path(f"/proc/{name}/comm").read_text().strip() not in (
                "banyan-watchdog",
                "banyan-standby",
            ):
                pids.add(int(name))
        except OSError:
            pass
    return pids


def send_signal(pids, signal_number):
    for pid in pids:
        assert pid > 2
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal_number)


def get_address(host):
    return f"10.9.0.{host + 1}"


def create_hosts(host_count):
    """Creates hosts 0 to host_count - 1 with an agent each, and returns the agents' options.

    The caller's own namespace is the launch host, 10.9.0.254."""
    os.makedirs("/run/netns")
    run_checked(
        "ip",
        "-batch",
        "-",
        input_text="link add name bridge0 up type bridge\naddress add 10.9.0.254/24 dev bridge0\n",
    )
    with open(os.open("key", os.O_WRONLY | os.O_CREAT, 0o600), "w") as key_file:
        key_file.write(os.urandom(16).hex())
    options = ["--key-file", os.path.abspath("key")]
    for host in range(host_count):
        run_checked(
            "ip",
            "-batch",
            "-",
            input_text=f"netns add host{host}\n"
            f"link add name veth{host} up master bridge0 type veth "
            f"peer name eth0 netns host{host}\n",
        )
        run_checked(
            "ip",
            "-n",
            f"host{host}",
            "-batch",
            "-",
            input_text="link set lo up\nlink set eth0 up\n"
            f"address add {get_address(host)}/24 dev eth0\n",
        )
        agent = start_banyan(
            "agent", "--port", 7100, *options, host=host, stderr=subprocess.DEVNULL
        )
        wait_until(
            lambda pid=agent.pid: any(
                ":1BBC" in Path(f"/proc/{pid}/net/{name}").read_text() for name in ("tcp", "tcp6")
            ),
            "the agent listens",
        )
    return ["--spawn", "agent", "--agent-port", 7100, *options]


def apply_firewall(host, rule):
    """Applies the nftables rule to the packets that the host receives and sends. An empty rule
    removes it."""
    chains = "".join(
        f"chain {hook} {{ type filter hook {hook} priority 0\n{rule}\n}}\n"
        for hook in ("input", "output")
    )
    run_checked(
        "nsenter",
        f"--net=/run/netns/host{host}",
        "nft",
        "-f",
        "-",
        input_text=f"flush ruleset\ntable inet test {{\n{chains}}}\n",
    )
