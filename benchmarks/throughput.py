"""Measure no-op throughput: closed-loop streams of runs from several clients."""

import argparse
import contextlib
import time
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.connection import Connection

from benchmarks.engines import add_engine_arguments, load_engine
from benchmarks.harness.load import ClientPool, connect_client
from benchmarks.harness.resources import CpuMeter
from benchmarks.workloads.shapes import build_tile_chains
from benchmarks.workloads.workflow import Graph, compute_checksum, create_noop_workflow


def submit_streams(
    options: argparse.Namespace, address: str, client_index: int, connection: Connection
) -> None:
    client = connect_client(options, address)
    shape = build_tile_chains(options.run_size)

    def prepare_run(*position: int) -> tuple[Graph, int]:
        workflow = create_noop_workflow(shape, hash(position) % 2**48)
        return workflow.build_graph(), workflow.compute_expected_checksum()

    def execute_run(prepared_run: tuple[Graph, int]) -> int:
        graph, expected_checksum = prepared_run
        output = client.compute_last_key(graph, f"analyst-{client_index}")
        if compute_checksum(output) != expected_checksum:
            raise AssertionError("the output differs from the sequential evaluation")
        return len(graph)

    for repeat_index in range(options.repeats + 1):
        run_indices = range(options.runs // options.clients)
        runs = [prepare_run(client_index, repeat_index, index) for index in run_indices]
        connection.send("ready")
        connection.recv()
        with ThreadPoolExecutor(options.streams) as executor:
            connection.send(sum(executor.map(execute_run, runs)))
        connection.recv()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_engine_arguments(parser, workers=20, slots=2)
    parser.set_defaults(shards=8)
    parser.add_argument("--clients", type=int, default=8, help="client processes")
    parser.add_argument("--streams", type=int, default=16, help="concurrent runs per client")
    parser.add_argument("--runs", type=int, default=800, help="per repeat")
    parser.add_argument("--run-size", type=int, default=660)
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    with contextlib.closing(load_engine(options.engine).start_cluster(options)) as cluster:
        clients = ClientPool(submit_streams, options, cluster.address, list(range(options.clients)))
        roles = cluster.list_process_roles() | dict.fromkeys(clients.process_ids, "client")
        for repeat_index in range(options.repeats + 1):
            clients.receive_from_all()
            cpu_meter = CpuMeter(roles)
            start_time = time.monotonic()
            clients.send_to_all("start")
            task_count = sum(clients.receive_from_all())
            rate = task_count / (time.monotonic() - start_time)
            cpu_meter.stop(roles)
            clients.send_to_all("measured")
            cpu_us = cpu_meter.compute_microseconds_per_task(task_count)
            label = f"repeat {repeat_index}" if repeat_index else "warm-up"
            print(f"{label}: {rate:.0f} tasks/s, cpu_us_per_task={cpu_us}", flush=True)


if __name__ == "__main__":
    main()
