"""A campaign of the pipeline load. Then the store is erased in turn, restored and emptied."""

import contextlib
import shutil
import signal

import caravel
from tests.faults.harness import spreading
from tests.faults.harness.campaign import check_cluster, inject_faults
from tests.faults.harness.path_records import record_paths
from tests.faults.harness.pipeline_load import PipelineClient, PipelineLoad
from tests.faults.harness.pipelines import MIN_SPREAD_SCALE
from tests.support import wait_until


def list_pipeline_patches(scale):
    """Results of a small `scale` are spread only with a lower threshold."""
    patches = record_paths, spreading.collect_orphan_blobs_soon
    return patches if scale >= MIN_SPREAD_SCALE else (*patches, spreading.spread_small_results)


def run_pipeline_campaign(cluster, settings, load_settings):
    """Return the checker's report. The nodes need `list_pipeline_patches`."""
    with PipelineLoad(cluster.cluster_file, cluster.directory, load_settings) as load:
        inject_faults(cluster, settings)
    return check_stored_runs(cluster, load.kept_runs, settings, load_settings.run_timeout_s)


def check_stored_runs(cluster, kept_runs, settings, timeout_s, list_bucket_keys=None):
    """A backup of the replicas has no blobs of a bucket, so such a cluster is not restored."""

    def read_kept_runs():
        cluster.start_nodes(list(cluster.specs))
        cluster.wait_until_recovered()
        with contextlib.closing(PipelineClient(cluster.cluster_file, cluster.directory)) as client:
            for run in kept_runs:
                client.read_final_state(run.key, run.run_id, timeout_s, includes_tasks=False)

    _erase_replicas_in_turn(cluster)
    cluster.stop_nodes(list(cluster.specs))
    read_kept_runs()
    if list_bucket_keys:
        leaks = _delete_all_runs(cluster, timeout_s, list_bucket_keys)
    else:
        save_backup(cluster)
        leaks = _delete_all_runs(cluster, timeout_s)
        restore_backup(cluster)
        read_kept_runs()
        leaks += _delete_all_runs(cluster, timeout_s)
    report = check_cluster(cluster, settings.time_margin_s)
    for leak in leaks:
        report.add_violation("leak", leak)
    return report


def save_backup(cluster):
    cluster.stop_nodes(names := cluster.list_replicas(), signal.SIGTERM)
    for name in names:
        shutil.copytree(cluster.get_directory(name), cluster.data_directory / "backup" / name)
    cluster.start_nodes(names)


def restore_backup(cluster):
    """All nodes stay stopped."""
    cluster.stop_nodes(cluster.list_workers())
    cluster.stop_nodes(names := cluster.list_replicas(), signal.SIGTERM)
    for name in names:
        shutil.rmtree(cluster.get_directory(name))
        (cluster.data_directory / "backup" / name).rename(cluster.get_directory(name))


def _erase_replicas_in_turn(cluster):
    """Each remaining blob is then one that a repair has copied."""
    for replica_index in range(cluster.replica_count):
        names = [
            x for x in cluster.list_replicas() if cluster.specs[x].replica_index == replica_index
        ]
        cluster.stop_nodes(names)
        for name in names:
            shutil.rmtree(cluster.get_directory(name))
        cluster.start_nodes(names)
        cluster.wait_until_recovered()


def _delete_all_runs(cluster, timeout_s, list_bucket_keys=None):
    """Return a description of each replica that still has blobs after `timeout_s`."""
    cluster.wait_until_recovered()
    with caravel.connect(cluster.cluster_file) as client:
        for info in client.list_runs(limit=None):
            run = client.get_run(info.id)
            run.cancel()  # The load does not await a submission with an unknown outcome.
            run.delete()

    def list_leaks():
        if list_bucket_keys:
            return list_bucket_keys()
        directories = list(map(cluster.get_directory, cluster.list_replicas()))
        for find_blobs in (spreading.list_output_blobs, spreading.count_small_blobs):
            if leaks := [f"{path}: {blobs}" for path in directories if (blobs := find_blobs(path))]:
                return leaks
        return []

    return wait_for_leaks_to_end(list_leaks, timeout_s)


def wait_for_leaks_to_end(list_leaks, timeout_s):
    """Return those that remain after `timeout_s`."""
    with contextlib.suppress(AssertionError, TimeoutError):
        wait_until(lambda: not list_leaks(), timeout_s, interval_s=0.5)
    return list_leaks()
