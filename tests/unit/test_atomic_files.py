import functools
import itertools
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import rasterio

import caravel
from caravel.task_io.task_hooks import task_hooks


def test_overlapping_writers_leave_only_a_whole_file(tmp_path):
    path = tmp_path / "map.tif"
    with pytest.raises(KeyboardInterrupt), caravel.write_atomically(path) as interrupted_path:
        with caravel.write_atomically(path) as temporary_path:
            temporary_path.write_text("whole")
            interrupted_path.write_text("part")
            assert not path.exists()
        raise KeyboardInterrupt
    assert [item.read_text() for item in tmp_path.iterdir()] == ["whole"]


def test_sidecar_files_links_and_permissions_are_kept(tmp_path):
    (path := tmp_path / "fields.shp").touch(0o640)
    (link_path := tmp_path / "latest.shp").symlink_to(path)
    with caravel.write_atomically(str(link_path)) as temporary_path:
        temporary_path.write_text("shapes")
        temporary_path.with_suffix(".prj").write_text("projection")
    assert (path.read_text(), path.with_suffix(".prj").read_text()) == ("shapes", "projection")
    assert (link_path.is_symlink(), path.stat().st_mode & 0o777) == (True, 0o640)


@pytest.mark.parametrize("write", [lambda path: None, lambda path: path.mkdir()])
def test_block_must_create_a_file(tmp_path, write):
    with (
        pytest.raises(caravel.InvalidArgumentError, match="creates a file"),
        caravel.write_atomically(tmp_path / "map.zarr") as temporary_path,
    ):
        write(temporary_path)
    assert not any(tmp_path.iterdir())


def test_url_is_refused():
    with (
        pytest.raises(caravel.InvalidArgumentError, match="URL"),
        caravel.write_atomically("s3://bucket/map.tif"),
    ):
        pass


@pytest.mark.parametrize("name", ["flood.tif", "latest.tif"])
def test_replaced_geotiff_has_no_old_overviews_or_statistics(tmp_path, name):
    def write_raster(value):
        profile = {"width": 64, "height": 64, "count": 1, "dtype": "uint8"}
        with (
            caravel.write_atomically(path) as temporary_path,
            rasterio.open(temporary_path, "w", transform=transform, **profile) as dataset,
        ):
            dataset.write(np.full((1, 64, 64), value, "uint8"))

    path, transform = tmp_path / name, rasterio.Affine.scale(10, -10)
    (tmp_path / "latest.tif").symlink_to("flood.tif")
    write_raster(1)
    with rasterio.Env(TIFF_USE_OVR=True), rasterio.open(path, "r+") as dataset:
        dataset.build_overviews([2, 4])
    with rasterio.open(path) as dataset:
        assert dataset.stats()[0].mean == 1
    write_raster(2)
    with rasterio.open(path) as dataset:
        assert (dataset.read(1, out_shape=(16, 16)).max(), dataset.stats()[0].mean) == (2, 2)


@pytest.mark.parametrize(
    ("name", "stale_names", "other_names"),
    [
        ("map.shp", ["map.prj", "map.QIX"], ["map.tif", "map.tfw", "map.tif.ovr", "map.shp.bak"]),
        ("map.tif", ["map.tfw", "map.tif.msk"], ["map.prj", "map.tif.sha256", "map.png.aux.xml"]),
        ("map.gpkg", ["map.gpkg-wal", "map.gpkg-shm"], ["map.prj", "map.aux"]),
    ],
)
def test_only_sidecar_files_of_the_old_file_are_removed(tmp_path, name, stale_names, other_names):
    for item in name, *stale_names, *other_names:
        (tmp_path / item).touch()
    with pytest.raises(KeyError), caravel.write_atomically(tmp_path / name):
        raise KeyError
    assert all((tmp_path / item).exists() for item in stale_names)
    with caravel.write_atomically(tmp_path / name) as temporary_path:
        temporary_path.touch()
    assert {path.name for path in tmp_path.iterdir()} == {name, *other_names}


