"""Reports a full or hung disk as a fault of the worker, so that the task runs elsewhere."""

from caravel.protocol.errors import StorageFullError
from caravel.protocol.tasks import (
    DISK_HUNG_TYPE_NAME,
    AttemptFailure,
)
from caravel.worker.data.spill import DiskHungError


def build_storage_failure(error: StorageFullError) -> AttemptFailure:
    type_name = DISK_HUNG_TYPE_NAME if isinstance(error, DiskHungError) else type(error).__name__
    return AttemptFailure("worker_fault", type_name, str(error))
