"""The system scenario with deep graphs, and with thresholds at which they get lineage copies."""

import random
from unittest.mock import patch

from caravel.store.leader import lineage_copies, restore_planner
from tests.faults.harness.graphs import build_chain, build_k_means, build_stencil
from tests.simulation import workload
from tests.simulation.system_scenario import simulate_system


def _draw_deep_inputs(generator, task_count):
    shapes = build_chain(task_count), build_stencil(3, task_count), build_k_means(2, task_count)
    return generator.choice(shapes)[:task_count]


def simulate_lineages(seed):
    generator, counts = random.Random(seed), {"lineage copies": 0, "restore plans": 0}
    min_lineage_s = generator.choice([0.001, 0.2, 1.0])

    def count_calls(name, function):
        def call_function(*arguments):
            result = function(*arguments)
            counts[name] += bool(result)
            return result

        return call_function

    copy_output = count_calls("lineage copies", lineage_copies.LineageCopies._copy_output)
    with (
        patch.object(workload, "_draw_inputs", _draw_deep_inputs),
        patch.object(lineage_copies.LineageCopies, "_copy_output", copy_output),
        patch.multiple(
            lineage_copies,
            FIRST_LINEAGE_S=min_lineage_s,
            MIN_LINEAGE_S=min_lineage_s,
            LINEAGE_PER_COPY_TIME=1,
        ),
        patch.multiple(
            restore_planner,
            build_restore_plan=count_calls("restore plans", restore_planner.build_restore_plan),
            MAX_COMMAND_ITEM_COUNT=generator.choice([2, 1000]),
        ),
    ):
        counters = simulate_system(seed, is_dynamic=generator.random() < 0.5)
    counters.update(counts)
    return counters
