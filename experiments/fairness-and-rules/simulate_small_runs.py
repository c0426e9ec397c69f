"""Prints the mean and worst seconds of small runs on a full cluster, without the rules in argv."""

import random
import statistics
import sys

from ablate_rules import remove_rules


def main():
    remove_rules(sys.argv[1])
    from tests.simulation import test_fair_sharing as tests

    cases = {
        "layers": (tests.build_layers(6, 5, random.Random(0)), 0.4),
        "fork_join": (tests.build_fork_join(28), 0.4),
    }
    figures = []
    for name, arguments in cases.items():
        durations_s = [tests.measure_small_run(*arguments, seed) for seed in range(20)]
        figures.append(f"{name}={statistics.mean(durations_s):.2f}/{max(durations_s):.2f}")
    print(*figures, sys.argv[1])


if __name__ == "__main__":
    main()
