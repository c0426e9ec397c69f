import os
import shutil

import pytest

from caravel.raft.directory_origin import ORIGIN_FILE_NAME, claim_directory, may_be_copy
from tests.support import wait_until


@pytest.mark.parametrize("copy_name", ["store-0-0", "other"])
def test_copy_is_recognized_without_its_original(tmp_path, copy_name):
    def has_clock_advanced():
        (path := tmp_path / "clock").write_text("now")
        return path.stat().st_mtime_ns > os.stat(directory / ORIGIN_FILE_NAME).st_mtime_ns

    (directory := tmp_path / "store-0-0").mkdir()
    claim_directory(directory)
    assert not may_be_copy(directory)
    wait_until(has_clock_advanced)
    backup = shutil.copytree(directory, tmp_path / "backup")
    shutil.rmtree(directory)
    assert may_be_copy(backup.rename(tmp_path / copy_name))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="N27: it equals an original")
def test_copy_without_preserved_times_is_recognized_at_the_original_path(tmp_path):
    (directory := tmp_path / "store-0-0").mkdir()
    claim_directory(directory)
    copy = shutil.copytree(directory, tmp_path / "copy", copy_function=shutil.copyfile)
    shutil.rmtree(directory)
    assert may_be_copy(copy.rename(directory))
