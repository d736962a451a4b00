"""A replacement for ssh that runs the remote command on this machine."""

import shlex
from pathlib import Path

from harness.network import Namespace

SCRIPT = """#!/bin/sh
while [ "$1" != -- ]; do shift; done
host=$2
shift 2
directory=${0%/*}
printf '%s\\n' "$host" >> "$directory/hosts.log"
[ ! -e "$directory/scripts/$host" ] || . "$directory/scripts/$host"
cd /
exec sh -c "exec $*"
"""


class MockSsh:
    def __init__(self, directory: Path) -> None:
        self._directory = directory
        (directory / "scripts").mkdir()
        (directory / "hosts.log").touch()
        self.path = directory / "ssh"
        self.path.write_text(SCRIPT)
        self.path.chmod(0o755)

    def get_options(self, hosts: str) -> list[str]:
        """Returns the options of a launch on `hosts` that stays on loopback."""
        return ["--ssh-command", shlex.quote(str(self.path)), "--interface", "lo", "--hosts", hosts]

    def set_login_script(self, host: str, script: str) -> None:
        """Runs shell code before the remote command, which is "$*". It may exit or exec."""
        (self._directory / "scripts" / host).write_text(script + "\n")

    def set_namespace(self, host: str, namespace: Namespace) -> None:
        """The launcher must run in the same Network, whose user namespace the command keeps."""
        self.set_login_script(host, f'exec nsenter --target={namespace.pid} --net sh -c "exec $*"')

    def get_contacted_hosts(self) -> list[str]:
        return (self._directory / "hosts.log").read_text().splitlines()
