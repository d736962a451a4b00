"""Who may connect to a job's PMIx port."""

import os
import sys
import textwrap

import pytest
from harness import BUILD_DIRECTORY
from harness.mpi import find_helpers

PMIX_CLIENT = BUILD_DIRECTORY / "tests/programs/pmix_client"
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="changing the user id needs root")
# Its argument is the length of the part of the namespace that it sends.
OTHER_USER_CLIENT = textwrap.dedent("""
    import os, select, socket, sys, time
    port = int(os.environ["PMIX_SERVER_URI4"].rsplit(":", 1)[1])
    os.seteuid(61291)
    client = socket.socket()
    os.seteuid(0)
    client.connect(("127.0.0.1", port))
    client.sendall(os.environb[b"PMIX_NAMESPACE"][: int(sys.argv[1])])
    print("closed:", bool(select.select([client], [], [], 10)[0]), flush=True)
    time.sleep(60)
""")
PUBLIC_LENGTH = len("banyan-") + 16  # up to the end of the job id


@needs_root
def test_pmix_port_refuses_another_user(banyan):
    """An admitted connection would start the server."""
    job = banyan.start_job("-n", 1, sys.executable, "-c", OTHER_USER_CLIENT, PUBLIC_LENGTH)
    job.wait_for_output("closed:", 1)
    assert find_helpers(job) == []
    job.process.terminate()
    assert job.wait_for_exit().stdout == "closed: True\n"


@needs_root
@pytest.mark.parametrize("first_command", ["true", PMIX_CLIENT], ids=["daemon", "server"])
def test_rank_that_changes_its_user_is_refused_and_ends_the_job(banyan, first_command):
    script = 'trap "" TERM; ASAN_OPTIONS=detect_leaks=0 "$0" finalize </dev/null >&2; "$@"'
    client = (sys.executable, "-c", OTHER_USER_CLIENT.replace("sleep(60)", "sleep(2)"), 256)
    result = banyan.run_job(
        "--pmix-client=system", "-n", 1, "sh", "-c", script, first_command, *client
    )
    result.assert_failure(125, "a rank connected as user 61291, but the job's user is 0")
    assert result.stdout == "closed: True\n"


def test_jobs_of_one_tree_have_different_secrets_in_their_namespaces(banyan):
    result = banyan.run_job("--members=2", "-n", 2, "printenv", "PMIX_NAMESPACE").assert_success()
    secrets = {name[PUBLIC_LENGTH : name.index("@")] for name in result.stdout.split()}
    assert [len(secret) for secret in secrets] == [32, 32]
