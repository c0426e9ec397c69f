"""Caravel: a workflow engine with no central scheduler.

Public names are imported on first use, so that executors and workers do not load the client.
"""

import importlib
import sys
from typing import TYPE_CHECKING

from caravel.protocol import stored_names  # noqa: F401
from caravel.system import initial_random_state  # noqa: F401

if TYPE_CHECKING:
    from caravel.client.async_client import AsyncClient, connect_async
    from caravel.client.async_run import AsyncRun
    from caravel.client.client import Client, connect
    from caravel.client.run import Run
    from caravel.client.time_report import TimeReport
    from caravel.cluster.local import LocalCluster, NodeInfo
    from caravel.configuration.cluster_file import ObjectStorageConfig
    from caravel.graph.nodes import Node, reduce, task
    from caravel.graph.sequential import run_sequential
    from caravel.graph.setup_functions import setup
    from caravel.protocol.client_messages import (
        PoolInfo,
        RunFailure,
        RunInfo,
        RunningTask,
        RunStatus,
        TaskInfo,
        TaskLog,
    )
    from caravel.protocol.errors import (
        AuthenticationError,
        CaravelError,
        ClusterOverloadedError,
        ClusterUnavailableError,
        ConfigurationError,
        CorruptStateError,
        GraphError,
        GraphTooLargeError,
        IdempotencyKeyError,
        IncompatibleVersionError,
        InvalidArgumentError,
        NodeStartError,
        PermissionDeniedError,
        PipelineNotFoundError,
        RunFailedError,
        RunNotFoundError,
        RunStateError,
        RunTimeoutError,
        SerializationError,
        SharedGeneratorError,
        SignatureError,
    )
    from caravel.protocol.failure_values import TaskFailure
    from caravel.protocol.pipeline_info import PipelineInfo
    from caravel.protocol.quotas import QuotaInfo
    from caravel.protocol.usage_messages import UserUsage
    from caravel.task_io.atomic_files import write_atomically

__all__ = [
    "AsyncClient",
    "AsyncRun",
    "AuthenticationError",
    "CaravelError",
    "Client",
    "ClusterOverloadedError",
    "ClusterUnavailableError",
    "ConfigurationError",
    "CorruptStateError",
    "GraphError",
    "GraphTooLargeError",
    "IdempotencyKeyError",
    "IncompatibleVersionError",
    "InvalidArgumentError",
    "LocalCluster",
    "Node",
    "NodeInfo",
    "NodeStartError",
    "ObjectStorageConfig",
    "PermissionDeniedError",
    "PipelineInfo",
    "PipelineNotFoundError",
    "PoolInfo",
    "QuotaInfo",
    "Run",
    "RunFailedError",
    "RunFailure",
    "RunInfo",
    "RunNotFoundError",
    "RunStateError",
    "RunStatus",
    "RunTimeoutError",
    "RunningTask",
    "SerializationError",
    "SharedGeneratorError",
    "SignatureError",
    "TaskFailure",
    "TaskInfo",
    "TaskLog",
    "TimeReport",
    "UserUsage",
    "connect",
    "connect_async",
    "reduce",
    "run_sequential",
    "setup",
    "task",
    "write_atomically",
]

_ERRORS_MODULE_NAME = "caravel.protocol.errors"
_CLIENT_NAMES = "AsyncClient", "Client", "LocalCluster", "connect", "connect_async"
_MODULE_NAMES = {
    "AsyncClient": "caravel.client.async_client",
    "AsyncRun": "caravel.client.async_run",
    "Client": "caravel.client.client",
    "LocalCluster": "caravel.cluster.local",
    "Node": "caravel.graph.nodes",
    "NodeInfo": "caravel.cluster.local",
    "ObjectStorageConfig": "caravel.configuration.cluster_file",
    "Run": "caravel.client.run",
    "RunFailure": "caravel.protocol.client_messages",
    "RunInfo": "caravel.protocol.client_messages",
    "RunStatus": "caravel.protocol.client_messages",
    "RunningTask": "caravel.protocol.client_messages",
    "TaskFailure": "caravel.protocol.failure_values",
    "TaskInfo": "caravel.protocol.client_messages",
    "TaskLog": "caravel.protocol.client_messages",
    "TimeReport": "caravel.client.time_report",
    "PipelineInfo": "caravel.protocol.pipeline_info",
    "PoolInfo": "caravel.protocol.client_messages",
    "QuotaInfo": "caravel.protocol.quotas",
    "UserUsage": "caravel.protocol.usage_messages",
    "connect": "caravel.client.client",
    "connect_async": "caravel.client.async_client",
    "reduce": "caravel.graph.nodes",
    "run_sequential": "caravel.graph.sequential",
    "setup": "caravel.graph.setup_functions",
    "task": "caravel.graph.nodes",
    "write_atomically": "caravel.task_io.atomic_files",
}


def __dir__() -> list[str]:
    return __all__


# Hidden from type checkers, which would otherwise accept any misspelled name.
if not TYPE_CHECKING:

    def __getattr__(name: str) -> object:
        if name not in __all__:
            raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
        if _MODULE_NAMES.get(name) == "caravel.cluster.local":
            from caravel.configuration.platforms import can_run_nodes, raise_platform_error

            if not can_run_nodes():
                return raise_platform_error
        from caravel.system.garbage_collection import pause_garbage_collection

        with pause_garbage_collection():  # Imports create almost no garbage.
            module = importlib.import_module(_MODULE_NAMES.get(name, _ERRORS_MODULE_NAME))
            if name in _CLIENT_NAMES:
                importlib.import_module("caravel.client.preload")
        value = globals()[name] = getattr(module, name)
        return value


if sys.flags.interactive or hasattr(sys, "ps1"):  # The prompt's statements must be recorded now.
    importlib.import_module("caravel.serialization.context.executed_code")
