"""The stored form of a client's context. A worker reads it without unpickling anything."""

from caravel.protocol.structs import FrozenRecord


class TimeZone(FrozenRecord, frozen=True):
    """An executor uses the first of `candidates`, values of `TZ`, that gives `utc_offsets_s`."""

    candidates: tuple[str, ...]
    utc_offsets_s: tuple[int, ...]


class ClientContext(FrozenRecord, frozen=True):
    """The default instance changes nothing in an executor.

    Paths and variables are in the file system encoding, as they need not be valid UTF-8.
    """

    # The installed modules that the user's code imported, such as "scipy.ndimage", in import order.
    imported_modules: tuple[str, ...] = ()
    # Exported to the executor's environment. None deletes a variable.
    variables: tuple[tuple[bytes, bytes | None], ...] = ()
    # Such as `PATH`. The user's code reads these values, and libraries read the worker's.
    machine_variables: tuple[tuple[bytes, bytes], ...] = ()
    # The names of the client's other variables. None permits every read.
    private_variable_names: tuple[bytes, ...] | None = None
    working_directory: bytes | None = None
    umask: int | None = None
    time_zone: TimeZone | None = None
    # By module name, the pickled options of that library.
    library_options: tuple[tuple[str, bytes], ...] = ()
    # The private variables that the client's process has set. A library's read of one is refused.
    withheld_variable_names: tuple[bytes, ...] = ()
    # The entries of `library_options` that give the results of an unconfigured library.
    default_option_names: tuple[str, ...] = ()
