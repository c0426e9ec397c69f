"""Lists and reads files that running processes may remove meanwhile.

On Python 3.11, `Path.glob` and `Path.rglob` raise `FileNotFoundError` if a directory disappears
during the scan. The regression scripts import this module as `_live_files`.
"""

import contextlib
import glob
from pathlib import Path


def glob_paths(directory, pattern):
    """Return the sorted matches. Unlike in `Path.glob`, `**` follows symbolic links."""
    names = glob.glob(pattern, root_dir=directory, recursive=True, include_hidden=True)
    return sorted(Path(directory, name) for name in names)


def read_files(paths):
    """Return the content of each of `paths` that is still a regular file, by path."""
    return _map_files(Path.read_bytes, paths)


def stat_files(paths):
    """Return the `os.stat_result` of each of `paths` that is still a regular file, by path."""
    return _map_files(Path.stat, paths)


def sum_file_sizes(paths):
    return sum(status.st_size for status in stat_files(paths).values())


def _map_files(function, paths):
    results = {}
    for path in filter(Path.is_file, paths):
        with contextlib.suppress(FileNotFoundError):
            results[path] = function(path)
    return results
