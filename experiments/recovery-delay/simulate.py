"""Print the delay that one fault causes a run on an otherwise idle simulated cluster.

Usage: PYTHONPATH=. python experiments/recovery-delay/simulate.py kill|pause|machine|reset
"""

import random
import statistics
import sys

from tests.faults.harness.graphs import build_chain, build_layers, build_reduction
from tests.simulation import test_fair_sharing
from tests.simulation.system_scenario import patch_global_state

SHAPES = {
    "chain": build_chain(12),
    "reduction": build_reduction(256),
    "layers": build_layers(12, 10, random.Random(0)),
}
test_fair_sharing.WORKER_COUNT = 12


def measure_duration_s(shape, seed, fault_name=None, fault_delay_s=0):
    system = test_fair_sharing.start_fault_free_system(seed)
    with patch_global_state(system, seed):
        system.clock.run_for(5)
        get_record = test_fair_sharing.submit_run(system, shape, 0.3, "user", output_size=100_000)
        if fault_name:
            system.clock.run_for(fault_delay_s)
            owner_ids = sorted({item.owner for item in get_record().assignments.values()})
            workers = [system.workers[random.Random(seed).choice(owner_ids)]]
            if fault_name == "machine":
                peers = [item for item in system.workers.values() if item is not workers[0]]
                workers += random.Random(seed).sample(peers, 3)
            for worker in workers:
                if fault_name == "kill":
                    worker.kill(closes_connections=True)
                elif fault_name == "reset":
                    worker._connection.close()
                else:
                    worker.process.pause(100)
        assert system.clock.run_until(lambda: get_record().status == "completed", 100)
    return get_record().finished_at - get_record().submitted_at


for name, shape in SHAPES.items():
    delays_s = []
    for seed in range(10):
        duration_s = measure_duration_s(shape, seed)
        fault_delay_s = (0.4 + 0.05 * seed) * duration_s
        delays_s.append(measure_duration_s(shape, seed, sys.argv[1], fault_delay_s) - duration_s)
    print(f"{name}: mean={statistics.mean(delays_s):.2f} max={max(delays_s):.2f}", end="; ")
print()
