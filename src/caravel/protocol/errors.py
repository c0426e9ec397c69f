"""Every exception that Caravel raises."""


class CaravelError(Exception):
    """Base class of all Caravel errors."""


class ConfigurationError(CaravelError):
    """A cluster file, directory or option is invalid."""


class AuthenticationError(CaravelError):
    """A peer rejected the credentials, or could not prove its own."""


class PermissionDeniedError(CaravelError):
    """The authenticated user may not perform the operation."""


class IncompatibleVersionError(CaravelError):
    """A protocol, format or Python version differs from the required one."""


class GraphError(CaravelError, ValueError):
    """A graph has a cycle, an unknown key or an invalid option."""


class GraphTooLargeError(GraphError):
    """A graph exceeds a limit in `caravel.protocol.limits`."""


class SignatureError(GraphError, TypeError):
    """The arguments of `bind` do not fit the function's parameters."""


class SerializationError(CaravelError):
    """A function, argument or output cannot be serialized or deserialized."""


class SharedGeneratorError(CaravelError):
    """A task drew from a random generator of which other tasks have a copy."""


class RunNotFoundError(CaravelError, LookupError):
    """No run has the given ID."""


class PipelineNotFoundError(CaravelError, LookupError):
    """No pipeline has the given name."""


class RunStateError(CaravelError):
    """The operation is not valid in the run's current status."""


class RunFailedError(CaravelError):
    """The run failed or was cancelled."""

    def __init__(self, message: str, run_id: str = "", task_name: str | None = None) -> None:
        super().__init__(message)
        self.run_id = run_id
        self.task_name = task_name


class ClusterUnavailableError(CaravelError):
    """The store did not answer in time. `run_id` is set if a run may have been saved."""

    def __init__(self, message: str, run_id: str | None = None) -> None:
        super().__init__(message)
        self.run_id = run_id


class ClusterOverloadedError(CaravelError):
    """The run was refused and not saved. Submit it again after `retry_after_s`."""

    def __init__(self, message: str, retry_after_s: float = 1.0) -> None:
        super().__init__(message)
        self.retry_after_s = retry_after_s


class NotLeaderError(CaravelError):
    """This replica does not lead its shard."""


class CorruptStateError(CaravelError):
    """Stored state is missing, outdated or fails its checksum."""


class NodeStartError(CaravelError):
    """A node process exited, or did not become ready in time."""


class StaleReceiptsError(CaravelError):
    """The run was not saved because its blob receipts are outdated. Upload the blobs again."""


class RunTimeoutError(CaravelError, TimeoutError):
    """The run was not reported final within the timeout. It continues on the cluster."""


class InvalidArgumentError(CaravelError, ValueError):
    """An argument of a client method or a command has a wrong type or value."""


class IdempotencyKeyError(InvalidArgumentError):
    """The key belongs to the run `run_id`, which has another graph. Nothing was saved."""

    @property
    def run_id(self) -> str:
        return str(self).removeprefix("run_id=").partition(" ")[0]


def build_key_error(run_id: str, key: str) -> IdempotencyKeyError:
    return IdempotencyKeyError(
        f"run_id={run_id} already has idempotency_key={key!r} and differs in its functions, "
        "structure or arguments, or in the run that it retries; use another key. A lambda also "
        "differs between minor versions of Python: for such a repeat, call get_run(run_id) instead"
    )


class KeyMovedError(CaravelError):
    """This shard does not own the idempotency key, so nothing was saved. Ask `shard_index`."""

    @classmethod
    def build(cls, shard_index: int, key: str) -> "KeyMovedError":
        return cls(f"shard_index={shard_index} is to be asked about idempotency_key={key!r}")

    @property
    def shard_index(self) -> int:
        return int(str(self).removeprefix("shard_index=").partition(" ")[0])


class StorageFullError(CaravelError):
    """An object fits neither in a worker's memory nor on its disk."""


class BlobTransferError(CaravelError):
    """One replica could not store or serve a blob. Another replica or a later attempt may."""


class BlobMissingError(BlobTransferError):
    """A replica answered that it has no intact copy of a blob."""


class SharedBlobStorageError(CaravelError):
    """An upload went to several replicas, but they share object storage and one is enough."""


class UnknownKeyError(GraphError, KeyError):
    """A graph lacks a key that is requested, or that a task depends on."""

    __str__ = GraphError.__str__  # `KeyError` would quote the message.
