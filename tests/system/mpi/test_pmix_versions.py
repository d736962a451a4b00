"""A daemon and a banyan-pmix of different releases, as after an upgrade in place."""

import functools
import shutil
import socket
import struct
import subprocess
import sys

from harness import BANYAN, BUILD_DIRECTORY


def encode_empty_frame(table_name):
    """Release 0.2.0 has no version in these tables. See src/wire/frame.hpp."""
    frame_type = functools.reduce(
        lambda value, byte: (value ^ byte) * 16777619 % 2**32,
        f"banyan.wire.pmi.{table_name}".encode(),
        2166136261,
    )
    empty_table = struct.pack("<IHHi4x", 8, 4, 4, 4)
    return struct.pack("<IIII", frame_type, len(empty_table), 0, 0) + empty_table


def test_daemon_refuses_a_server_without_its_version(mpi, tmp_path):
    banyan = shutil.copy(BANYAN, tmp_path)
    helper = tmp_path / "banyan-pmix"
    frame = encode_empty_frame("ServerStarted")
    helper.write_text(
        f"#!{sys.executable}\nimport os, time\nos.write(3, {frame})\ntime.sleep(60)\n"
    )
    helper.chmod(0o755)
    result = mpi.run_job("-n", 1, BUILD_DIRECTORY / "tests/programs/pmix_client", banyan=banyan)
    result.assert_failure(125, "banyan-pmix does not have the daemon's version")


def test_server_refuses_a_daemon_without_its_version():
    daemon_socket, helper_socket = socket.socketpair()
    with daemon_socket, helper_socket:
        daemon_socket.sendall(encode_empty_frame("StartServer"))
        command = ["sh", "-c", 'exec "$0" 3<&0', BANYAN.with_name("banyan-pmix")]
        result = subprocess.run(
            command, stdin=helper_socket, capture_output=True, text=True, timeout=30, check=False
        )
    assert result.returncode == 1
    assert "but the daemon's is another" in result.stderr
