"""The command-line options that select a mix, and its arrivals for each client process."""

import argparse
import contextlib
import dataclasses
import functools
import math
import os
from collections import Counter
from pathlib import Path

from benchmarks.workloads.arrivals import MAX_RUN_SIZE, USER_COUNT, Arrival, generate_arrivals
from benchmarks.workloads.code_versions import assign_code_versions
from benchmarks.workloads.continent import CONTINENT_USER
from benchmarks.workloads.mixes import MIXES
from benchmarks.workloads.scenarios import FLOOD_USER, SCENARIOS


def add_stall_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--stall-share",
        type=float,
        default=0.0,
        help="of the attempts of roots and their successors, which stall for 5 to 20 s",
    )
    parser.add_argument("--speculative", action="store_true", help="Caravel only: the run option")


def add_mix_arguments(parser: argparse.ArgumentParser) -> None:
    add_stall_arguments(parser)
    parser.add_argument("--mix", choices=MIXES, default="caldera")
    parser.add_argument("--scenario", choices=SCENARIOS, help="instead of the mix and its rate")
    parser.add_argument("--rate", type=float, default=15_000, help="offered tasks per second")
    parser.add_argument("--flood-rate", type=float, help="further tasks per second from one user")
    parser.add_argument(
        "--overload",
        type=float,
        nargs=2,
        metavar=("FACTOR", "SECONDS"),
        help="offer FACTOR times the rate for the first SECONDS",
    )
    parser.add_argument("--duration", type=float, default=60, help="seconds of arrivals")
    parser.add_argument("--scale", type=float, default=0.001, help="of the 1 to 60 MB payloads")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--clients", type=int, default=8, help="client processes per machine")
    parser.add_argument("--timeout", type=float, default=120, help="seconds after the arrivals")
    parser.add_argument("--max-run-size", type=int, default=MAX_RUN_SIZE, help="tasks")
    parser.add_argument("--users", type=int, default=USER_COUNT, help="Zipf-distributed")
    parser.add_argument("--one-user-per-client", action="store_true", help="instead of --users")
    parser.add_argument(
        "--cpu-bound",
        action="store_true",
        help="Caravel only: steps call rasterio, xarray and scikit-learn instead of sleeping",
    )
    parser.add_argument(
        "--code-versions",
        type=int,
        help="Caravel only: each user's runs ship one of this many versions of the tasks' module",
    )
    parser.add_argument("--fault-interval", type=float, default=10, help="seconds")
    parser.add_argument(
        "--touch-memory", type=int, help="GiB to write and free before the arrivals"
    )
    parser.add_argument(
        "--record", type=Path, help="save the measurement for benchmarks.time_table"
    )


def list_fault_offsets_s(options: argparse.Namespace) -> list[float]:
    """Return the middle of each `--fault-interval` of the arrivals."""
    count = math.ceil(options.duration / options.fault_interval - 0.5)
    return [(index + 0.5) * options.fault_interval for index in range(count)]


def prepare_arrivals(
    options: argparse.Namespace, machine_count: int = 1, reference_probe_s: float | None = None
) -> contextlib.AbstractContextManager[list[Arrival]]:
    generate = functools.partial(
        generate_arrivals,
        payload_scale=options.scale,
        mix_name=options.mix,
        user_count=options.users,
        max_run_size=options.max_run_size,
    )
    arrivals = generate(options.seed, options.rate, options.duration)
    if options.scenario:
        arguments = options.workers * options.slots, options.duration, options.scale, options.seed
        arrivals = list(SCENARIOS[options.scenario](*arguments))
    if options.overload:
        factor, overload_s = options.overload
        arrivals += generate(options.seed + 2 * 10**6, (factor - 1) * options.rate, overload_s)
    if options.one_user_per_client:
        client_count = options.clients * machine_count
        arrivals = [
            dataclasses.replace(arrival, user=f"analyst-{index % client_count}")
            for index, arrival in enumerate(arrivals)
        ]
    if options.flood_rate:
        flood_seed = options.seed + 10**6
        arrivals += generate_arrivals(
            flood_seed, options.flood_rate, options.duration, options.scale, FLOOD_USER, options.mix
        )
    arrivals.sort(key=lambda arrival: arrival.time_s)
    if reference_probe_s and options.mix == "rasters" and not options.scenario:
        arrivals = [
            dataclasses.replace(
                arrival,
                build_workflow=functools.partial(
                    arrival.build_workflow, reference_probe_s=reference_probe_s
                ),
            )
            for arrival in arrivals
        ]
    if options.stall_share:
        if (
            options.cpu_bound
            or options.mix not in ("caldera", "pipelines")
            or options.engine != "caravel"
        ):
            raise SystemExit(
                "--stall-share needs Caravel, and sleeping steps of caldera or pipelines"
            )
        os.environ["MIX_STALL_SHARE"] = str(options.stall_share)  # Clients send it with the tasks.
    version_count = options.code_versions or MIXES[options.mix].code_version_count
    if options.cpu_bound:
        if options.mix == "rasters":
            raise SystemExit("--cpu-bound does not support --mix rasters")
        return assign_code_versions(arrivals, version_count, "library_functions")
    if version_count > 1 and options.engine == "caravel":
        module_name = arrivals[0].module_name.rpartition(".")[2]
        return assign_code_versions(arrivals, version_count, module_name)
    return contextlib.nullcontext(arrivals)


def split_arrivals(arrivals: list[Arrival], client_count: int) -> list[list[Arrival]]:
    """Give all runs of a user to one client, except the flood, which one process cannot submit."""
    run_counts = Counter(arrival.user for arrival in arrivals if arrival.user != FLOOD_USER)
    if CONTINENT_USER in run_counts:  # Building its graph would delay the process's other runs.
        run_counts[CONTINENT_USER] = len(arrivals)
    client_run_counts = [0] * client_count
    client_indices = {}
    for user, run_count in run_counts.most_common():
        client_index = client_indices[user] = client_run_counts.index(min(client_run_counts))
        client_run_counts[client_index] += run_count
    shares: list[list[Arrival]] = [[] for _ in range(client_count)]
    for index, arrival in enumerate(arrivals):
        shares[client_indices.get(arrival.user, index % client_count)].append(arrival)
    return shares
