"""Run the Caldera mix, check every result, and report slowdown beside an ideal scheduler's.

The default is the density target for one machine: 500 workers, 7,500 tasks/s and 900 users.
To load the links as Caldera does, run:

    benchmarks/isolated python -m benchmarks.mix --workers 128 --rate 1920 \\
        --link-mbit 500 --scale 0.05

Both are sized for 32 cores and 128 GB. Caldera's whole peak needs `benchmarks.scale_out`.
"""

import argparse
import contextlib
import random
import re
import sys
import threading
import time
from collections import Counter
from typing import Any

from benchmarks.engines import add_engine_arguments, load_engine
from benchmarks.engines.caravel_clusters import CAPPED_FAULT_NAME, FAULT_NAMES
from benchmarks.harness.hosts import get_address
from benchmarks.harness.load import (
    BUILD_LEAD_S,
    ClientPool,
    collect_outcomes,
    compute_expected_checksums,
    sleep_until,
    submit_arrivals,
    warm_up_cluster,
)
from benchmarks.harness.machines import Machine, MachineMeter
from benchmarks.harness.measurement import Measurement, References
from benchmarks.harness.mix_report import print_figures, summarize_measurement
from benchmarks.harness.resources import CpuMeter, read_used_memory_gb
from benchmarks.harness.table_figures import compute_table_figures
from benchmarks.time_table import format_table
from benchmarks.touch_memory import touch_memory
from benchmarks.workloads.mixes import MIXES
from benchmarks.workloads.options import (
    add_mix_arguments,
    list_fault_offsets_s,
    prepare_arrivals,
    split_arrivals,
)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add_engine_arguments(parser, workers=500, slots=8)
    add_mix_arguments(parser)
    parser.set_defaults(rate=7500)
    parser.add_argument(
        "--fault",
        choices=["none", *FAULT_NAMES, CAPPED_FAULT_NAME],
        default="kill-worker",
        help=f"{CAPPED_FAULT_NAME} needs --link-mbit",
    )
    parser.add_argument("--table", action="store_true", help="also print the table as Markdown")
    options = parser.parse_args()
    is_capped_peer = options.engine != "caravel" and options.link_mbit
    if (options.save_outputs or options.congestion_control) and not is_capped_peer:
        parser.error("--save-outputs and --congestion-control need a peer's engine and --link-mbit")
    if options.engine != "caravel" or options.cluster:
        options.fault = "none"
    return options


def list_machines(
    options: argparse.Namespace, meter: MachineMeter, cpu_meter: CpuMeter
) -> list[Machine]:
    """Return this machine, and each network namespace of `create_hosts`."""
    machines = [Machine("machine", "localhost", meter.series, cpu_s=cpu_meter.totals_s)]
    for interface, series in meter.link_series.items() if options.link_mbit else ():
        if match := re.fullmatch(r"(server|worker)(\d+)", interface):
            role = "worker" if match[1] == "worker" else "store"
            # The interface is the bridge's end of the link.
            series |= {
                "sent_bytes": series["received_bytes"],
                "received_bytes": series["sent_bytes"],
            }
            machines.append(
                Machine(role, get_address(int(match[2])), series, options.link_mbit / 8)
            )
    return machines


def run_mix(options: argparse.Namespace) -> tuple[dict[str, Any], Measurement]:
    """Return the figures that only one machine has, and the measurement."""
    initial_memory_gb, launch_time = read_used_memory_gb(), time.time()
    fault_times: list[float] = []

    def inject_faults() -> None:
        generator = random.Random(options.seed)
        for offset_s in list_fault_offsets_s(options) if options.fault != "none" else ():
            sleep_until(start_time + offset_s)
            fault_times.append(cluster.inject_fault(options.fault, generator))

    with contextlib.ExitStack() as resources:
        cluster = load_engine(options.engine).start_cluster(options)
        resources.callback(cluster.close)
        report: dict[str, Any] = {"cluster_start_s": round(time.time() - launch_time, 1)}
        arrivals = resources.enter_context(prepare_arrivals(options))
        shares = split_arrivals(arrivals, options.clients)
        clients = ClientPool(submit_arrivals, options, cluster.address, shares)
        client_roles = dict.fromkeys(clients.process_ids, "client")
        clients.receive_from_all()
        if MIXES[options.mix].needs_warm_up:
            warm_up_cluster(options, cluster.address, arrivals[0])
        initial_counters = Counter(cluster.read_counters())
        if options.touch_memory:
            touch_memory(options.touch_memory)
        cpu_meter = CpuMeter(cluster.list_process_roles() | client_roles)
        start_time = time.time() + BUILD_LEAD_S
        clients.send_to_all(start_time)
        fault_thread = threading.Thread(target=inject_faults, daemon=True)
        fault_thread.start()
        sleep_until(start_time)
        with MachineMeter() as meter:
            clients.receive_from_all()
        cpu_meter.stop(cluster.list_process_roles() | client_roles)
        fault_thread.join()
        counters = Counter(cluster.read_counters()) - initial_counters
        with compute_expected_checksums(arrivals) as expected_checksums:
            outcomes = collect_outcomes(clients, expected_checksums)

    link_mb_per_s = options.link_mbit and options.link_mbit / 8
    memory_samples_gb = [round(value - initial_memory_gb, 1) for value in meter.series["memory_gb"]]
    report["peak_memory_gb"] = max(memory_samples_gb)
    report["memory_gb_every_10_s"] = memory_samples_gb[::10]
    return report, Measurement(
        options=vars(options),
        start_time=start_time,
        outcomes=outcomes,
        references=References.compute(options, arrivals, link_mb_per_s),
        machines=list_machines(options, meter, cpu_meter),
        counters=counters,
        fault_times=fault_times,
        link_mb_per_s=link_mb_per_s,
    )


def main() -> None:
    options = parse_options()
    report, measurement = run_mix(options)
    if options.record:
        measurement.save(options.record)
    figures = compute_table_figures(measurement)
    print_figures({"table": figures} | report | summarize_measurement(measurement))
    if options.table:
        print(format_table({options.engine: figures}))
    sys.exit("wrong result" in figures["errors"])


if __name__ == "__main__":
    main()
