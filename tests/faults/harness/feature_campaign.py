"""A campaign of the feature load, on workers of two pools that also drain, and maybe a bucket."""

import contextlib
import functools
import signal
import warnings

from caravel.cluster.resources import prepare_package_cache
from caravel.store.blobs.bucket_ownership import CONFLICT_KEY
from caravel.store.blobs.object_storage import open_bucket
from tests.faults.harness import spreading
from tests.faults.harness.campaign import inject_faults
from tests.faults.harness.cluster import FaultCluster
from tests.faults.harness.faults import drain_worker
from tests.faults.harness.feature_load import GPU_POOL, FeatureLoad, get_index_directory
from tests.faults.harness.patches import build_patch_environment
from tests.faults.harness.pipeline_campaign import (
    check_stored_runs,
    list_pipeline_patches,
    wait_for_leaks_to_end,
)
from tests.faults.harness.pipelines import MIN_SPREAD_SCALE
from tests.probes import wait_for_metrics
from tests.s3_server import S3Server

_GPU_WORKER = {"pool": GPU_POOL, "resources": (("gpu", 1),), "gpu_devices": ("0",)}
_GPU_WORKER_COUNT = 2
_IDLE_METRIC_NAMES = "worker_runs", "worker_busy_slots", "worker_active_fetches"


def run_feature_campaign(directory, settings, load_settings, patches, uses_bucket, **options):
    """Return the checker's report. `options` are those of `FaultCluster`."""
    patches += list_pipeline_patches(load_settings.scale)
    if load_settings.scale < MIN_SPREAD_SCALE:
        patches += (spreading.stripe_medium_outputs,)
    environment = build_patch_environment(directory, dict.fromkeys(patches))
    environment["UV_DEFAULT_INDEX"] = get_index_directory(directory.absolute()).as_uri()
    worker_count, timeout_s = options.pop("workers"), load_settings.run_timeout_s
    fault_weights, list_bucket_keys = {drain_worker: 1}, None
    with contextlib.ExitStack() as resources:
        resources.enter_context(warnings.catch_warnings())
        warnings.filterwarnings("ignore", "run .* completed, but")
        if uses_bucket:
            (directory / "bucket").mkdir(parents=True)
            (server := S3Server(directory / "bucket")).start()
            resources.callback(server.stop)
            options["object_storage"] = server.config
            fault_weights[_build_bucket_fault(server)] = 2
        cluster = FaultCluster(directory, workers=0, environment=environment, **options)
        resources.enter_context(cluster)
        cache = prepare_package_cache(cluster.data_directory, True, None)
        names = cluster.add_workers(worker_count, package_cache=cache)
        names += cluster.add_workers(_GPU_WORKER_COUNT, package_cache=cache, **_GPU_WORKER)
        cluster.wait_until_ready(names)
        with FeatureLoad(cluster.cluster_file, cluster.directory, load_settings) as load:
            inject_faults(cluster, settings, [fault_weights])
        leaks = wait_for_leaks_to_end(functools.partial(_list_busy_workers, cluster), timeout_s)
        if uses_bucket:
            list_bucket_keys = functools.partial(_list_bucket_keys, cluster, server)
        report = check_stored_runs(cluster, load.kept_runs, settings, timeout_s, list_bucket_keys)
    for leak in leaks:
        report.add_violation("leak", leak)
    return report


def _build_bucket_fault(server):
    def pause_bucket(cluster, generator):
        server.process.send_signal(signal.SIGSTOP)
        try:
            generator.wait_during_fault()
        finally:
            server.process.send_signal(signal.SIGCONT)

    return pause_bucket


def _list_busy_workers(cluster):
    addresses = [cluster.get_process(name).address for name in cluster.list_workers()]
    reports = wait_for_metrics(addresses, cluster.load_config().credentials)
    return [
        f"the worker at {address} has {name}={report.values[name]} after all runs have ended"
        for address, report in reports.items()
        for name in _IDLE_METRIC_NAMES
        if report.values[name]
    ]


def _list_bucket_keys(cluster, server):
    """A restored directory stops all deletions until an operator removes `CONFLICT_KEY`."""
    config, keys = cluster.load_config(), []
    for shard_index in range(len(config.shards)):
        owners = open_bucket(server.config, f"{config.cluster_id}/{shard_index}", "owners.v1")
        owners.delete(CONFLICT_KEY)
        keys += server.list_keys(config.cluster_id, shard_index)
    return [key for key in keys if not key.startswith("probe-")]  # A kill can leave a probe.
