"""Starts a small cluster with a pipeline file, for the scripts about the run commands."""

import contextlib

from _deployment import Cluster


@contextlib.contextmanager
def start_pipeline_cluster(source):
    """Yield a cluster whose working directory has `source` as pipeline.py."""
    with Cluster() as cluster:
        (cluster.root / "pipeline.py").write_text(source)
        cluster.initialize_cluster([cluster.allocate_addresses(3)])
        cluster.start_replicas()
        cluster.wait_until_healthy()
        cluster.start_worker()
        yield cluster


def submit_pipeline(cluster, function_name, *arguments):
    result = cluster.run_command("submit", f"pipeline.py:{function_name}", *arguments, "--wait")
    return result.stdout.strip()
