import subprocess
import sys

import pytest

SCRIPT = """
import importlib, sys
from caravel.serialization.values import serialize_value
stored_name, member_name, first_name = sys.argv[1:]
data = b"".join(serialize_value(getattr(importlib.import_module(first_name), member_name)))
assert stored_name.encode() in data and b"dask_adapter" not in data and len(data) < 100, data
"""


@pytest.mark.parametrize(
    ("module_name", "member_name"),
    [("runtime", "resume_steps"), ("locations", "Location"), ("zarr", "check_zarr_writes")],
)
@pytest.mark.parametrize("prefix", ["dask_", "dask_adapter."])
def test_pickle_has_the_stored_module_in_either_import_order(module_name, member_name, prefix):
    names = f"caravel.graph.dask_{module_name}", member_name, f"caravel.graph.{prefix}{module_name}"
    subprocess.run([sys.executable, "-c", SCRIPT, *names], check=True)
