"""Usage: permanent_faults.py DIRECTORY SEED FAULT...

Every run must end while the fault lasts. In a campaign, the fault's end could hide a stall.
"""

import contextlib
import sys
import time
from pathlib import Path

import campaign

from tests.faults.harness import faults
from tests.faults.harness.campaign import check_cluster
from tests.faults.harness.cluster import FaultCluster
from tests.faults.harness.load import Load, LoadSettings


def pause_leader_blob_process(cluster, generator):
    campaign.pause_processes(campaign.list_children(cluster, cluster.find_leader()), generator)


def pause_follower_blob_process(cluster, generator):
    name = cluster.list_followers()[0]
    campaign.pause_processes(campaign.list_children(cluster, name), generator)


def separate_followers(cluster, generator):
    first, second = (cluster.hosts[name] for name in cluster.list_followers())
    with cluster.network.partition_hosts([first], [second], False):
        generator.wait_during_fault()


def separate_workers_from_follower(cluster, generator):
    host = cluster.hosts[cluster.list_followers()[0]]
    with cluster.network.partition_hosts([host], cluster.worker_hosts, False):
        generator.wait_during_fault()


def check_fault(directory, seed, name):
    settings = LoadSettings(rate=10, scale=8, seed=seed, run_timeout_s=90)
    with (
        FaultCluster(directory, workers=6, uses_network=True) as cluster,
        contextlib.ExitStack() as resources,
    ):
        resources.enter_context(Load(cluster.cluster_file, cluster.directory, settings))
        time.sleep(4)
        inject_fault = globals().get(name) or getattr(faults, name)
        inject_fault(cluster, faults.create_fixed_generator(10, resources.close))
        report = check_cluster(cluster)
    print(name, report.counts["runs"], report.max_run_duration_s, report.examples[:2], flush=True)


if __name__ == "__main__":
    for fault_name in sys.argv[3:]:
        check_fault(Path(sys.argv[1]) / fault_name, int(sys.argv[2]), fault_name)
