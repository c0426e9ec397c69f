import base64
import hashlib
import importlib.metadata
import os
import shutil
import subprocess
import sys
import time

import pytest

from caravel.protocol.errors import IncompatibleVersionError
from caravel.protocol.package_versions import (
    find_changed_package,
    find_replaced_library,
    parse_package_versions,
    pin_reused_versions,
    remove_digests,
    satisfies_version,
    select_package_versions,
)
from caravel.serialization.context.distributions import (
    describe_used_versions,
    read_installed_versions,
)
from caravel.worker.execution import installed_packages
from tests.run_driver import RunDriver


@pytest.mark.parametrize(
    ("worker_texts", "expected"),
    [
        (["a==2.2.1 b==9", "a==2.2.3", "a==2.2.1", *["a==3.1.0"] * 5], "a==2.2.1"),
        (["a==2.2.1", "a==2.2.3"], "a==2.2.3"),
        (["", "", "a==2.2.0+cpu"], "a==2.2.0+cpu"),
        (["b==9"], "a==2.2.*"),
        ([], "a==2.2.*"),
    ],
)
def test_run_is_pinned_to_most_common_matching_versions(worker_texts, expected):
    assert select_package_versions("a==2.2.3", worker_texts, is_complete=True) == expected


def test_one_worker_must_match_every_package():
    arguments = "a==1.0 b==1.0", ["a==1.0 b==1.1", "a==1.10 b==1.0"]
    with pytest.raises(IncompatibleVersionError, match=r"b 1.1 \(client: 1.0\).*a 1.10 "):
        select_package_versions(*arguments, is_complete=True)
    assert select_package_versions(*arguments, is_complete=False) == "a==1.0.* b==1.0.*"


def test_used_versions_cover_computational_dependencies_only():
    text = describe_used_versions(
        frozenset({"xarray.core", "PIL.Image", "json", "tests", "absent"})
    )
    names = ("numpy", "pandas", "pillow", "xarray")
    assert parse_package_versions(remove_digests(text)) == {
        name: importlib.metadata.version(name) for name in names
    }


