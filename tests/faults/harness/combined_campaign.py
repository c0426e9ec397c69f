"""A campaign of the combined load beside keys and a schedule. It also adds a shard."""

import contextlib
import dataclasses
import functools
import itertools
import operator
from unittest.mock import patch

import caravel
from caravel.protocol import limits
from tests.faults.harness import operations
from tests.faults.harness.campaign import check_cluster, inject_faults
from tests.faults.harness.cluster import FaultCluster
from tests.faults.harness.combined_load import (
    GRAPH_PIPELINE_NAME,
    UNSUSPENDED_TASK_NAME,
    CombinedLoad,
    build_described_graph,
    get_user,
)
from tests.faults.harness.faults import drain_worker
from tests.faults.harness.key_load import KeyLoad, store_earlier_keys
from tests.faults.harness.lowered_thresholds import SEGMENT_TASK_COUNT, lower_thresholds
from tests.faults.harness.patches import build_patch_environment, extend_silence_limit
from tests.faults.harness.pipeline_campaign import (
    restore_backup,
    save_backup,
    wait_for_leaks_to_end,
)
from tests.faults.harness.recording_client import RecordingClient
from tests.faults.harness.stalls import check_written_files

_QUOTAS = {"ada": 4, "maps": 7}
_TEAM_MEMBERS = "ada", "bob"
_SCHEDULE_NAME, _SCHEDULE_INTERVAL_S = "schedule", 2
_OUTAGE_DURATION_S = 30  # From docs/pipelines.md.


def run_combined_campaign(directory, settings, load_settings, patches, earlier_python, **options):
    """Return the checker's report. Without faults, it also checks execution counts and quotas."""
    has_faults, timeout_s = bool(settings.fault_count), load_settings.run_timeout_s
    patches += (lower_thresholds,) if has_faults else (lower_thresholds, extend_silence_limit)
    options["environment"] = build_patch_environment(directory, dict.fromkeys(patches))
    worker_count = options.pop("workers")
    with (
        patch.object(limits, "SEGMENT_TASK_COUNT", SEGMENT_TASK_COUNT),  # Clients pack their plans.
        FaultCluster(directory, workers=0, **options) as cluster,
    ):
        keys = KeyLoad(
            cluster, store_earlier_keys(cluster, earlier_python) if earlier_python else {}
        )
        cluster.wait_until_ready(cluster.add_workers(worker_count))
        first_time = _configure_cluster(cluster)
        half = dataclasses.replace(
            settings, duration_s=settings.duration_s / 2, fault_count=settings.fault_count // 2
        )
        with (
            CombinedLoad(cluster.cluster_file, directory, load_settings) as load,
            keys.apply_load(),
        ):
            inject_faults(cluster, half, [{drain_worker: 1}])
            operations.add_shard(cluster, None)  # The next faults hit the transfer of its keys.
            inject_faults(cluster, dataclasses.replace(half, seed=~half.seed), [{drain_worker: 1}])
        report = check_cluster(cluster, settings.time_margin_s, not has_faults)
        _check_attempts(cluster, load.finished_runs, report)
        _check_slots(cluster, report, has_faults)
        _check_schedule(cluster, first_time, report, timeout_s)
        keys.check_keys(report, timeout_s)
        _check_restore(cluster, report, timeout_s)
        keys.check_keys(report, timeout_s)
    return report


def _build_scheduled_graph(scheduled_time):
    numbers = [int(scheduled_time.timestamp())] * 8
    return caravel.task(min).bind(caravel.task(operator.neg).map(numbers))


def _configure_cluster(cluster):
    """Return the schedule's first time."""
    for user in _TEAM_MEMBERS:
        cluster.run_command("user", "set-team", user, "maps")
    with caravel.connect(cluster.cluster_file) as client:
        for name, max_slots in _QUOTAS.items():
            client.set_quota(name, max_slots)
        client.register_pipeline(GRAPH_PIPELINE_NAME, build_described_graph, shared=True)
        options = {"schedule": f"*/{_SCHEDULE_INTERVAL_S} * * * * *", "speculative": True}
        return client.register_pipeline(
            _SCHEDULE_NAME, _build_scheduled_graph, user="bob", **options
        ).next_run_at


