"""Run a mix on separate machines, on a new cluster with encryption, and record the measurement.

Start this command with the same options on every machine, each with its own `--role` and `--host`.
One more process has the role `coordinator`; it can share a client machine. Every process ends by
itself, also if the engine hangs, and deletes its data. `benchmarks.time_table` reads the record.

The coordinator sends the new cluster's secret unencrypted, so use a private network.
"""

import argparse
import signal
import sys
import tempfile
from pathlib import Path

from benchmarks.engines.caravel_clusters import REPLICA_COUNT
from benchmarks.fleet.coordinator import ROLES, Coordinator
from benchmarks.fleet.machine import run_machine
from benchmarks.harness.mix_report import print_figures, summarize_continent
from benchmarks.harness.table_figures import compute_table_figures
from benchmarks.time_table import format_table
from benchmarks.workloads.options import add_mix_arguments


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--role", choices=[*ROLES, "coordinator"], required=True)
    parser.add_argument("--host", required=True, help="at which the others reach this machine")
    parser.add_argument("--coordinator", required=True, metavar="HOST")
    parser.add_argument("--machines", type=int, required=True, help="without the coordinator")
    parser.add_argument("--key", required=True, help="a secret, and new for each measurement")
    parser.add_argument(
        "--port",
        type=int,
        default=7400,
        help="the coordinator's; the link test uses the previous one, and replicas the next ones",
    )
    parser.add_argument("--directory", type=Path, help="for the data; default: the temporary one")
    parser.add_argument(
        "--set-clock",
        action="store_true",
        help="to the coordinator's, as root; without NTP, the parts of a path are otherwise skewed",
    )
    parser.add_argument("--link-mb-per-s", type=float, help="default: measure every link, for 2 s")
    parser.add_argument("--workers-per-machine", type=float, default=1, help="the mean count")
    parser.add_argument("--slots", type=int, default=8, help="per worker")
    parser.add_argument("--memory-limit", help="per worker, as for `caravel worker`")
    parser.add_argument("--shards", type=int, help="default: one per store machine")
    parser.add_argument(
        "--fault",
        choices=["none", "kill-worker", "stop-machines"],
        default="kill-worker",
        help="the last stops a fifth of the workers' machines, and later a third of the store's",
    )
    add_mix_arguments(parser)
    parser.set_defaults(engine="caravel")
    options = parser.parse_args()
    options.coordinator = options.coordinator, options.port
    return options


def coordinate_measurement(options: argparse.Namespace, directory: Path) -> None:
    coordinator = Coordinator(options, directory)
    try:
        measurement = coordinator.run_measurement()
    finally:
        coordinator.disconnect_machines()
    if options.record:
        measurement.save(options.record)
    figures = compute_table_figures(measurement)
    print(format_table({options.mix: figures}))
    print_figures(summarize_continent(measurement.outcomes, measurement.slot_count))
    if measurement.counters:  # An election raises the term of each replica of its shard.
        print_figures({"election_count": measurement.counters.get("term", 0) / REPLICA_COUNT})
    sys.exit("wrong result" in figures["errors"])


def main() -> None:
    options = parse_options()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the nodes are stopped.
    run_role = coordinate_measurement if options.role == "coordinator" else run_machine
    with tempfile.TemporaryDirectory(dir=options.directory, ignore_cleanup_errors=True) as name:
        run_role(options, Path(name))


if __name__ == "__main__":
    main()
