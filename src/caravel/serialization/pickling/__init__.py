"""The picklers, and the reducers of Python's own types."""

from caravel.serialization.pickling import compatibility

compatibility.require_supported_python()
compatibility.require_supported_cloudpickle()
