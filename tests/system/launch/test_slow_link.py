"""Bulk data on a slow link with a deep transmit queue."""

import json
import statistics

from harness import BANYAN_BENCH


def test_fence_keeps_the_transmit_queue_short(banyan, mock_ssh, network):
    hosts = [network.add_host() for _ in range(8)]
    for host in hosts:
        mock_ssh.set_namespace(host.address, host)
        host.run_script("tc qdisc add dev eth0 root tbf rate 24mbit burst 64k limit 8m")
    job = banyan.start_job(
        *("--ssh-command", mock_ssh.path, "--hosts", ",".join(host.address for host in hosts)),
        *(BANYAN_BENCH, "wireup", "--pattern", "table", "--value-size", 1 << 20),
        prefix=network.launch_host.prefix,
    )
    backlog_sizes = []
    while job.process.poll() is None:
        for host in hosts:
            (qdisc,) = json.loads(host.run_script("tc -json -stats qdisc show dev eth0"))
            backlog_sizes.append(qdisc["backlog"])
    job.wait_for_exit().assert_success()
    # The kernel's own limit, which is per socket, gives about 160 KB.
    assert statistics.median(filter(None, backlog_sizes)) < 96 << 10
