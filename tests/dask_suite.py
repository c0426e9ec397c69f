"""Runs Dask's and xarray's own tests with a real cluster as their scheduler.

    python -m tests.dask_suite [PYTEST_ARGUMENT...]

This module is also the pytest plugin that installs the scheduler in each test process.
"""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

import caravel

TEST_MODULES = [
    "dask.array.tests.test_array_core",
    "dask.array.tests.test_overlap",
    "dask.array.tests.test_rechunk",
    "dask.array.tests.test_slicing",
    "dask.tests.test_delayed",
    "xarray.tests.test_dask",
]
EXCLUSIONS = {
    "writes several chunks to one Zarr shard without a lock, which is refused": [
        "test_zarr_sharding_roundtrip[chunks0-shards0]",
        "test_zarr_sharding_roundtrip[chunks1-shards1]",
    ],
    "expects a task to see that the client holds a lock": [
        "test_from_array_with_lock[False]",
        "test_from_array_with_lock[True]",
    ],
    "needs the warning filters of Dask's repository": ["test_zarr_risky_shards_warns"],
    "expects a task to assign a variable of the client": [
        "test_from_array_getitem[False-True]",
        "test_from_array_getitem[True-True]",
        "TestDataArrayAndDataset::test_concat_loads_variables",
        "TestDataArrayAndDataset::test_dataarray_pickle",
        "TestDataArrayAndDataset::test_dataset_pickle",
        "TestVariable::test_pickle",
    ],
    "expects a result to be the client's own object": ["test_callable_obj", "test_traverse_false"],
}


def pytest_configure():
    # With `distributed` importable, some tests start Dask's own cluster.
    sys.modules["distributed"] = None


def pytest_collection_modifyitems(items):
    reasons = {name: reason for reason, names in EXCLUSIONS.items() for name in names}
    for item in items:
        if reason := reasons.get(item.nodeid.partition("::")[2]):
            item.add_marker(pytest.mark.xfail(reason=reason, strict=True))


@pytest.fixture(scope="session", autouse=True)
def install_scheduler():
    import dask.base

    with caravel.connect() as client, dask.config.set(scheduler=client.get):
        # `assert_eq` asks for the scheduler by this name.
        dask.base.named_schedulers["sync"] = client.get
        yield


def main():
    command = [sys.executable, "-m", "pytest", "-q", "-n", "4", "--disable-warnings"]
    # A long traceback prints arguments, and those of `test_memmap` are unmapped by then.
    command += ["--tb=short", "-p", "tests.dask_suite", "--pyargs", *TEST_MODULES, *sys.argv[1:]]
    with (
        caravel.LocalCluster(workers=4, slots=2) as cluster,
        tempfile.TemporaryDirectory() as working_directory,
    ):
        environment = os.environ | {
            "CARAVEL_CLUSTER": str(cluster.cluster_file),
            "PYTHONPATH": str(Path(__file__).parents[1]),
        }
        return subprocess.run(command, cwd=working_directory, env=environment).returncode


if __name__ == "__main__":
    sys.exit(main())
