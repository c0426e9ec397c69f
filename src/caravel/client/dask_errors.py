"""Gives a failed Dask run the type of its task's exception, as Dask's users expect."""

from caravel.protocol.errors import RunFailedError
from caravel.serialization.pickling.exceptions import build_exception, read_attributes


def combine_errors(error: RunFailedError, cause: BaseException | None) -> BaseException:
    """Return a copy of `error` with the type and attributes of `cause`.

    If the type of `cause` cannot be subclassed, return `cause` with the run's report as a note.
    """
    if not isinstance(cause, Exception):
        return error
    methods = {
        "__init__": BaseException.__init__,
        "__str__": lambda _: str(error),
        "__reduce__": lambda _: (combine_errors, (error, cause)),
    }
    arguments = cause.args if isinstance(cause, BaseExceptionGroup) else (str(error),)
    attributes = read_attributes(cause) | vars(error)
    try:
        error_type = type(type(cause).__name__, (RunFailedError, type(cause)), methods)
        combined_error: BaseException = build_exception(error_type, arguments, attributes)
    except Exception:
        cause.add_note(str(error))
        return cause
    return combined_error
