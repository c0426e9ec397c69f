"""Simulates one user's run beside another user's equal work, as one run or as small runs."""

from tests.simulation.system_scenario import patch_global_state
from tests.simulation.test_fair_sharing import start_fault_free_system, submit_run
from tests.simulation.test_scheduling import SLOT_COUNT, measure_duration_s

CONCURRENCY = 3


def measure_first_run_s(task_count, run_count):
    system = start_fault_free_system(0)
    with patch_global_state(system, 0):
        system.clock.run_for(5)
        get_record = submit_run(system, [[]] * task_count, 0.25, "ada")
        system.clock.run_for(0.5)
        record_getters = []
        for index in range(run_count):
            if index >= CONCURRENCY:
                measure_duration_s(system, record_getters[index - CONCURRENCY])
            record_getters.append(submit_run(system, [[]] * (task_count // run_count), 0.25, "bob"))
        return round(measure_duration_s(system, get_record), 1)


for alone_s in 4, 16, 60:
    durations_s = [measure_first_run_s(4 * alone_s * SLOT_COUNT, n) for n in (1, 4 * alone_s)]
    print(f"{alone_s=}; beside one run, and beside small runs: {durations_s}")
