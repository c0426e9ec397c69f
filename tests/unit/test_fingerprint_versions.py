"""A value has one fingerprint on every supported Python version."""

from pathlib import Path, PurePosixPath

from caravel.graph.fingerprint import _GraphHasher


def hash_value(value):
    return _GraphHasher().hash_value(value).hex()[:16]


def test_path_has_the_fingerprint_recorded_on_python_3_11():
    assert hash_value(Path("/a/b")) == "facf7e7529d0e4d5"


def test_fingerprint_distinguishes_paths_and_their_types():
    values = Path("/a/b"), Path("/a/c"), Path("a/b"), PurePosixPath("/a/b"), "/a/b"
    assert len(set(map(hash_value, values))) == len(values)