def test_worker_declines_both_versions_after_upgrade_in_place(tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setattr(installed_packages, "RESCAN_INTERVAL_S", 0)
    (tmp_path / "crop_index-1.0.dist-info").mkdir()
    packages = installed_packages.InstalledPackages()
    assert packages.check_versions("crop-index==1.0") is None
    (tmp_path / "crop_index-1.0.dist-info").rename(tmp_path / "crop_index-2.0.dist-info")
    for version in ("1.0", "2.0"):
        assert packages.check_versions(f"crop-index=={version}").kind == "declined"


def install_package(directory, *entries):
    metadata_directory = directory / "crop_index-1.0.dist-info"
    shutil.rmtree(metadata_directory, ignore_errors=True)
    time.sleep(0.02)  # A file's timestamp has the resolution of a scheduler tick.
    metadata_directory.mkdir()
    (metadata_directory / "INSTALLER").write_text("pip\n")
    (metadata_directory / "RECORD").write_text("\n".join(entries))
    return read_installed_versions()["crop-index"]


def test_digest_covers_the_code_and_not_the_installation(tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(tmp_path)
    entries = "crop_index/a.py,sha256=A,1", "crop_index/b.py,,"
    version = install_package(tmp_path, *entries)
    generated = "../../bin/crop,sha256=X,9", "crop_index/a.pyc,,", "crop_index-1.0.dist-info/A,,"
    assert install_package(tmp_path, *generated, *reversed(entries)) == version
    assert install_package(tmp_path, "crop_index/a.py,sha256=B,1", entries[1]) != version
    (tmp_path / "crop_index").mkdir()
    (tmp_path / "crop_index" / "b.py").write_text("GAIN = 3")
    assert install_package(tmp_path, *entries) != version


def test_worker_declines_a_package_that_was_reinstalled_with_other_code(tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setattr(installed_packages, "RESCAN_INTERVAL_S", 0)
    versions = [install_package(tmp_path, "crop_index.py,sha256=A,1")]
    packages = installed_packages.InstalledPackages()
    for version in (*versions, "1.0"):
        assert packages.check_versions(f"crop-index=={version}") is None
    versions.append(install_package(tmp_path, "crop_index.py,sha256=B,1"))
    for version in versions:
        assert packages.check_versions(f"crop-index=={version}").kind == "declined"


def test_equal_versions_must_have_equal_code_unless_it_is_platform_specific():
    with pytest.raises(IncompatibleVersionError, match="other code"):
        select_package_versions("a==1#p11", ["a==1#p22"], is_complete=True)
    for text in ("a==1#p11", "a==1#b22", "a==1.0.1#p22"):
        assert select_package_versions("a==1#p11", ["a==1#p22", text], is_complete=True) == text


def test_reuse_pins_an_unreported_package_only_if_the_client_has_it_too():
    texts = "a==1.0.* b==1.0.* c==1.0#p2", "a==1.0#p1 b==1.0#p2 c==1.0#p1"
    reused_text = "a==1.0#p1 b==1.0#p1 c==1.0#p1 d==1.0"
    assert pin_reused_versions(*texts, reused_text) == "a==1.0#p1 b==1.0.* c==1.0#p2"


def test_worker_reports_its_version_of_an_unpinned_package(tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setattr(installed_packages, "RESCAN_INTERVAL_S", 0)
    packages, required_text = installed_packages.InstalledPackages(), "crop-index==1.0.*"
    assert packages.describe_unpinned_versions(required_text) == ""
    (tmp_path / "crop_index-1.0.1.dist-info").mkdir()
    assert packages.check_versions(required_text) is None
    assert packages.describe_unpinned_versions(required_text) == "crop-index==1.0.1"
    (tmp_path / "crop_index-1.0.1.dist-info").rename(tmp_path / "crop_index-1.0.2.dist-info")
    assert packages.check_versions(required_text).kind == "declined"


def test_first_commit_pins_a_package_that_no_worker_had_at_submission():
    run = RunDriver([[], [], [0, 1]], package_versions="a==2.2.*")
    run.claim_task("first", 0)
    run.claim_task("second", 1)
    run.commit_task("first", 0, package_versions="a==2.2.1")
    run.restore_snapshot()
    assert run.commit_task("second", 1, package_versions="a==2.2.3").is_output_rejected
    assert run.claim_task("second", 1) is None
    assert run.claim_task("first", 1).template.package_versions == "a==2.2.1"
    assert [spec.task_index for spec in run.commit_task("first", 1).specs] == [2]


def test_digest_of_a_new_process_covers_an_edited_module(tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    file_hash = base64.urlsafe_b64encode(hashlib.sha256(b"GAIN = 2").digest()).decode().rstrip("=")
    version = install_package(tmp_path, f"crop_index.py,sha256={file_hash},8")
    script = (
        "from caravel.serialization.context.distributions import read_installed_versions\n"
        "print(read_installed_versions()['crop-index'], end='')"
    )
    for text, is_original in (("GAIN = 3", False), ("GAIN = 2", True)):
        (path := tmp_path / "crop_index.py").write_text(text)
        os.utime(path, (0, time.time() + 1))
        output = subprocess.check_output([sys.executable, "-c", script], text=True)
        assert (output == version) == is_original


def test_replaced_native_library_prevents_reuse_and_excludes_no_worker():
    original, replaced = "a==1.0#b0123", "a==1.0#b0123z89ab"
    assert find_replaced_library(original, replaced) == "a 1.0 (with a replaced native library)"
    assert find_replaced_library(replaced, replaced) is None
    assert find_replaced_library("a==1.0#b4567", replaced) is None  # Another platform's build.
    assert find_changed_package(original, replaced) == "a 1.0 (reinstalled)"
    assert select_package_versions(replaced, [original], is_complete=True) == original
    assert satisfies_version("1.0#b0123z89ab", "1.0#b0123")
    assert satisfies_version("1.0#b0123x45z89ab", "1.0#b0123")
    assert not satisfies_version("1.0#b0123y45z89ab", "1.0#b0123")
