"""A schedule starts one run for each time, under leader changes, partitions and clock steps."""

import itertools
import time

import caravel
from tests.faults.harness import faults, patches
from tests.faults.harness.clock_steps import apply_clock_offsets, set_clock_offset
from tests.faults.harness.network import can_create_network
from tests.support import wait_until

NAME = "every-second"
OUTAGE_DURATION_S = 30  # From docs/pipelines.md, so that the product cannot lower it.
FORWARD_STEP_S = 50
TIMEOUT_S = 120


def test_each_time_has_one_run_or_is_missed(start_scenario):
    scenario = start_scenario(
        workers=2,
        uses_network=can_create_network(),
        patches=[apply_clock_offsets, *patches.FREQUENT_MAINTENANCE],
    )
    cluster, table = scenario.cluster, bytes(range(256)) * 1000

    def build_graph(scheduled_time):
        return caravel.task(sum).bind([int(scheduled_time.timestamp()), len(table)])

    def wait_for_run_after(unix_time):
        def find_later_time():
            run = client.get_pipeline(NAME, timeout=TIMEOUT_S).last_run
            return run and run.scheduled_at > unix_time and run.scheduled_at

        return wait_until(find_later_time, TIMEOUT_S, 0.1)

    def list_runs():
        runs = client.list_runs(None, name_prefix=NAME, timeout=TIMEOUT_S)
        return sorted(runs, key=lambda run: run.pipeline.scheduled_at)

    with caravel.connect(cluster.cluster_file) as client:
        first_time = client.register_pipeline(NAME, build_graph, schedule="* * * * * *").next_run_at
        store_faults = [faults.kill_leader, faults.pause_leader, faults.kill_majority]
        store_faults += [faults.isolate_leader] if cluster.network else []
        with scenario.apply_load():
            for fault in [*store_faults, faults.kill_all_nodes]:
                fault(cluster, faults.create_fixed_generator(duration_s=2.0))
                client.register_pipeline(NAME, build_graph, schedule="* * * * * *", timeout=None)
                cluster.wait_until_recovered()
                wait_for_run_after(time.time())
        scenario.assert_promises()
        for previous, run in itertools.pairwise(list_runs()):
            if run.pipeline.scheduled_at > (due_time := previous.pipeline.scheduled_at + 1):
                assert run.submitted_at - due_time > OUTAGE_DURATION_S, "missed without an outage"

        for offset_s in (86_400, -86_400):
            set_clock_offset(cluster, [leader := cluster.find_leader()], offset_s)
            assert wait_for_run_after(time.time() + 2) <= time.time()
            set_clock_offset(cluster, [leader], 0)
        set_clock_offset(cluster, cluster.list_replicas(), FORWARD_STEP_S)
        last_time = wait_for_run_after(time.time() + FORWARD_STEP_S)
        set_clock_offset(cluster, cluster.list_replicas(), FORWARD_STEP_S - 3)
        wait_for_run_after(last_time + 1)

        info, runs = client.register_pipeline(NAME, build_graph), list_runs()
        times = [run.pipeline.scheduled_at for run in runs]
        last_time = max(times[-1], *info.missed_times)
        assert len(set(times)) == len(times)
        assert len(times) + info.missed_count == last_time + 1 - first_time
        assert info.missed_count > OUTAGE_DURATION_S and set(times).isdisjoint(info.missed_times)
        results = [client.get_run(run.id).result(TIMEOUT_S) for run in runs]
        assert results == [unix_time + len(table) for unix_time in times]
