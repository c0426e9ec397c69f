"""Record a load, check its records against the promises, or do both under faults."""

import argparse
import signal
import sys
import tempfile
import threading
from pathlib import Path

from caravel.cluster.resources import resolve_worker_resources
from tests.faults.harness.automated_campaign import run_automated_campaign
from tests.faults.harness.campaign import CampaignSettings, run_campaign
from tests.faults.harness.checker import check_history
from tests.faults.harness.cluster import DEFAULT_MEMORY_LIMIT, FaultCluster
from tests.faults.harness.combined_campaign import run_combined_campaign
from tests.faults.harness.deployment import DeployedCluster, repeat_operations, sample_machine
from tests.faults.harness.load import Load, LoadSettings
from tests.faults.harness.lowered_thresholds import lower_thresholds
from tests.faults.harness.patches import FREQUENT_MAINTENANCE, build_patch_environment
from tests.faults.harness.peak import run_peak_check
from tests.faults.harness.pipeline_campaign import list_pipeline_patches, run_pipeline_campaign
from tests.faults.harness.time_bound import DEFAULT_MARGIN_S


def parse_arguments():
    parser = argparse.ArgumentParser(prog="python -m tests.faults.harness", description=__doc__)
    commands = parser.add_subparsers(required=True)
    load = commands.add_parser("load", help="load any cluster until --duration or SIGTERM")
    load.set_defaults(run_command=run_load_command)
    load.add_argument("--cluster", type=Path, help="the cluster file")
    load.add_argument("--directory", type=Path, required=True, help="for the record files")
    load.add_argument("--task-directory", help="for the workers' record files, if different")

    operate = commands.add_parser("operate", help="repeat operations on any cluster, beside `load`")
    operate.set_defaults(run_command=run_operate_command)
    operate.add_argument(
        "--drain", nargs="+", required=True, help="workers that restart by themselves"
    )

    sample = commands.add_parser("sample", help="check that this machine's nodes do not grow")
    sample.set_defaults(run_command=run_sample_command)

    for command in (operate, sample):
        command.add_argument("--cluster", type=Path, required=True, help="the cluster file")
        command.add_argument("--directory", type=Path, required=True, help="for the record files")
        command.add_argument("--duration", type=float, default=3600, help="seconds")

    check = commands.add_parser("check", help="check all record files and node logs")
    check.set_defaults(run_command=run_check_command)
    check.add_argument("directories", type=Path, nargs="+", help="searched recursively")
    check.add_argument("--exactly-once", action="store_true", help="for a load without faults")

    campaign = commands.add_parser("campaign", help="load, faults and check on this machine")
    campaign.set_defaults(run_command=run_campaign_command, task_directory=None)
    campaign.add_argument("--directory", type=Path, help="a new directory for records and logs")
    campaign.add_argument("--workers", type=int, default=8)
    campaign.add_argument("--slots", type=int, default=2)
    campaign.add_argument("--shards", type=int, default=2)
    campaign.add_argument("--replicas", type=int, default=3, choices=[3, 5])
    campaign.add_argument("--memory-limit", type=int, default=DEFAULT_MEMORY_LIMIT, help="bytes")
    campaign.add_argument("--fault-count", type=int, default=CampaignSettings.fault_count)
    campaign.add_argument("--partitions", action="store_true", help="needs root, ip and nft")
    campaign.add_argument("--operations", action="store_true", help="also operate the cluster")
    campaign.add_argument(
        "--pipelines", action="store_true", help="library types, large results, retry and reuse"
    )
    campaign.add_argument(
        "--features",
        action="store_true",
        help="like --pipelines, with items, Dask, allowed failures, literals, pools and packages",
    )
    campaign.add_argument(
        "--lowered-thresholds", action="store_true", help="small segments, windows and subsets"
    )
    campaign.add_argument(
        "--combined",
        action="store_true",
        help="second attempts, suspensions, quotas, schedules and keys, with an added shard",
    )
    campaign.add_argument(
        "--automated",
        action="store_true",
        help="requests over HTTP, on up to --workers autoscaled workers and a pool with GPUs",
    )
    campaign.add_argument("--earlier-python", help="with --combined: its release stores keys first")
    campaign.add_argument("--bucket", action="store_true", help="with --features; needs SeaweedFS")
    campaign.add_argument(
        "--frequent-maintenance", action="store_true", help="snapshot and collect blobs often"
    )

    peak = commands.add_parser("peak", help="faults and check beside benchmarks.mix")
    peak.set_defaults(run_command=run_peak_command, task_directory=None)
    peak.add_argument("--directory", type=Path, required=True, help="new, for records and logs")
    peak.add_argument("--workers", type=int, default=1000)
    peak.add_argument("--slots", type=int, default=8)
    peak.add_argument("--shards", type=int, default=2)
    peak.add_argument("--task-rate", type=float, default=15_000, help="tasks/s of the mix")
    peak.add_argument("--stalls", action="store_true", help="stalls instead of replica faults")

    # `check` has no default, because the faults that others inject are not recorded.
    for command, default in (check, None), (campaign, DEFAULT_MARGIN_S), (peak, DEFAULT_MARGIN_S):
        command.add_argument(
            "--time-margin",
            type=float,
            default=default,
            help="seconds that a run may take without a fault, beyond 3 times its work",
        )

    for command in (load, campaign, peak):
        command.add_argument("--duration", type=float, default=60, help="seconds")
        command.add_argument("--concurrency", type=int, default=LoadSettings.concurrency)
        command.add_argument(
            "--rate", type=float, default=LoadSettings.rate, help="runs/s, at most"
        )
        command.add_argument("--scale", type=float, default=1.0, help="multiplies large payloads")
        command.add_argument("--run-timeout", type=float, default=LoadSettings.run_timeout_s)
        command.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    if getattr(arguments, "bucket", False) and (arguments.partitions or not arguments.features):
        parser.error("--bucket needs --features, and its server is unreachable with --partitions")
    return arguments


