"""Connections without the key, to the ports of the root and of every daemon of a running job."""

import contextlib
import random
import socket
import struct

import psutil
from harness import BUILD_DIRECTORY

SURVIVORS = BUILD_DIRECTORY / "examples/survivors"
PAYLOADS = [
    b"",
    b"bany",
    b"GET / HTTP/1.1\r\n\r\n",
    random.Random(1).randbytes(2**16),
    b"\xff" * 64,  # a frame prefix with the maximum sizes
    *(b"banyan1" + struct.pack("<BQ", service, 1) + b"\xff" * 64 for service in (0, 1, 2, 255)),
]


def find_ports(processes):
    return [
        connection.laddr.port
        for process in processes
        for connection in process.connections("tcp")
        if connection.status == psutil.CONN_LISTEN
    ]


def test_empty_silent_and_invalid_connections_do_not_disturb_fences(banyan, tmp_path):
    release_path = tmp_path / "release"
    script = f'until [ -e {release_path} ]; do sleep 0.05; done; exec "$0"'
    job = banyan.start_job("--local-nodes=2", "--ppn=2", "--", "sh", "-c", script, SURVIVORS)
    ports = find_ports([job.find_root(), job.find_daemon(0), job.find_daemon(1)])
    assert len(ports) == 5  # each daemon also has a PMIx port
    with contextlib.ExitStack() as open_clients:
        for port in ports:
            for index, payload in enumerate(PAYLOADS * 20):
                client = open_clients.enter_context(socket.create_connection(("127.0.0.1", port)))
                with contextlib.suppress(ConnectionError):
                    client.sendall(payload)
                if index % 2 == 0:
                    client.close()
        release_path.touch()
        result = job.wait_for_exit().assert_success()
    assert result.stdout.splitlines() == [f"step {step}: 4 ranks" for step in range(1, 21)]
