"""Assigns a worker's GPUs to executions. A device has at most one executor that has used it."""

import asyncio
import os
import time
from collections.abc import Iterable

from caravel.protocol.resources import GPU_RESOURCE
from caravel.protocol.tasks import TaskSpec
from caravel.worker.execution.executor_connection import ExecutorConnection, ExecutorKey

_EXIT_POLL_INTERVAL_S = 0.005
# A process can hang in the driver, and a zombie whose parent does not reap it holds no memory.
_EXIT_TIMEOUT_S = 30.0


def count_gpus(spec: TaskSpec) -> int:
    return dict(spec.template.resources).get(GPU_RESOURCE, 0)


class GpuDevices:
    def __init__(self, devices: tuple[str, ...]) -> None:
        self._devices = devices
        self._executors: dict[str, ExecutorConnection] = {}  # By device, also after their exits.

    def select_devices(
        self, key: ExecutorKey, count: int, busy_keys: Iterable[ExecutorKey]
    ) -> ExecutorKey:
        """Return `key` with free devices: those of its idle executor, else the longest unused."""
        busy_devices = {device for item in busy_keys for device in item.gpu_devices}
        free_devices = [device for device in self._devices if device not in busy_devices]
        assert count <= len(free_devices), "the scheduler counts the devices"
        idle_times = dict.fromkeys(free_devices, 0.0)
        for device in free_devices:
            if (executor := self._executors.get(device)) and not executor.is_killed:
                devices = executor.key.gpu_devices
                is_usable = len(devices) == count and busy_devices.isdisjoint(devices)
                if is_usable and executor.key == key._replace(gpu_devices=devices):
                    return executor.key
                idle_times[device] = executor.idle_since or 0.0
        selected = sorted(free_devices, key=idle_times.__getitem__)[:count]
        return key._replace(gpu_devices=tuple(x for x in self._devices if x in selected))

    async def clear_devices(self, key: ExecutorKey) -> None:
        """End the executors that have used the devices of `key`, which an execution holds.

        The driver frees a process's memory during its exit, after its sockets have closed.
        """
        deadline = time.monotonic() + _EXIT_TIMEOUT_S
        executors = list(filter(None, map(self._executors.get, key.gpu_devices)))
        for executor in executors:
            executor.kill()
        while any(_has_processes(item.pid) for item in executors) and time.monotonic() < deadline:
            await asyncio.sleep(_EXIT_POLL_INTERVAL_S)

    def record_executor(self, executor: ExecutorConnection) -> None:
        self._executors.update(dict.fromkeys(executor.key.gpu_devices, executor))


def _has_processes(process_group_id: int) -> bool:
    try:
        os.killpg(process_group_id, 0)
    except OSError:  # With EPERM, the ID has been reused.
        return False
    return True
