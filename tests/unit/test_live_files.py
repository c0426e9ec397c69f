import os
import shutil
from pathlib import Path

from tests.live_files import glob_paths, read_files, sum_file_sizes
from tests.support import find_paths


def test_scan_skips_a_directory_that_is_removed_meanwhile(tmp_path, monkeypatch):
    (kept_path := tmp_path / ".hidden").touch()
    scan_directory = os.scandir

    def remove_and_scan(path):
        if not isinstance(path, int) and Path(path).name == "partial" and os.path.exists(path):
            os.rmdir(path)
        return scan_directory(path)

    monkeypatch.setattr(os, "scandir", remove_and_scan)
    for list_paths, pattern in ((glob_paths, "**/*"), (find_paths, "*")):
        (tmp_path / "partial").mkdir()
        assert kept_path in list_paths(tmp_path, pattern)
        assert not (tmp_path / "partial").exists()


def test_only_existing_regular_files_are_read(tmp_path):
    for name in ("kept", "removed"):
        (tmp_path / name).mkdir()
        (tmp_path / name / "blob").write_bytes(b"data")
    paths = glob_paths(tmp_path, "**/*")
    shutil.rmtree(tmp_path / "removed")
    assert read_files(paths) == {tmp_path / "kept/blob": b"data"}
    assert sum_file_sizes(paths) == 4
