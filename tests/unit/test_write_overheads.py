"""Work that the protection of users' files adds to a write, counted in operations."""

import time
from unittest import mock

import dask.array as da
import pytest

import caravel
from caravel.graph.dask_adapter import editing
from caravel.graph.dask_adapter.collections import compile_submission
from caravel.task_io import staged_writes

CHUNK_COUNT = 50


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="N412: a file's commits are serial")
def test_writer_does_not_wait_for_another_commit(tmp_path):
    path = tmp_path / "progress"
    with staged_writes.create_write_directory(path) as directory:
        staged_writes.create_commit_directory(directory)
        with (
            mock.patch.object(staged_writes, "time", wraps=time) as time_module,
            caravel.write_atomically(path) as temporary_path,
        ):
            temporary_path.write_text("1")
    assert time_module.sleep.call_count == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="N414: each check visits all tasks")
def test_compilation_of_a_write_searches_each_task_at_most_twice(tmp_path):
    write = da.ones(CHUNK_COUNT, chunks=1).to_zarr(tmp_path / "map.zarr", compute=False)
    function = editing._iterate_own_operands
    with mock.patch.object(editing, "_iterate_own_operands", wraps=function) as search_task:
        compile_submission(write, None)
    assert search_task.call_count <= 2 * CHUNK_COUNT
