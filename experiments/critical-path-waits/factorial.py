"""Estimates the effect of each factor from simulations that enable a random half of the factors.

Usage: PYTHONPATH=.:experiments/placement-under-overload python factorial.py LOG N BASE FACTOR...
BASE and each FACTOR are variants of the model. LOG gains N results, and all are fitted.
"""

import json
import logging
import random
import statistics
import sys
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import model
import numpy as np

SEEDS = 1, 3, 4, 5


def append_result(log_path, base, factors, seed):
    logging.disable()
    counts, rows = model.simulate_case("peak", "+".join([base, *factors]), seed)
    slowdowns = sorted(row[0] for row in rows)
    metrics = {
        "mean": statistics.mean(slowdowns),
        "p40_to_p60": statistics.mean(slowdowns[len(rows) * 2 // 5 : len(rows) * 3 // 5]),
        "above_p95": statistics.mean(slowdowns[len(rows) * 19 // 20 :]),
        **{name: counts[name] / counts["tasks"] for name in ("kB", "packets")},
    }
    with log_path.open("a") as file:
        print(json.dumps([seed, factors, metrics]), file=file)


def print_effects(log_path):
    results = list(map(json.loads, log_path.read_text().splitlines()))
    columns = [*SEEDS, *sorted({factor for _, factors, _ in results for factor in factors})]
    design = np.array([[x in (seed, *factors) for x in columns] for seed, factors, _ in results])
    values = np.array([list(metrics.values()) for *_, metrics in results])
    inverse = np.linalg.pinv(design.astype(float))
    effects = inverse @ values
    variances = ((values - design @ effects) ** 2).sum(0) / max(len(results) - len(columns), 1)
    errors = np.sqrt(variances * (inverse[len(SEEDS) :] ** 2).sum(1).mean())
    print(*results[0][2], f"simulation_count={len(results)}")
    for name, row in zip([*columns, "standard error"], [*effects, errors], strict=True):
        print(*(f"{value:+9.3f}" for value in row), name)


def main():
    log_name, count, base, *factors = sys.argv[1:]
    with ProcessPoolExecutor(6, max_tasks_per_child=1) as pool:
        futures = [
            pool.submit(
                append_result,
                Path(log_name),
                base,
                [factor for factor in factors if random.random() < 0.5],
                SEEDS[index % len(SEEDS)],
            )
            for index in range(int(count))
        ]
        for future in futures:
            future.result()
    print_effects(Path(log_name))


if __name__ == "__main__":
    main()
