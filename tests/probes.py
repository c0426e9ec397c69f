"""Repeats a probe of running nodes, whose timeout of 1 or 2 s a busy machine can exceed."""

from caravel.cluster.inspection import probe_metrics, probe_replicas
from tests.support import wait_until


def wait_for_reports(config, **options):
    """Return the reports of `probe_replicas` once every replica has sent its status."""

    def probe_all():
        reports = probe_replicas(config, **options)
        return all(report.status for report in reports) and reports

    return wait_until(probe_all)


def wait_for_metrics(addresses, credentials):
    """Return the result of `probe_metrics` once it has each of `addresses`."""

    def probe_all():
        reports = probe_metrics(addresses, credentials)
        return len(reports) == len(addresses) and reports

    return wait_until(probe_all)


def wait_for_leader(cluster):
    """Return the leader of a `LocalCluster` with one shard."""
    return wait_until(lambda: [node for node in cluster.list_nodes() if node.is_leader])[0]
