"""One shard's view of the Caldera mix, while its leader stops in silence.

Usage: PYTHONPATH=src:. python experiments/silent-leaders/simulate.py [--probe] [--in-delegation]

The simulator's workers find a new leader at once. These follow the rules of `LeaderLink` instead.
"""

import argparse
import importlib
import math
from collections import Counter, defaultdict

from benchmarks.harness.statistics import summarize_samples
from benchmarks.workloads.arrivals import generate_arrivals
from caravel.protocol.worker_messages import RequestHeartbeat
from caravel.store_client.leader_link import MIN_SWITCH_SILENCE_S, SEARCH_AFTER_SILENCE_S
from caravel.worker.network import _ANSWERED_TYPES
from tests.simulation import environment, system_scenario, test_fair_sharing
from tests.simulation.worker import Worker

harness = importlib.import_module("experiments.immediate-restores.simulate")

START_S, FAULT_S, SLOT_COUNT = 12, 22, 8
PROMOTION_POLL_INTERVAL_S = 0.05
environment.MAX_STEP_COUNT = math.inf


class LinkedWorker(Worker):
    sends_probes = False
    _silent_since = _search_time = math.inf
    _promoted_term = 0

    def send_to_store(self, shard_index, message):
        if isinstance(message, _ANSWERED_TYPES):
            self._silent_since = min(self._silent_since, self.get_time())
        super().send_to_store(shard_index, message)

    def _handle_store_message(self, message):
        self._silent_since = self._search_time = math.inf
        super()._handle_store_message(message)

    def _handle_tick(self):
        if self.get_time() - self._silent_since > MIN_SWITCH_SILENCE_S:
            self._search_time = self._silent_since + SEARCH_AFTER_SILENCE_S
        super()._handle_tick()

    def _follow_leader(self):
        now = self.get_time()
        self.process.call_later(
            PROMOTION_POLL_INTERVAL_S if now > FAULT_S else 1, self._follow_leader
        )
        leader = max(self._system.shard.get_leaders(), key=get_term, default=None)
        if leader is None or get_term(leader) <= self._leader_term:
            return
        is_promotion, self._promoted_term = get_term(leader) > self._promoted_term, get_term(leader)
        if is_promotion and self.sends_probes and self._connection:
            self.scheduler.handle_store_message(0, RequestHeartbeat())
        is_silent = now - self._silent_since > MIN_SWITCH_SILENCE_S
        if (
            self._connection is None
            or now >= self._search_time
            or (is_silent and (is_promotion or self.sends_probes))
        ):
            self._silent_since = self._search_time = math.inf
            self._connect_to_leader(leader)
            self.connected_at = now


def get_term(replica):
    return replica.core.state.term


def simulate_mix(options, seed):
    LinkedWorker.sends_probes = options.probe
    test_fair_sharing.WORKER_COUNT, test_fair_sharing.SLOTS_PER_WORKER = 0, SLOT_COUNT
    system = test_fair_sharing.start_fault_free_system(seed)
    shard, clock, counts = system.shard, system.clock, Counter()
    shard.disk_latency_s, shard.snapshot_interval = 0.008, 10**9
    system.worker_nodes = [f"machine-{index // 4}:{index}" for index in range(options.workers)]

    def start_worker(node):
        worker = system.workers[f"{node}/0"] = LinkedWorker(system, node, f"{node}/0")
        # It polls this shard in turn with the others.
        worker.scheduler.state.runs_by_shard.update(dict.fromkeys(range(1, options.shards), True))

    for node in system.worker_nodes:  # This spreads their idle heartbeats.
        clock.call_later(clock.random.uniform(1, 10), start_worker, node)
    system.checker.check_execution = lambda spec: counts.update(
        ["restores" if spec.expected_digest else "tasks"]
    )
    rate = options.load * SLOT_COUNT * options.workers / 0.425
    arrivals = generate_arrivals(seed, rate, 18, 0.056, None, "caldera", 900, 600)
    workflows, get_leaders, lost_leaders = [], shard.get_leaders, []
    fault_times = [FAULT_S]
    shard.get_leaders = lambda: [item for item in get_leaders() if item not in lost_leaders]

    def submit_run(arrival):
        if shard.get_leaders():  # Otherwise its client chooses another shard.
            workflows.append(arrival.build_workflow())
            harness.submit_workflow(system, workflows[-1], arrival.user)

    def stop_after_delegation():
        """The followers get the claim, and its recipient gets no result."""
        if shard.get_leaders()[0].application.gateway._relay._logged_claims:
            clock.call_later(0.004, stop_leader)
        else:
            clock.call_later(0.001, stop_after_delegation)

    def stop_leader():
        fault_times.append(clock.now)
        lost_leaders.extend(shard.get_leaders())
        lost_leaders[0].process.pause(1000)

    def count_shards():
        for leader in shard.get_leaders():
            if gateway := leader.application.gateway:
                gateway._get_shards = lambda: [[]] * options.shards
        clock.call_later(0.1, count_shards)

    for arrival in arrivals:
        clock.call_later(START_S + arrival.time_s, submit_run, arrival)
    if not options.no_fault:
        clock.call_later(FAULT_S, stop_after_delegation if options.in_delegation else stop_leader)
    with system_scenario.patch_global_state(system, seed):
        count_shards()
        clock.run_for(START_S + 20)
        [leader] = shard.get_leaders()
        assert clock.run_until(lambda: not leader.application.state.table.runs, 200)
    samples = defaultdict(list)
    for workload, workflow in zip(system.workloads.values(), workflows, strict=True):
        if (record := leader.application.get_record(workload.run_id)) is None:
            continue  # The fault preceded its commit.
        assert record.status == "completed"
        delay_s = record.finished_at - record.submitted_at - workflow.compute_critical_path_s()
        counts["lost tasks"] += sum(item.loss_count for item in record.fault_counts.values())
        if record.submitted_at <= fault_times[-1] <= record.finished_at:
            samples["delay of the active runs, s"].append(delay_s)
        elif record.submitted_at > fault_times[-1]:
            samples["delay of later runs, s"].append(delay_s)
    if lost_leaders:
        times = [worker.connected_at - fault_times[-1] for worker in system.workers.values()]
        samples["return of the workers, s"] += times
    return samples, counts


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--probe", action="store_true", help="a promotion probes the old leader")
    parser.add_argument("--in-delegation", action="store_true", help="stop it during one")
    parser.add_argument("--no-fault", action="store_true")
    parser.add_argument("--workers", type=int, default=400)
    parser.add_argument("--shards", type=int, default=12)
    parser.add_argument("--load", type=float, default=0.06)
    parser.add_argument("--seed-count", type=int, default=9)
    parser.add_argument("--process-count", type=int, default=3)
    samples, counts = harness.simulate_seeds(simulate_mix, parser.parse_args())
    for name, values in samples.items():
        print(f"{name}: count={len(values)}", summarize_samples(values))
    print(dict(counts))


if __name__ == "__main__":
    main()
