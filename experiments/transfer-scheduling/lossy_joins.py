"""Joins of small objects from 64 holders at an MTU of 1,500 bytes, with 0.1% packet loss.

benchmarks/isolated env PYTHONPATH=. python experiments/transfer-scheduling/lossy_joins.py SIZE
"""

import argparse
import subprocess
import sys

from benchmarks import data_plane
from benchmarks.harness import hosts

LOSS_RULES = """table ip loss {
    chain prerouting { type filter hook prerouting priority -500; numgen random mod 1000 0 drop; }
}"""


def create_lossy_hosts(*arguments):
    created_hosts = hosts.create_hosts(*arguments)
    for host in created_hosts:
        # Without segmentation offload, TCP loses single packets too.
        script = "ip link set eth0 gso_max_segs 1 && nft -f -"
        command = ["ip", "netns", "exec", host.namespace, "sh", "-c", script]
        subprocess.run(command, input=LOSS_RULES, text=True, check=True)
    return created_hosts


hosts.MTU, data_plane.create_hosts = 1500, create_lossy_hosts
options = argparse.Namespace(tls=True, link_mbit=10_000, scale=1)
print(data_plane.measure_join(options, 64, 1, [int(sys.argv[1])] * 2000))
