"""The bytecode in a run of another Python version never executes in its reader."""

import pytest

from caravel.graph.metadata import create_run_scope
from caravel.protocol.run_metadata import RunMetadata, add_python_version, encode_metadata
from caravel.serialization.pickling.foreign_code import PYTHON_MINOR_VERSION
from caravel.serialization.values import deserialize_value, serialize_value


def load_closure(python_version):
    gain, offset = 2, 1
    data = b"".join(serialize_value(lambda pixel=3: gain * pixel + offset))
    metadata = add_python_version(encode_metadata(RunMetadata(b"", [], b"", None)), python_version)
    with create_run_scope(metadata):
        return deserialize_value(data)


def test_function_of_another_version_raises_when_called():
    function = load_closure("3.10")
    with pytest.raises(RuntimeError, match=r"<lambda> is bytecode of Python 3\.10"):
        function()


@pytest.mark.parametrize("python_version", [PYTHON_MINOR_VERSION, None])
def test_function_of_this_or_an_unknown_version_runs(python_version):
    assert load_closure(python_version)() == 7
