"""Runs the scheduling model with rules removed by text substitution, and fits each one's effect.

    ablate_rules.py run RESULTS --cases small-mix --seeds 1 2 --variants none align_cut
    ablate_rules.py run RESULTS --cases small-mix --seeds 1 2 --random 40
    ablate_rules.py report RESULTS, or fit RESULTS

`run` skips the simulations that RESULTS already has. The substitutions apply to 24dd90e.
"""

import argparse
import json
import logging
import multiprocessing
import random
import sys
import time
import tomllib
from collections import defaultdict
from importlib.machinery import SourceFileLoader
from pathlib import Path

import numpy

DIRECTORY = Path(__file__).parent
RULES = tomllib.loads((DIRECTORY / "rules.toml").read_text())  # Name: file, old text, new text.
REMOVAL_PROBABILITY = 0.3
COUNT_NAMES = "kB", "packets", "end_s", "busy", "idle_ms", "max_slowdown"


def remove_rules(variant):
    """Edit the modules that are imported from now on."""
    edits = [RULES[name] for name in variant.split("+") if name in RULES]
    get_code = SourceFileLoader.get_code

    def get_edited_code(loader, name):
        if not (matches := [edit for edit in edits if loader.path.endswith(edit[0])]):
            return get_code(loader, name)
        source = loader.get_source(name)
        for _, old_text, new_text in matches:
            assert old_text in source, old_text
            source = source.replace(old_text, new_text)
        return compile(source, loader.path, "exec")

    SourceFileLoader.get_code = get_edited_code


def simulate_variant(job):
    case, variant, seed = job
    remove_rules(variant)
    logging.disable()
    sys.path.append(str(DIRECTORY.parent / "placement-under-overload"))
    import model

    counts, rows = model.simulate_case(case, variant, seed)
    figures = {name: counts[name] / counts["tasks"] for name in COUNT_NAMES}
    return {"job": job, "runs": [(row[0], row[3]) for row in rows], **figures}


def run_simulations(options, results):
    jobs = [(c, v, s) for s in options.seeds for c in options.cases for v in options.variants]
    for index in range(options.random):
        generator = random.Random(index)
        variant = "+".join(name for name in RULES if generator.random() < REMOVAL_PROBABILITY)
        jobs += [(c, variant, options.seeds[index % len(options.seeds)]) for c in options.cases]
    finished_jobs = {tuple(result["job"]) for result in results}
    jobs = [job for job in jobs if job not in finished_jobs]
    deadline = time.monotonic() + options.timeout
    with multiprocessing.Pool(options.processes, maxtasksperchild=1) as pool:
        iterator = pool.imap_unordered(simulate_variant, jobs)
        for index in range(len(jobs)):
            try:
                result = iterator.next(max(deadline - time.monotonic(), 0))
            except multiprocessing.TimeoutError:
                sys.exit(f"{len(jobs) - index} simulations remain after timeout={options.timeout}")
            with options.results.open("a") as file:
                print(json.dumps(result), file=file)


def summarize_results(results):
    runs = numpy.array([run for result in results for run in result["runs"]])
    small_slowdowns = runs[runs[:, 1] <= 100, 0]
    return {
        "mean": runs[:, 0].mean(),
        "p50": numpy.median(runs[:, 0]),
        "p99": numpy.quantile(runs[:, 0], 0.99),
        "small_mean": small_slowdowns.mean() if len(small_slowdowns) else 1,
        "small_p99": numpy.quantile(small_slowdowns, 0.99) if len(small_slowdowns) else 1,
        **{name: numpy.mean([result[name] for result in results]) for name in COUNT_NAMES},
    }


def print_variants(results):
    groups = defaultdict(list)
    for result in results:
        groups[tuple(result["job"][:2])].append(result)
    for key, group in sorted(groups.items()):
        figures = (f"{name}={value:.4g}" for name, value in summarize_results(group).items())
        print(*figures, f"n={len(group)}", *key)


def print_effects(results):
    """Print each removal's effect and standard error, in percent, by least squares."""
    names = "mean", "p99", "kB", "packets"
    for case in sorted({result["job"][0] for result in results}):
        group = [result for result in results if result["job"][0] == case]
        seeds = sorted({result["job"][2] for result in group})
        matrix = numpy.array(
            [
                [name in variant.split("+") for name in RULES] + [seed == item for item in seeds]
                for _, variant, seed in (result["job"] for result in group)
            ],
            float,
        )
        figures = [summarize_results([result]) for result in group]
        values = 100 * numpy.log([[row[name] for name in names] for row in figures])
        effects = numpy.linalg.lstsq(matrix, values)[0]
        variances = ((values - matrix @ effects) ** 2).sum(0) / (len(group) - matrix.shape[1])
        errors = numpy.outer(numpy.linalg.pinv(matrix.T @ matrix).diagonal(), variances) ** 0.5
        print(case, f"n={len(group)}", *names)
        for name, row, row_errors in zip(RULES, effects, errors, strict=False):
            print(f"  {name:22}", *map("{:+6.1f}±{:.1f}".format, row, row_errors))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("command", choices=["run", "report", "fit"])
    parser.add_argument("results", type=Path)
    parser.add_argument("--cases", nargs="+", default=["small-mix"])
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    parser.add_argument("--variants", nargs="+", default=[])
    parser.add_argument("--random", type=int, default=0, help="count of random variants")
    parser.add_argument("--processes", type=int, default=6)
    parser.add_argument("--timeout", type=float, default=3600, help="seconds")
    options = parser.parse_args()
    options.results.touch()
    results = list(map(json.loads, options.results.read_text().splitlines()))
    if options.command == "run":
        run_simulations(options, results)
    else:
        (print_variants if options.command == "report" else print_effects)(results)


if __name__ == "__main__":
    main()