def _check_attempts(cluster, runs, report):
    with contextlib.closing(RecordingClient(cluster.cluster_file, cluster.directory)) as client:
        for path, is_committed in check_written_files(client, cluster.directory, runs):
            report.counts["written files"] += 1
            if not is_committed:
                report.add_violation("file", f"{path=} is not the committed attempt's")
    with caravel.connect(cluster.cluster_file) as client:
        for _, run_id in runs:
            for task in client.get_run(run_id).list_tasks():
                report.counts["second attempts"] += task.second_attempt_count
                report.counts["second attempts that won"] += bool(task.stalled_s)
                report.counts["suspended tasks"] += bool(task.suspended_s)
                if task.second_attempt_count > 3 * bool(task.speculative):
                    report.add_violation("second attempt", f"{run_id=} has {task=}")
                if task.suspended_s and task.name == UNSUSPENDED_TASK_NAME:
                    report.add_violation("suspension", f"{run_id=} has {task=}")


def _check_slots(cluster, report, has_faults):
    """A worker that is given up as lost may exceed a quota, so with faults it is only counted."""
    intervals = list(
        map(str.split, (cluster.directory / "slot-intervals").read_text().splitlines())
    )
    for name, users in ("ada", ["ada"]), ("maps", _TEAM_MEMBERS):
        events = sorted(
            (float(moment), change)
            for key, *moments in intervals
            if get_user(key) in users
            for moment, change in zip(moments, (1, -1), strict=True)
        )
        slot_count = max(itertools.accumulate(change for _, change in events), default=0)
        report.counts[f"most slots of {name}, with max_slots={_QUOTAS[name]}"] = slot_count
        if slot_count > _QUOTAS[name] and not has_faults:
            report.add_violation("quota", f"{name=} held {slot_count=}")


def _check_schedule(cluster, first_time, report, timeout_s):
    """Stop the schedule. Each of its times has one right run, or was missed in an outage."""
    with caravel.connect(cluster.cluster_file) as client:
        info = client.register_pipeline(_SCHEDULE_NAME, _build_scheduled_graph, user="bob")
        runs = client.list_runs(None, name_prefix=_SCHEDULE_NAME)
        runs.sort(key=lambda run: run.pipeline.scheduled_at)
        times = sorted([run.pipeline.scheduled_at for run in runs] + info.missed_times)
        if times != list(range(first_time, times[-1] + 1, _SCHEDULE_INTERVAL_S)):
            report.add_violation("schedule", f"{first_time=} is followed by {times=}")
        due_time = first_time
        for run in runs:
            scheduled_at = run.pipeline.scheduled_at
            if scheduled_at > due_time and run.submitted_at - due_time <= _OUTAGE_DURATION_S:
                report.add_violation("schedule", f"{due_time=} was missed without an outage")
            if client.get_run(run.id).result(timeout_s) != -scheduled_at:
                report.add_violation("P2", f"run_id={run.id} has a wrong result")
            due_time = scheduled_at + _SCHEDULE_INTERVAL_S
    report.counts.update({"scheduled runs": len(runs), "missed times": info.missed_count})


def _check_restore(cluster, report, timeout_s):
    """Quotas, teams and pipelines that are deleted after a backup return with it."""

    def list_used_quotas(client):
        return [quota for quota in client.list_quotas() if quota.used_slot_count]

    def read_settings():
        with caravel.connect(cluster.cluster_file) as client:
            for quota in wait_for_leaks_to_end(
                functools.partial(list_used_quotas, client), timeout_s
            ):
                report.add_violation("leak", f"{quota=} after all runs have ended")
            return client.list_quotas(), client.list_pipelines()

    expected = quotas, pipelines = read_settings()
    save_backup(cluster)
    with caravel.connect(cluster.cluster_file) as client:
        for quota in quotas:
            client.set_quota(quota.name)
        for pipeline in pipelines:
            client.delete_pipeline(pipeline.name)
    restore_backup(cluster)
    cluster.start_nodes(list(cluster.specs))
    cluster.wait_until_recovered()
    if (actual := read_settings()) != expected or len(quotas) != len(_QUOTAS):
        report.add_violation("restore", f"{actual=} differs from {expected=}")
    with caravel.connect(cluster.cluster_file) as client:
        arguments = {"scheduled_time": "1970-01-01T00:01"}
        if client.submit_pipeline(_SCHEDULE_NAME, arguments, user="bob").result(timeout_s) != -60:
            report.add_violation("restore", "a restored pipeline has a wrong result")
