"""What the machines and the coordinator send each other, in this order.

1. A machine sends `Registration`, and gets `Assignment`.
2. It measures its link, starts its nodes or clients, and sends the link's MB/s.
3. It gets the start time. A client machine answers once its runs have ended.
4. It gets the end of the measurement, and sends `MachineResult`.
5. The connection's end stops its nodes.
"""

import contextlib
import io
import signal
import tarfile
from collections.abc import Iterator
from pathlib import Path

import msgspec

from benchmarks.fleet.outages import Outage
from benchmarks.harness.load import RunOutcome
from benchmarks.harness.machines import Machine

CLUSTER_FILE_NAME = "cluster.toml"
SETUP_TIMEOUT_S = 60
LINK_TEST_DURATION_S = 2.0


class Registration(msgspec.Struct):
    role: str
    host: str
    probe_s: float


class Assignment(msgspec.Struct):
    archive: bytes  # The machine's part of the cluster directory.
    role_index: int
    role_count: int
    worker_count: int
    replicas: list[tuple[int, int]]  # Shard and replica indices.
    kill_offsets_s: list[float]
    link_peers: list[str]
    link_test_time: float
    reference_probe_s: float
    outage: Outage | None


class MachineResult(msgspec.Struct):
    machine: Machine
    fault_times: list[float] = []
    outcomes: list[RunOutcome] = []


def create_archive(directory: Path, names: list[str]) -> bytes:
    buffer = io.BytesIO()
    with tarfile.open(fileobj=buffer, mode="w:gz") as archive:
        for name in names:
            archive.add(directory / name, name)
    return buffer.getvalue()


def extract_archive(data: bytes, directory: Path) -> None:
    with tarfile.open(fileobj=io.BytesIO(data)) as archive:
        archive.extractall(directory, filter="tar")


class StepTimeout(BaseException):
    """Not an `Exception`, so that no retry loop of the engine catches it."""


@contextlib.contextmanager
def limit_time(step_name: str, timeout_s: float) -> Iterator[None]:
    """Interrupt the main thread after `timeout_s`. Calls must not be nested."""

    def raise_timeout(*arguments: object) -> None:
        raise StepTimeout(f"step={step_name!r} exceeded {timeout_s=}")

    signal.signal(signal.SIGALRM, raise_timeout)
    signal.setitimer(signal.ITIMER_REAL, timeout_s)
    try:
        yield
    finally:
        signal.setitimer(signal.ITIMER_REAL, 0)
