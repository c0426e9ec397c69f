"""Everything that one run of a mix recorded, on one machine or many, and its file format."""

import argparse
import gzip
import math
from pathlib import Path
from typing import Any, Self

import msgspec

from benchmarks.harness.ideal import simulate_ideal_latencies
from benchmarks.harness.load import RunOutcome
from benchmarks.harness.machines import Machine
from benchmarks.workloads.arrivals import Arrival

RAMP_UP_S = 10


class References(msgspec.Struct):
    """Latencies to compare with, for each run in the order of arrival."""

    ideal_latencies_s: list[float]
    limits_s: list[float]

    @classmethod
    def compute(
        cls, options: argparse.Namespace, arrivals: list[Arrival], link_mb_per_s: float | None
    ) -> Self:
        slot_count = options.workers * options.slots
        link_rate = 1e6 * (link_mb_per_s or math.inf)
        limits_s = [
            max(
                workflow.compute_linked_path_s(link_rate, options.slots),
                sum(workflow.durations_s) / slot_count,
            )
            for workflow in (arrival.build_workflow() for arrival in arrivals)
        ]
        return cls(simulate_ideal_latencies(arrivals, slot_count), limits_s)


class Measurement(msgspec.Struct):
    options: dict[str, Any]  # Of the command line.
    start_time: float
    outcomes: list[RunOutcome]  # In the order of arrival.
    references: References
    machines: list[Machine]
    counters: dict[str, float]
    fault_times: list[float]
    link_mb_per_s: float | None  # The workers' mean. None on loopback.
    outage_times: dict[str, float] = {}  # By the role of the machines that then stopped together.

    @property
    def slot_count(self) -> int:
        return self.options["workers"] * self.options["slots"]

    @property
    def task_count(self) -> int:
        return sum(outcome.task_count for outcome in self.outcomes)

    def get_steady_interval(self) -> tuple[float, float]:
        """Return the Unix times from the end of the ramp-up until the arrivals end."""
        duration_s = self.options["duration"]
        return self.start_time + min(RAMP_UP_S, duration_s / 2), self.start_time + duration_s

    def list_machines(self, role: str) -> list[Machine]:
        return [machine for machine in self.machines if machine.role == role]

    def save(self, path: Path) -> None:
        data = msgspec.msgpack.encode(self, enc_hook=str)
        path.write_bytes(gzip.compress(data, compresslevel=3))

    @classmethod
    def load(cls, path: Path) -> Self:
        return msgspec.msgpack.decode(gzip.decompress(path.read_bytes()), type=cls)
