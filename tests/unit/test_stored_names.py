import importlib
import subprocess
import sys

import pytest

from caravel.protocol.stored_names import DEFINING_MODULES

SCRIPT = """
import importlib, pickle, sys
stored_name, member_name, first_name = sys.argv[1:]
member = getattr(importlib.import_module(first_name), member_name)
from caravel.serialization.values import serialize_value
data = b"".join(serialize_value(member))
assert stored_name.encode() in data and len(data) < 120, data
assert pickle.loads(pickle.dumps(member)) is member
"""
MEMBERS = [
    ("caravel.graph.dask_runtime", "resume_steps"),
    ("caravel.graph.dask_locations", "Location"),
    ("caravel.graph.dask_zarr", "check_zarr_writes"),
    ("caravel.serialization.arrays", "build_array"),
    ("caravel.atomic_files", "write_atomically"),
]


@pytest.mark.parametrize(("stored_name", "member_name"), MEMBERS)
@pytest.mark.parametrize("is_stored_first", [False, True])
def test_pickle_has_the_stored_module_in_either_import_order(
    stored_name, member_name, is_stored_first
):
    first_name = stored_name if is_stored_first else DEFINING_MODULES[stored_name][member_name]
    subprocess.run([sys.executable, "-c", SCRIPT, stored_name, member_name, first_name], check=True)


def test_each_stored_module_finds_members_that_no_module_has_defined_yet():
    """A file with the name of a stored module would take its place."""
    for stored_name in DEFINING_MODULES:
        assert importlib.import_module(stored_name).__spec__.origin is None
