"""Shows that a symbolic link's access time reveals a native lookup of one relative name.

See journal/bugs/K34-native-code-misses-relative-path.md. Usage: follow_sentinel.py DIRECTORY
"""

import contextlib
import ctypes
import os
import sys
import tempfile

import pyarrow.fs

LOOKUPS = {
    "ctypes": lambda: ctypes.CDLL(None).access(b"gains.txt", os.F_OK),
    "Arrow": lambda: pyarrow.fs.LocalFileSystem().get_file_info("gains.txt"),
    "child process": lambda: os.system("test -e gains.txt"),
    "a name that the client lacks": lambda: ctypes.CDLL(None).access(b"other.aux", os.F_OK),
}

with tempfile.TemporaryDirectory(dir=sys.argv[1]) as root:
    os.symlink("absent", sentinel_path := f"{root}/sentinel")
    os.mkdir(f"{root}/substitute")
    os.symlink(sentinel_path, f"{root}/substitute/gains.txt")
    with contextlib.chdir(f"{root}/substitute"):
        for label, look_up_path in LOOKUPS.items():
            os.utime(sentinel_path, (0, 1), follow_symlinks=False)
            look_up_path()
            print(f"{label}: is_noticed={os.lstat(sentinel_path).st_atime > 0}")
