"""Commands whose dependencies are optional."""

import contextlib
from collections.abc import Iterator

from caravel.protocol.errors import ConfigurationError


@contextlib.contextmanager
def require_extra(extra_name: str, feature_text: str) -> Iterator[None]:
    """Turn a failed import into an error that names the extra to install."""
    try:
        yield
    except ModuleNotFoundError as error:
        raise ConfigurationError(
            f"{feature_text} needs {error.name}: pip install 'caravel-engine[{extra_name}]'"
        ) from None
