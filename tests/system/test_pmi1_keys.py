"""PMI-1's keys, which have no owner, in a store that leaves values with their owners."""

import sys

import pytest
from harness.mpi import SOURCE_DIRECTORY


@pytest.mark.parametrize("fence_data", ["stream", "collect"])
def test_gets_find_the_latest_put_of_every_kind_of_key(mpi, fence_data):
    options = ("--local-nodes=24", "--ppn=2", f"--fence-data={fence_data}")
    result = mpi.run_job(*options, sys.executable, SOURCE_DIRECTORY / "pmi1_keys.py")
    assert result.assert_success().stdout.splitlines() == 48 * ["verified"]