def build_load_settings(arguments):
    return LoadSettings(
        arguments.concurrency,
        arguments.rate,
        arguments.scale,
        arguments.seed,
        arguments.run_timeout,
        arguments.task_directory,
    )


def run_load_command(arguments):
    stop_request = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stop_request.set())
    with Load(arguments.cluster, arguments.directory, build_load_settings(arguments)) as load:
        stop_request.wait(arguments.duration)
    print(f"recorded run_count={len(load.finished_runs)} in {arguments.directory}")
    return 0


def run_operate_command(arguments):
    cluster = DeployedCluster(arguments.cluster, arguments.directory)
    repeat_operations(cluster, arguments.duration, arguments.drain)
    return 0


def run_sample_command(arguments):
    rows = sample_machine(arguments.cluster.parent, arguments.directory, arguments.duration)
    print(*rows, sep="\n")
    return 0 if rows and all(row.is_flat for row in rows) else 1


def run_check_command(arguments):
    report = check_history(arguments.directories, arguments.exactly_once, arguments.time_margin)
    return print_report(report)


def run_campaign_command(arguments):
    directory = arguments.directory or tempfile.mkdtemp(prefix="caravel-campaign-")
    print(f"records and logs: {directory}", flush=True)
    settings = CampaignSettings(
        arguments.duration,
        arguments.fault_count,
        arguments.operations,
        arguments.seed,
        arguments.time_margin,
    )
    sizes = (arguments.workers, arguments.slots, arguments.shards, arguments.replicas)
    patches = list_pipeline_patches(arguments.scale) if arguments.pipelines else ()
    patches += FREQUENT_MAINTENANCE if arguments.frequent_maintenance else ()
    patches += (lower_thresholds,) if arguments.lowered_thresholds else ()
    options = dict(zip(("workers", "slots", "shards", "replicas"), sizes, strict=True))
    options |= {"memory_limit": arguments.memory_limit, "uses_network": arguments.partitions}
    load_settings = build_load_settings(arguments)
    if arguments.combined:
        options["earlier_python"] = arguments.earlier_python
        return print_report(
            run_combined_campaign(Path(directory), settings, load_settings, patches, **options)
        )
    if arguments.automated:
        return print_report(
            run_automated_campaign(Path(directory), settings, load_settings, patches, **options)
        )
    if arguments.features:
        # Imported here because the other commands need neither Dask nor pytest.
        from tests.faults.harness.feature_campaign import run_feature_campaign

        return print_report(
            run_feature_campaign(
                Path(directory), settings, load_settings, patches, arguments.bucket, **options
            )
        )
    environment = build_patch_environment(directory, patches)
    with FaultCluster(directory, environment=environment, **options) as cluster:
        if arguments.pipelines:
            return print_report(run_pipeline_campaign(cluster, settings, load_settings))
        report, growth_rows = run_campaign(cluster, settings, load_settings)
    if arguments.operations:
        print(*growth_rows, sep="\n")
    return print_report(report)


def run_peak_command(arguments):
    slots, memory_limit = resolve_worker_resources(arguments.workers, arguments.slots, None)
    sizes = {"workers": arguments.workers, "slots": slots}
    mix_options = sizes | {"rate": arguments.task_rate, "seed": arguments.seed}
    load_settings = build_load_settings(arguments)
    with FaultCluster(
        arguments.directory, **sizes, shards=arguments.shards, memory_limit=memory_limit
    ) as cluster:
        report = run_peak_check(
            cluster,
            arguments.duration,
            mix_options,
            load_settings,
            arguments.stalls,
            arguments.time_margin,
        )
    return print_report(report)


def print_report(report):
    print(report)
    print(f"violation_count={report.violations.total()}")
    return 1 if report.violations else 0


if __name__ == "__main__":
    parsed_arguments = parse_arguments()
    sys.exit(parsed_arguments.run_command(parsed_arguments))