@pytest.mark.parametrize("has_hard_links", [True, False])
@pytest.mark.parametrize("function_name", ["fsync", "chmod", "replace"])
@pytest.mark.parametrize("failing_call_index", range(3))
def test_failure_at_any_step_leaves_the_old_files(
    tmp_path, monkeypatch, has_hard_links, function_name, failing_call_index
):
    def fail_once(*args, **kwargs):
        if next(call_indices) == failing_call_index:
            raise OSError("the disk is full")
        return function(*args, **kwargs)

    def refuse_link(path, *args, **kwargs):
        os.lstat(path)
        raise PermissionError

    old_files = {f"fields.{extension}": "old" for extension in ("shp", "dbf", "shx", "prj")}
    for name, text in old_files.items():
        (tmp_path / name).write_text(text)
    function, call_indices = getattr(os, function_name), itertools.count()
    with (
        pytest.raises(OSError, match="the disk is full"),
        caravel.write_atomically(tmp_path / "fields.shp") as temporary_path,
    ):
        for extension in ".shp", ".dbf", ".shx", ".cpg":
            temporary_path.with_suffix(extension).write_text("new")
        monkeypatch.setattr(os, function_name, fail_once)
        if not has_hard_links:
            monkeypatch.setattr(os, "link", refuse_link)
    assert {path.name: path.read_text() for path in tmp_path.iterdir()} == old_files


def write_shapefile(path, text, extensions=(".shp", ".dbf")):
    with caravel.write_atomically(path) as temporary_path:
        for extension in extensions:
            temporary_path.with_suffix(extension).write_text(text)


@pytest.mark.parametrize("paused_call_index", range(3))
def test_writer_that_resumes_after_its_confirmation_changes_no_later_file(
    tmp_path, monkeypatch, paused_call_index
):
    """It is paused before the removal of `.prj`, or before the rename of `.dbf` or `.shp`."""

    def confirm_run():
        if state["is_replaced"]:
            raise SystemExit
        state["call_indices"] = state["call_indices"] or itertools.count()

    def replace_after_pause(*args):
        if state["call_indices"] and next(state["call_indices"]) == paused_call_index:
            write_shapefile(path, "later", extensions)
            state["is_replaced"] = True
        replace(*args)

    path, replace, extensions = tmp_path / "fields.shp", os.replace, (".shp", ".dbf", ".prj")
    state = {"is_replaced": False, "call_indices": None}
    write_shapefile(path, "first", extensions)
    monkeypatch.setattr(task_hooks, "confirm_run", confirm_run)
    monkeypatch.setattr(os, "replace", replace_after_pause)
    with pytest.raises(SystemExit):
        write_shapefile(path, "stale")
    assert [item.read_text() for item in tmp_path.iterdir()] == ["later"] * 3


def test_concurrent_writers_of_one_path_all_succeed(tmp_path):
    texts = list(map(str, range(200)))
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(functools.partial(write_shapefile, tmp_path / "fields.shp"), texts))
    assert sorted(path.name for path in tmp_path.iterdir()) == ["fields.dbf", "fields.shp"]
    assert len({path.read_text() for path in tmp_path.iterdir()}) == 1


def test_concurrent_writers_of_one_path_rarely_repeat_their_confirmation(tmp_path, monkeypatch):
    def confirm_run():
        next(confirmation_counter)
        time.sleep(0.02)

    path, writer_count, confirmation_counter = tmp_path / "fields.shp", 96, itertools.count()
    write_shapefile(path, "first")
    monkeypatch.setattr(task_hooks, "confirm_run", confirm_run)
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(functools.partial(write_shapefile, path), map(str, range(writer_count))))
    assert writer_count <= next(confirmation_counter) < 3 * writer_count


@pytest.mark.xfail(strict=True, reason="K84: a lost writer cannot be told from a paused one")
def test_later_writer_removes_the_directory_of_a_killed_process(tmp_path):
    source = "import caravel, os\nwith caravel.write_atomically('map.shp'): os._exit(0)"
    subprocess.run([sys.executable, "-c", source], cwd=tmp_path, check=True)
    write_shapefile(tmp_path / "map.shp", "later")
    assert not list(tmp_path.glob(".caravel-*"))
