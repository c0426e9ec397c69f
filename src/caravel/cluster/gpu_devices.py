"""Divides this machine's GPUs among its workers."""

import itertools
import os
from collections.abc import Collection

from caravel.protocol.errors import ConfigurationError
from caravel.protocol.resources import GPU_RESOURCE, Resources


def divide_gpu_devices(
    worker_count: int, resources: Resources, used_devices: Collection[str] = ()
) -> list[tuple[str, ...]]:
    """Return each worker's devices: the first unused ones of `CUDA_VISIBLE_DEVICES`, or from 0."""
    gpu_count = dict(resources).get(GPU_RESOURCE, 0)
    required_count = worker_count * gpu_count
    if (text := os.environ.get("CUDA_VISIBLE_DEVICES")) is None:
        names = list(map(str, range(required_count + len(used_devices))))
    else:  # CUDA ignores the items from the first invalid one on, such as -1.
        items = (item.strip() for item in text.split(","))
        names = list(itertools.takewhile(lambda item: item and item[0] != "-", items))
    devices = [name for name in dict.fromkeys(names) if name not in used_devices]
    if len(devices) < required_count:
        raise ConfigurationError(
            f"{worker_count=} with gpu={gpu_count} each needs {required_count} devices, but "
            f"CUDA_VISIBLE_DEVICES={text!r} has {len(devices)} unused ones"
        )
    return [tuple(devices[i * gpu_count : (i + 1) * gpu_count]) for i in range(worker_count)]
