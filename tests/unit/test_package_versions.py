import importlib.metadata

import pytest

from caravel.protocol.errors import IncompatibleVersionError
from caravel.protocol.package_versions import parse_package_versions, select_package_versions
from caravel.serialization.context.distributions import describe_used_versions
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
    assert parse_package_versions(text) == {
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
