"""Who may connect to a job's PMIx port."""

import os
import sys
import textwrap

import pytest
from harness.mpi import find_helpers


@pytest.mark.skipif(os.geteuid() != 0, reason="changing the user id needs root")
def test_pmix_port_refuses_another_user_who_knows_the_namespace(banyan):
    """An admitted connection would start the server."""
    program = textwrap.dedent("""
        import os, select, socket, time
        port = int(os.environ["PMIX_SERVER_URI4"].rsplit(":", 1)[1])
        os.seteuid(61291)
        client = socket.socket()
        os.seteuid(0)
        client.connect(("127.0.0.1", port))
        client.sendall(os.environb[b"PMIX_NAMESPACE"])
        print("closed:", bool(select.select([client], [], [], 10)[0]), flush=True)
        time.sleep(60)
    """)
    job = banyan.start_job("-n", 1, sys.executable, "-c", program)
    job.wait_for_output("closed:", 1)
    assert find_helpers(job) == []
    job.process.terminate()
    assert job.wait_for_exit().stdout == "closed: True\n"
