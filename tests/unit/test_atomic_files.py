import pytest

import caravel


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
